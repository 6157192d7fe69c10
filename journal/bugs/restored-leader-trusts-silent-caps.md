# A restored leader counted on silent servers to cap themselves

- **Found by:** a model's reading of the manual.
- **How it showed:** In the simulator, a limit was accepted that needed the caps of three cut-off servers, which were in a maintenance that the backup lacked.
- **Cause:** Only the manual said to promise nothing.
- **Fix:** During the roll call, a server that has had no lease of the new history counts as if its cap had failed.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_a_silent_server_is_not_counted_on_to_cap_itself`.
- **Cost:** Lower offers until each has reported, is off or is declared dead.
