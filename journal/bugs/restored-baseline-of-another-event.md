# A restore kept the baseline of an event that was long over

- **Found by:** a model tester's reading of the code.
- **How it showed:** A day-old backup still had its halls held. No wrong answer was shown from that.
- **Cause:** A leader that comes back during any event takes the logged holds for that event's.
- **Fix:** A restore drops them if every event under way in the backup has been over for 30 minutes. A site with standing limits keeps them.
- **Test:** `tests/persistence/test_backups.py`.
- **Cost:** None.
