# The simulator took a job that an event kept from launching for a fall in load

**Found by.** The simulator: one case of `test_offers.py`, after a change to the ramp

**How it showed.** A drop that was booked 1.06 s ahead read `kept`, and the check said that its mean was 1.2% over. True power was 3% under the stated target.

**Cause.** A job had ended 0.4 s before the booking, and the next had been placed on its server. Shedding began at once, so that one was never launched. The leader counted it as load, as it does any job that it holds back. The check added up only the ranks that the plant had, and so proved a fall.

**Fix.** The check counts a server whose live agent reports a rank that is waiting to launch, at that job's declared top. It already gave up on runs in which a job was moved or parked, for the same reason.

**Test.** `test_a_job_that_waits_to_launch_is_load_while_its_agent_lives` in `tests/lab/backends/simulated/test_checks.py`.

**Cost.** The proven fall is smaller while a job is being started.
