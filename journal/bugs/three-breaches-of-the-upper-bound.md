# Three breaches of the upper bound

**Found by.** the simulator's oracle of bounds, in 3 random runs of 1,208. They looked alike and had three causes.
Each was traced by printing the bound's terms beside the true power, for every server and every look.

| plan | over the bound | cause | fix |
| --- | --- | --- | --- |
| 92000505 | one server, by 13% | Its job swings between 914 and 1,444 W, with a period of 113 s. Its cap of 930 W was stuck. Readings of 914 W passed for proof that the cap held, so nothing covered its failure. | A cap within the meter's error of the swing's bottom is proved only once it has stood for a whole swing. |
| 92000460 | a hall, by 0.2% | A shared server's level had its unsliced tenants busy, and its slices had them quiet. Each alone is the worse case. But a taller slice has a deeper gap, which was taken off the peaks of other servers. | A peak adds the slices that go with the level. The ramp still takes the tallest. Floors and reserves' ladders had the same mistake. |
| 92100161 | the site, by 4.6% | A job that is shifted runs in its former slices too, for about 3 s. Only the leader that ordered the shift knew that, and it fell 0.2 s later. | Each report gives the former shift and the time that it has left. |

**Test.** `tests/control/bounds/test_true_power.py` has one for each cause. In the second, the old sum of levels and ripple was 7% under the true peak: the plan's 0.2% was luck.

**Tried.** For the third, a new leader could count every shifted job as running anywhere for its first seconds, with no change to reports. That was rejected unbuilt.
`rated` has had 129 shifted jobs, so each failover would have added their whole pulses to the bound, and shed that much more.

## A fourth, found with deep caps

In `simulate --large --seed 74` an agent restarted while its cap was falling. A new agent sets the lowest cap, which may take its whole rated time from wherever the last one had got to.
The leader heard of that only at the agent's first renewal, 0.8 s later, and its bound was 190 W low meanwhile. An agent that finds the last one's lease still running now reports at once.
Others still wait for a random part of a renewal, so a hall that boots makes no burst. Making the plant never fall more slowly for a lower cap would also have passed, but only by assuming more of real devices.

## A fifth, in the bound from readings

In `simulate --fleet --seed 70031` two of a hall's three servers ignored their new caps. That is a chance of 1 in 280, and the manual promises cover down to 1 in 1,000.
The bound from orders had it, but the bound from readings covered only four deviations, and a verdict takes the lower of the two. Both now count failed caps in whole servers.

## A sixth, past the fault budget

In `simulate --seed 660006` a server took a raise, fell silent through two elections, and lapsed back to the cap that it had last reported. The new leader saw the same cap twice, and so no change,
while the cap was still falling. A server that returns from silence with its meter over an unchanged cap now counts as falling from that reading.

## And one of the lower bound

In `simulate --reserves --seed 56` twelve servers powered off together. Each still counted at idle until its last report was 1.75 s old, which called a kept event missed.
A server that has been told to power off now proves no draw.
