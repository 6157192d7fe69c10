# Gentle events share one pace

**Problem.** Under `ramp_mw_per_min`, each event was judged by itself, but the limit is on the site's meter. On 20 simulated servers with a limit of 20 kW a minute, two halls each accepted 13 kW in 60 s. Neither was steep, so neither drop came on top of the limit, and together they owed 26 kW. Glides also had equal shares of the pace, however much each needed.

## Options

Only the last was built. The others were judged by that arithmetic.

| option | verdict |
| --- | --- |
| Accept both, and call them steep together | It was the first choice, since it seemed odd to refuse an event while a steeper one would be accepted. But the grid excuses only an event that is steep by its own terms, so this broke a promise to keep another. |
| Share the pace by need, and refuse nothing | It helps if one event has time to spare. No sharing fits 26 kW into a minute. |
| Give each hall a fixed part of the pace | It refuses a lone hall's event while the rest of the pace goes unused. |
| **Take turns, the first due first, and refuse an event that finds no turn** | Chosen. If any order meets every deadline, that one does. |

## Details that mattered

- **Scopes nest.** A rack's fall counts toward its hall's, and a hall's toward the site's. So two halls' events of 6 kW leave room for a site event of 13 kW in the same minute.
- **Admission goes by logged terms,** and not by where glides stand, so that a new leader gives the same answer.
- **What has just fallen is still in the meter's minute.** A glide ends one lead before its deadline, but admission counts its turn up to the deadline.
- **An amendment is steep only by its own time.** Before, every amended event counted as steep.

## What the first version got wrong

A test on real daemons, with 120 servers and no fault, found four things. The figures for the mends are from 20 simulated servers.

| what went wrong | cause | now |
| --- | --- | --- |
| 121 kW was offered, and 40 kW was then refused | The offer was steep, and hid the gentle drops under it that had no turn | The offer ends at the first drop with no turn, and names the steep range. In the test it fell from 44 kW to under 7 |
| A mandatory order had no firm part | It was judged like a request, though it is obeyed anyway | It needs no turn |
| Ten racks fell at 187% of the limit | A limit came into view only when a hall's share of the pace would need that | Racks count too. The test fell at 157%, and now keeps the limit |
| Three halls that were each deepened gently fell at 181% | What had been shed long before made each amendment steep | Only what it adds counts |

We kept one thing that it found. A steep event may be eased until it is gentle, with no turn. To refuse that would hold the site to the deeper and steeper fall.

The other way to keep an offer's promise was to shed a gentle request as if it were steep. The grid would not excuse that fall, since it goes by the terms.

## Cost

An event that was accepted before can now be refused. Beside a drop of 6 kW in 60 s, the other hall is offered 6 to 8 kW in place of 13. A site with no limit pays nothing. `tests/control/power/test_shared_pace.py` has these cases. No drill has two such events.
