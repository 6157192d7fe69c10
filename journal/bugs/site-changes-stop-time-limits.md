# Many site changes kept jobs from ending before a booking

- **Found by:** a model tester, on real daemons.
- **How it showed:** After 46 changes, an event was missed at 186% of its target.
- **Cause:** Each change begins a term, in whose first seconds no time limit runs. The gate left that out.
- **Fix:** A change is refused if, with ends 10 s and a cap's time later, a commitment would lose one that it needs. So is `control on`, and `control off` names the commitment as broken.
- **Test:** `tests/control/test_outlived_settings.py`: `test_changes_do_not_use_up_the_time_in_which_jobs_must_end_for_a_booking`.
- **Cost:** A job that only just fits before a booking holds changes back until it ends.
