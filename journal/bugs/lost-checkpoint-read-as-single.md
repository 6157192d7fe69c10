# During a roll call, a lost checkpoint read as having one copy

**Found by.** The work on [a release that was not taken](../release-not-taken.md), from which the fix is carried over.

**How it showed.** One silent server makes a roll call last for ever. All that while, status counted a checkpoint with no copy as `single`,
and no alert said that it was lost.

**Cause.** No checkpoint counted as lost during a roll call, since a later one might turn up.

**Fix.** It is excused only if a later one has been seen whole, or a store that is not gone has yet to answer for the job. The second half
is new: that release's last check had seen checkpoints read as lost for 2 s.

**Test.** `test_a_checkpoint_with_no_copy_is_called_lost_however_long_the_roll_call_lasts`, in `tests/control/jobs/test_roll_call.py`.

**Cost.** None measured.
