# A fleet's offer did not stand

**Found by** a model's reading of the manual (the first two rows), a model tester on real daemons (the third), and a stored plan under other seeds (the last).

| how it showed | cause | fix |
| --- | --- | --- |
| An offer was refused if a site was cut off before it was taken. That is inside the fault budget, and the simulator excused it. | It counted on every site. | The site that gives the most counts at its peak, unless one is silent already. The excuse is gone. |
| It stood for less than 2 s. | Sites held job starts back for 2 s from a quote that could be 1.5 s old. | They do so for 5 s, which also covers the wait for a lost site. |
| 203 kW was offered for an hour, and 90% of it was refused for 30 minutes. | A site with `share bound --longest 20m` quoted for 20 minutes. | The offer's `hold_s` is the least of those bounds. |
| Plan 519852505, seeds 5 and 9: an offer of 6.5 kW was refused with nothing feasible. | A lost site came back from a restore with a gap in its baseline, and that refuses any drop. | For 5 s such a site counts at its peak instead, as the one lost site that the offer allowed for. New offers are 0 meanwhile. |

**Tests.** `tests/fleet/test_offers.py`, and the last in `tests/fleet/test_baselines.py`.

**Cost.** What a fleet accepts is the same. What it offers is lower by the largest site's span from its floor to its peak, less the cover that a booking had anyway.
Three simulated sites of ten servers, which draw 195 kW, show this:

| request | offered before | offered now |
| --- | --- | --- |
| within 1, 2 or 10 s | 159 kW | 97 kW |
| within 60 or 600 s | 139 kW | 117 kW |
| within 10 s, booked 30 s ahead | 128 kW | 106 kW |

Two real sites of 20 servers offered 84 kW within 10 s, where they had offered 203. `portfolio` was not run again.
A fleet of one site offers nothing. A new job at a site can wait 5 s after a fleet's offer, where it waited 2.

**What went wrong on the way.** The last row's fix at first barred an unsure site for the whole event, so a withdrawal elsewhere was never made up. A model tester showed that on real daemons. The site now takes a share once it is sure and has the load that was assumed.

**Not tried.** A site's new leader holds job starts back for 2 s and not 5, and so does the waking of servers that are switched off. Either could void a fleet's offer near the end of its 2 s.

**Why not less.** A site that is cut off before the request never hears of it. To have it shed on a quote alone would make every preview an event.
