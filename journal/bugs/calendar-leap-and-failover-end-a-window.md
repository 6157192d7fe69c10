# A leap of every calendar and then a failover ended a window early

**Found by.** the journal, and reproduced by an independent model tester

**How it showed.** A window of 60 s ended at 22 s.

**Cause.** Only the leader's memory had the end that it first worked out.

**Fix.** Every controller remembers when its calendar leapt ahead, and a new leader carries on the windows that had begun by then. A
controller that started after the leap cannot know.

**Test.** `test_a_new_leader_holds_a_window_in_which_every_calendar_leapt_ahead`.

**Cost.** None measured.
