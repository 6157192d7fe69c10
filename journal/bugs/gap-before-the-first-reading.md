# A new leader did not count the gap before its first reading

**Found** by the simulator, once it checked baselines past the fault budget.

**How it showed.** After a stall of the network, an answer at 25 s stated the baseline of 7.4 to 17.4 s. That request was refused for other doubts. With clean readings before the gap, a drop would have been sold from a level that lapsed leases had since lowered.

**Cause.** A gap in the record was noticed only when the next reading came. A new leader can answer before it has taken one.

**Fix.** The time since the last reading counts as unrecorded, beyond the usual 5 s. The range then widens, and drops are refused.

**Test.** `test_a_gap_since_the_last_reading_is_unrecorded_too`, in `tests/control/metering/test_unrecorded_seconds.py`.

**Cost.** Drops are refused a moment sooner after such a gap.
