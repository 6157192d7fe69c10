# `plan` left the time before the deadline out of an event's cost

**Found by** a model tester, who ran on real daemons the event that a plan had costed.

**How it showed.** An event of 30 s was costed at 595 server-seconds and took 821. With a minute's ramp, it was 990 and 1,273.

**Cause.** The cost covered the window and the ramp back. A site sheds up to its lead before the deadline, and a glide begins earlier still.

**Fix.** Both are added, the glide at half its length. The tester's comparison was not run again.

**Test.** `test_a_short_event_costs_the_seconds_before_its_deadline_too`, in `tests/sizing/test_command.py`.
