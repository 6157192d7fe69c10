# A restore brought revoked tokens back

- **Found by:** a model's reading of the manual.
- **How it showed:** A token that was revoked after the backup was served again.
- **Cause:** Revocations were only in the log.
- **Fix:** The inventory's paper on the stores lists them. A restored log serves none of its tokens until it has logged them again, or no store has answered for 5 s. Stores can only revoke, so a bad one cannot make a token. Enrolment tokens are all revoked.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_a_revoked_token_works_at_no_time_after_a_restore`.
- **Cost:** The API answers `unavailable` for the first seconds after a restore.
