# One server lowered its whole gang's measured draw

**Found by.** the work on reserves, whose fix is carried over

**How it showed.** By 5 to 6%.

**Cause.** A server whose raise was ignored, or whose agent had restarted, was averaged with the rest.

**Fix.** Only servers that have seen a whole swing, off their lowest cap, speak for a job.

**Test.** `tests/control/fleet/test_wants.py`.

**Cost.** None measured.
