# Rises left no room for the losses and fans that come with them

**Found by.** A model tester of the core.

**How it showed.** A site meter showed 25% beyond the servers. A schedule stepped from 45 to 85 kW, and the meter reached 110% of that. With 30%, a return from an event rose at 112% of `ramp_mw_per_min`.

**Cause.** Raises got room as if the overhead were fixed, and the leader measures it again only seconds later. The minute's window counted only the servers' watts.

**Fix.** A limit's aim is lower by what the overhead would grow on the way there, if all of it followed the load. Only what was measured in the last 30 s can show that less does. The minute's climb is slower by the overhead's share of the load.
On real daemons the two cases now keep their limits.

| tried | why not |
| --- | --- |
| Never let the overhead fall in an event. | Reasoned only. A site would give a quarter more than it sold, and a standing limit never ends. |
| Make each raise need more room. | Reasoned only. The plan makes room for just a gang's own draw, so the gang would never start. |
| Let it grow only to the highest overhead of 15 minutes. | Built. A second model tester switched on 10 kW of other load in the deep window, and got 109%. |
| Let it grow by all that it has moved in 15 minutes. | Built. The same case gave 105%: the other load came on before the fall of the overhead had been measured. |
| Trust no history at all. | Built. A meter that failed early in an event then left the site 7% under its target for good. |

**Cost.** Under a steady overhead, up to a third of each rise to a limit waits for about 30 s. With a site meter, the pace that promises count on under a minute's limit is 27% of that limit, where it was 57%.

**Not covered.** `ramp_mw_per_s` still counts only the servers. Other load that comes on just as the servers fall can still hide the growth from a rise in the next 30 s.

**Test.** `tests/control/plan/test_growing_overhead.py`.
