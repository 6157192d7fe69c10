# Slices passed the safe cap with no lease

**Found by** a simulated drill with the overshoot that was [measured on a GPU](../slices-on-a-gpu.md).

**Cause.** An agent with no lease set its cap to the safe cap, and a GPU passes its cap by up to 7% in each slice.

**Fix.** For a sliced job it now sets the cap that much lower. So a `safe_cap_w` of at least `min_cap_w` plus `slice_overshoot` is a true bound on the draw.

**Not fixed** where the safe cap is the hardware's lowest, which is the default. To end the slices would raise the mean and miss events, and to freeze the job would kill programs that have timeouts.
The `lease` check now allows the lowest cap plus the overshoot, which restates the promise for that case. `tests/known/test_slices_over_the_safe_cap.py` still holds it to the old figure.

**Cost.** Such a job runs a little slower while it has no lease.

**Test.** The last test of `tests/agent/test_slices.py`, and `tests/control/power/test_slices_with_no_lease.py`.
