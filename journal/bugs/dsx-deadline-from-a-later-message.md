# A DSX target's deadline ran from a later message

**Found by.** a model tester, on real daemons

**How it showed.** A target was met 17 s late, after a message about tomorrow. No limit counted as late.

**Cause.** The time that was sent with a limit was the newest message's. A scheduled target that was sent after its start also got a whole new deadline.

**Fix.** A lower limit is dated by its own message, or one deadline before its start. A later message that only confirms it keeps that time until the cluster has the limit.

**Test.** `test_a_later_message_does_not_move_a_targets_deadline` and the test after it, in `tests/adapters/dsx/test_adapter.py`.

**Cost.** Limits that were late now read late.
