# A second restore missed a change of halls

**Found by** a model's reading of the code, and confirmed in the simulator.

**How it showed.** An old backup was restored, and a server changed halls. A later backup of the first history was then restored, and an event was accepted on the wrong halls.

**Cause.** Each history numbers its own revisions, and the stores' was compared with the backup's by number alone.

**Fix.** The roll call notes the history of the restored revision, and that is compared first. Format 5 has no room for it, and compares as before.

**Cost.** None.

**Test.** `tests/control/jobs/test_restored_promises.py::test_a_change_is_missed_though_the_backup_has_had_more_of_them_in_an_earlier_history`.
