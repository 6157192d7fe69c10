# A beat left no room for the shifts that would end it

**Found by.** A test that had held, and then failed: 8 of 100 sliced servers crash under `ramp_mw_per_min`.

**How it showed.** After the first 4.4 s, power still rose at 114% of the ramp limit.

**Cause.** We had blamed the wait for the log, but five shifts were ordered by 3.7 s. What was left of the gap was then narrower than a slice, so any further shift would have overhung it.
A shift may add to the peak only what the book has free, and the beat had filled the book.

**Fix.** While the beat is over the limit anyway, new slices may overhang the gap by the height of one. The room under a target still binds.

| first crashed server, by phase | 0 | 12 | 24 | 36 | 48 | 60 | 72 | 84 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steepest rise after 4.4 s, over the limit, before | 1.14 | 0.61 | 0.75 | 0.51 | 0.67 | 0.70 | 0.57 | 0.95 |
| after | 0.58 | 0.61 | 0.69 | 0.55 | 0.51 | 0.69 | 0.64 | 0.94 |

**Test.** `tests/control/ramp/test_gap_under_a_minute_ramp.py`.

**Cost.** One of the first beats may be one slice taller.
