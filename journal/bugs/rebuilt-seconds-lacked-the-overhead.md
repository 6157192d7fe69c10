# Seconds rebuilt after a restart lacked the overhead

**Found** by the simulator, once it checked baselines past the fault budget.

**How it showed.** Every controller restarted on a site with a site meter. The next baseline was 27.5 kW, and the truth 32.4 kW.

**Cause.** The relays' tallies have only the servers. The log has the overhead, but it was recalled only while a commitment was open, since nothing is promised before the meter is read. The rebuilt seconds outlive that first reading.

**Fix.** Estimates always start from the logged overhead. Promises still wait for the meter.

**Test.** The stored plan 115072033, which fails without the fix.

**Cost.** None was seen.
