# After a restore, servers ignored a reserve's next firing

- **Found by:** a model tester, on real daemons.
- **How it showed:** With no leader, nothing was shed until leases lapsed.
- **Cause:** The restored log gave the firing the number of a lost one, which agents remembered as released.
- **Fix:** An agent forgets its releases in a new history. To skip numbers instead would have voided a firing that began while the quorum was lost.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_servers_obey_a_firing_whose_number_the_lost_log_had_used`.
- **Cost:** None.
