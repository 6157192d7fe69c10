# Statements credited energy to the wrong buyer, or less than none

**Found by** model testers, on real daemons, with no fault.

| how it showed | cause | fix |
| --- | --- | --- |
| A firing during an event owed 100 Wh, was kept, and was credited with 0. | The event's claim was taken off the firing's drop, which already counts from the lowered power. | One book, in `ledger/overlaps.py`. Each claim has the load that it counts from, and only claims that count from the same load or less compete for that power. |
| Of two reserves that fired together, the small one got 1.52 kWh and the large one 0.04. | Each claimed its whole target, which had the other in it. | A firing claims what was sold. |
| A programme that was owed 100 Wh got 14. | Another programme claimed both its site's drop and a hall's drop inside it. | What adds up claims first, and a programme adds only its deepest drop. |
| A booked limit took power from 147 to 100 kW, and was credited with -0.155 kWh. | It counted from the load at its start only if that had fallen since the booking. | It counts from that load either way, and no event is credited with less than 0. |
| A limit and another buyer's drop were each settled as owing 60% of what they asked. | The rule that shares payment also shared the debt. | Each is owed in full. |
| A firing that the operator cancelled was settled with no note. | The statement left out `eased_by` for every firing. | It no longer does. |

**Tests.** `tests/ledger/test_overlaps.py` checks the book on 4,000 generated mixes. `tests/control/metering/test_credits.py` holds whole simulated sites to the plant's meter. `tests/settlement/test_settled_month.py` has the limit beside a drop.

**What failed on paper.** To owe each buyer in full and change nothing else would fine a kept limit, since it is paid for only its share of the fall. So the shortfall now goes by how much of everything that was asked the site gave.

**Cost.** The limit's rule needs format 6, because figures are part of the ledger.
