# A gang that saved in a light phase kept other jobs from launching for a minute

**Found by.** An independent model tester of events, on real daemons

**How it showed.** With no event or fault, a new job read "being launched" for 58 s. The gang's draw was near the ramp limit.

**Cause.** A save's room was held until the job read near its past peak. A job in a light phase never does.

**Fix.** A job is back once it draws about what it did as it was asked to save. That reading is used only if it was taken after the server's
last change, so a job that has just been resumed is still waited for.

**Test.** `test_a_save_keeps_the_ramp_only_until_its_job_draws_what_it_did_before` in `tests/control/power/test_ramp.py`.

**Cost.** None. A job that goes light only with its save is still waited for, for up to a minute: it cannot be told from one that is slow to
come back.
