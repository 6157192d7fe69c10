# Slices that were being measured passed the bound on power

**Found** by mixed runs, the first random ones with the default `slice_overshoot`. It needs no fault.

**How it showed.** A hall drew up to 2.5% more than the leader's bound, while a job's stop was being measured.

**Cause.** An unmeasured slice counts as running all the time. Such a slice has no pulse, and the overshoot was added only to pulses. The real job did rest between its slices, and so overshot.

**Fix.** The bound on the present moment adds the overshoot for such servers. Their means are as before.

**Test.** The stored plan 115071892, which fails without the fix.

**Cost.** The bound is up to 7% of those servers' draw higher while they are sliced.
