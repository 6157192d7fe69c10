# A drop just after an event was credited with jobs that had ended in it

**Found by.** an independent model tester

**How it showed.** A drop asked for 5 s after a window was met in part by load that had long gone.

**Cause.** Its baseline was from before the earlier event, and only bookings followed the load.

**Fix.** If an event lies between a baseline and its request, the load that ended since is a fall too. Every offer takes it off, a refused
limit's included.

**Test.** `test_a_drop_just_after_an_event_is_owed_without_the_jobs_that_ended_in_it`.

**Cost.** Such an offer is smaller.

**Tried.** An earlier try scaled the ended load by the most understated workload alone, and refused a feasible drop. It is now no more than
the load that is missing.
