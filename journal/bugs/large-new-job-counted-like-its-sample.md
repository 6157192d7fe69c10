# A large new job counted like the small ones that had been measured

**Found by.** reading the limits of measured stops, and then the simulator

**How it showed.** A gang of 8 of 20 servers started after its kind had been sampled, and drew 4 kW a server when frozen. The whole offer
was accepted and missed.

**Cause.** The rule that a sample must include the largest job held only for a kind's first sample.

**Fix.** A job with over 5% of the site's servers, and over 1.5 times as many as any job in the sample, counts as giving nothing until it
has been measured, and is measured at once. The gate counts its start in the same way. Sizes come from the sample's jobs, finished ones too,
so that a job does not turn unknown when others end.

**Test.** `test_an_offer_is_kept_though_a_large_new_job_goes_on_drawing_when_frozen` in `tests/control/metering/test_stops.py`.

**Cost.** Such a job is paused for about 5 s soon after it starts. One that is too large to be sliced alone within the ramp limit is only
capped. Nothing changes on the reference site, whose largest job has 0.5% of the servers.

**Tried.** Many small jobs that differ from the sample still sink an event (`tests/known/test_events.py`). Closing that means pausing every
job once as it starts, and offering nothing for it until then.
