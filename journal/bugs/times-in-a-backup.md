# A restore went by the clock of the machine that took the backup

- **Found by:** a model tester: the first on real daemons, the second by reading.
- **How it showed:** A backup from a clock that was a day ahead could not be restored. And after an override of an old log, a failed job's checkpoint could expire at once.
- **Cause:** The time of the backup was taken for the age of its log.
- **Fix:** If the two machines' clocks disagree, the time of the log's last entry decides. Every failed job keeps its checkpoint for the whole time from the restore.
- **Test:** `tests/persistence/test_backups.py`.
- **Cost:** Failed jobs' checkpoints are kept for longer after a restore.
