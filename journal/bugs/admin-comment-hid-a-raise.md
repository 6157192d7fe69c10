# A raise that overwrote `AdminComment` needed no grant

**Found by.** A model tester, on real daemons.

**How it showed.** The job ran into a booking: 20 kW against 14.

**Cause.** The note there was the only record of the limit that had been allowed.

**Fix.** The active adapter remembers each note, judges by it, and writes it again. A raise while no adapter is active is still open, since the next one cannot know the old limit.

**Test.** `test_a_raise_that_writes_over_our_note_still_needs_a_grant`.

**Cost.** One more request for each overwritten comment.
