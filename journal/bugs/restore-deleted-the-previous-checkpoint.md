# A restore deleted an unmodified program's previous checkpoint

**Found by.** An independent model tester of jobs and restores.

**How it showed.** The newest checkpoint was torn. After a restore the good one was deleted from both stores, and `job restart --previous`
found nothing.

**Cause.** Salvage logged only the newest, so the backup's long-deleted checkpoint became the previous one.

**Fix.** It logs the two newest whole attempts, the older first.

**Test.** `test_a_restore_keeps_both_checkpoints` in `tests/control/jobs/test_generations.py`.

**Cost.** One more entry for each such job. That the job had gone back is lost with the log, and has to be asked for again.
