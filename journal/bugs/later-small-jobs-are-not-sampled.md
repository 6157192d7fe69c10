# Many small jobs that came later counted like the first sample

**Found by.** The work on measured stops

**How it showed.** Eight of twenty jobs started after their kind had been measured, and went on drawing when frozen. An offer made 20 s later was accepted and missed.

**Cause.** A sample says nothing of jobs that it was not drawn from, yet only a large job was measured afresh. The routine sample takes 1% of the site in ten minutes.

**Fix.** Once eight or more such jobs have over 5% of the servers, which is what the fault budget covers, they get a sample of their own. Until it is logged, some 15 s later and never during an event, they still count like the rest: `tests/known/test_events.py` shows that.

**Test.** `test_many_small_jobs_that_come_later_get_a_sample_of_their_own`, in `tests/control/metering/test_stops.py`.

**Cost.** Each sampled job is paused for about 5 s. The next sample waits ten minutes times this one's share of the servers, which bounds the cost at about 0.8% of throughput.

**Not done.** To count every unmeasured job as giving nothing. No job can be measured during an event, so a deep one would keep the whole queue out,
and each start would raise the floor under bookings that were already accepted.
