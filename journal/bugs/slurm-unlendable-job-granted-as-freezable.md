# A job that could be lent no time was granted as freezable

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** Jobs in a `PURGE_COMP` reservation: 20 kW against 12.

**Cause.** The grant knew one of the reasons for which a job is registered as `full_speed`. It also asked for such a job as a larger capped
one, which a site without that many free servers undercounts.

**Fix.** Both use `why_unlendable`, and from format 4 the question says `full_speed`.

**Test.** `test_a_job_that_can_be_lent_no_time_is_asked_for_at_full_speed`, `test_a_start_at_full_speed_is_charged_its_whole_draw`.

**Cost.** A field in `ReserveStart`.
