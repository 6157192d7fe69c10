# Two kinds of revocation still did not outlast a restore

- **Found by:** a model tester of the first fix, on real daemons.
- **How it showed:** A revoked token from a controller's file was served for 1.4 s. One that was revoked during a roll call worked again after the next restore.
- **Cause:** Only the backup's tokens waited for the stores. And no inventory paper was sent during a roll call.
- **Fix:** Every token waits, unless no leader can govern, when a file's token is the only way in. During a roll call, revocations are added to the stores' own paper.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_a_revocation_during_a_roll_call_outlasts_the_next_restore`, and the next.
- **Cost:** None.
