# A restore ended a firing in mid-hold

- **Found by:** a model tester's reading of the code.
- **How it showed:** In the simulator, servers rose during a reserve's second firing, after the restore of a backup from before its first.
- **Cause:** The log took only the firing whose number came next.
- **Fix:** A restored log takes any later number while no firing is under way.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_a_firing_is_held_on_though_the_backup_lacks_the_one_before_it`.
- **Cost:** A rule of format 6.
