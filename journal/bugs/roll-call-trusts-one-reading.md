# One wrong reading of a power switch could start a job twice

- **Found by:** a model tester's reading of the code.
- **How it showed:** In the simulator, a job that had moved to a cut-off server was started again after one reading of `Off`.
- **Cause:** Two readings were needed only where the log had a job, and a restored log may lack it.
- **Fix:** During a roll call every server needs two.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_one_reading_of_off_does_not_account_for_a_server`.
- **Cost:** Such a roll call takes one more reading.
