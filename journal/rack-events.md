# An event on one rack

A rollout took one rack under control, but the smallest event was a hall's. The bounds and the planner already knew racks as scopes. Metering did not: the record of seconds, the baselines, the holds and the relays' tallies are all arrays by hall.

## The baseline

| option | why not |
| --- | --- |
| a column for each rack in the record | 150,000 servers have 7,500 racks or more, and every controller keeps 900 seconds and is sent each one |
| a ring of ten seconds for all racks, in the leader only | every site pays a pass over its servers each second, and a new leader still needs something else |
| make the rack a hall while it is tried | a change of inventory is a new term, and gangs may not cross halls |
| **the table of loads** | chosen. It has each server's recent free draw already, and the log keeps it through a hold. So a second event under the first needs no `fallen_mw` |

A rack is sampled only while it has an event. Those samples travel with the halls' seconds, under the event's id, so a failover or a change of inventory keeps them.
Three seeds of other draws had the same fingerprints before and after.

## The fault budget

5% of 12,000 servers is more than any rack, so a rack's firm drop is what lapsed leases give. A budget of 5% of the rack would offer pauses too, but "accepted" would then mean two things.
A mandatory order already gives all that it can and promises only the firm part, so that is the way to try pauses.

## Beside sold events

To forbid any overlap would have been simpler, but a trial could then make the site refuse the grid. So a rack's event stands beside the others, is in no programme, and claims no energy.
Where code asks about halls (holds, room for starts, slots for parking), it counts as its hall's. It never parks or moves a job, since those choose by hall.

## What the simulator showed

The first 30 seeds of `--racks` had 6 failures, all in the new check itself: it held the site's power to a rack's mandatory order. With that mended, 60 seeds had no violation, 34 of them inside the fault budget.

## A failure of the real test that was not explained

Once in six runs, the page never said "Would be accepted" of a limit at 95% of the busiest rack's reading. The test did not keep what it said instead, and the cluster's logs show no election, lapse or error.

| guess | what was seen |
| --- | --- |
| a fair refusal | In 83 simulated seeds the busiest rack's floor was 20.9 kW, or 22.9 kW where its job is never paused. The lowest limit was 24.3 kW, so it would have taken a failed cap on the second kind |
| the button moved under the click | It stood still for 7 s, in two loads of the page |
| starved cores | The same steps passed seven times of seven, with two or three clusters on two cores |

The test now takes the rack that offers most, and a share of its baseline, not of one reading. That leaves room for a failed cap. It holds the rack's true power to the limit, and a failure prints the page's answer.
