# Three bounds trusted a cap too soon

**Found by** sweeps. No target was missed in any of them.

| plan | how it showed | cause | fix |
| --- | --- | --- | --- |
| 381476675 | A server drew 10% over its level for under a second | A raise was taken back half way. The leader had it rising at the rated speed, but a rating is only the longest that a cap takes | The bound falls from the raised cap. Estimates still go by the rating |
| 381477134 | A hall's slices peaked 1% over its bound | Both caps of a sliced gang were ignored. The cover was for several failures at their mean, and for only one at the top of its slice | `high` covers as many at their tops as are not rare, with the overshoot |
| 536107810, a fleet's | A hall drew 0.2% over its bound | A stuck cap was proved by a reading on the falling edge of a slice, which passes every cap | Off the top, a reading proves a cap only if the job would there draw well over it |

**Cost.** After a raise is taken back, its server counts higher for up to `cap_settle_s`, which can hold back the next rise. The second fix adds only to the figure for an instant,
which no order rests on: I first put it in the mean, and moved it when I saw that rises read that. Floors use none of the three.

**Left.** An edge is placed by the job's measured stop, which can be 15 ms out, so a reading near the top can still prove a stuck cap.

**Tests.** The last three in `tests/control/servers/test_envelope_causes.py`, and the stored plans. The plans were not played under other seeds.

## Other plans that were looked at, and left

| plan | what was seen | why it is left |
| --- | --- | --- |
| 249064350, with new terms | One reading of the site meter was 3% over the truth, and took the likely overhead from 10.3 to 13.2 kW. Leaders then changed, and the meter lost a phase before any comparison brought it back | Why that reading was high was not traced. While the meter is at fault, no promise for the whole site is accepted |
| 134276699, mixed | The leader stalled for 4 s as the request came, and the baseline ended with its last reading | It names its seconds truly. A gap under 5 s adds no range |
| 381477008, mixed | A kept window reads `unknown`. On hardware that is worse than rated, the bound has slices' mean 6 kW and their ripple 7 kW over the truth, and one reading of a slice is too rough to narrow that | The verdict is not false. Why the ripple is so large was not traced |

The last leader's final orders are still outside the bound. To count every server at its worst after each failover would make each new leader shed more, and was not tried.
