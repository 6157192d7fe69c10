# An adopted job lost its team

- **Found by:** a model tester, on real daemons.
- **How it showed:** It was in the team `default`, and to submit it again was a conflict.
- **Cause:** Neither a start nor a store's paper had the team.
- **Fix:** Both have it, with the submitter. The first fix wrote the paper's team and never read it, which a second tester found.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_an_adopted_job_has_its_team_and_the_slices_that_it_was_told`.
- **Cost:** Fields in format 6. A job that started before that still loses its team.
