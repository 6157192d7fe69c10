# A restart of every controller invented a baseline

**Found by** a model tester, on real daemons. The restored site was found by another, and the short record (a known issue) by a sweep.

**How it showed.** A site that had drawn 248 kW was coming back from an event when every controller restarted. It then stated a baseline of 290 kW, so a drop of 30 kW asked for nothing and read `kept`.
Two more cases were of the same kind. A site that was restored during its fleet's event took its share, 176 kW, for a baseline of 262 kW. And one that was held down just after a restore had a baseline from 1.7 s of readings, 9% too high.

**Cause.** A guess was stated as if it had been measured.

- With no free second on record, the table of loads stood in. It counts what jobs want, and eight jobs had arrived during the event.
- The log did have the last free seconds. A new leader threw them away if no event was in force, on the theory that the hold had ended meanwhile. But only a leader raises power.
- The oldest reading stood for any missing seconds, and one reading stood for a gap of up to 10 s.
- A restored site raises nothing until it has its shares again, and counted those seconds as free.

**Fix.** `Baselines.doubt` gives every unrecorded second a range from 0 to the peak, and `model/baselines.py` refuses a drop if over 5% of a baseline is such a guess.
That replaced a special rule for late starts, which allowed 60 s of guessing. A logged hold now lasts until some leader has seen it end. A site that awaits its shares is held.

**Tests.** `tests/control/metering/test_unrecorded_seconds.py`, and the restored site in `tests/fleet/test_baselines.py`.

**Cost, and what was rejected.** See [measured-baselines.md](../measured-baselines.md).
