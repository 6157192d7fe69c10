# Looking changes nothing

## The problem

`Estimator.look` made the snapshot, and on the way it withdrew unclaimed raises, trained the model of what jobs want, and wrote unregistered load into
`Allocations`. Reading an offer called it. So what a site did depended on who was watching: on seed 4, extra looks changed the plant's power trace.
The snapshot also held the live allocations, table of orders and ledger, so it could not be planned on later, or anywhere else.

Reading the code for every write behind a read found more than the look:

| a read of | wrote |
| --- | --- |
| an offer or a preview | the load that drops count from; the hold on job starts |
| status | the reserves' claims; the time from which Slurm's backlog is paced; maintenance's serial number |
| a reserve's preview | the leader's random stream |

## Options

| a read gets | for | against |
| --- | --- | --- |
| the last round's view as it is | free | a job that was just placed is not in it, and its own status fails |
| a fresh look whose lessons are thrown away | newest readings | a look for each read, or a cache. With a cache, one read decides how old the next one's answer is, so two runs cannot be compared |
| **the last round's readings, looked at again if the ledger has changed** | a function of the leader's state alone; at most one look for each change | readings are up to a round old |

The third was built. The first two were only reasoned about. The offer was already cached for 0.25 s, longer than a round on all but the largest sites.

A look is now `(knowledge, sightings, allocations) -> (view, knowledge)`, on its own copies. Only `Observer.observe` keeps the new knowledge. The view's
arrays are read-only. Two more writers had to go for that: the planner's probes, and the timing of caps, which replaced the inventory's ratings under every view.

The hold on starts is part of the offer's promise, so it stays, but as one explicit call. A poller asks for an `indicative` offer.

## The check

`wattlease simulate --extra-reads` plays each seed twice, the second time with four more reads a second, and compares the record and a hash of all orders.
Seeds 92000001 to 92000040 gave no difference, and nor did 92000101 to 92000132 once the bounds, load, plan and ramp had been rebuilt. The reads are made on the leader itself, so they leave out the API's lanes, its 0.1 s cache of status, and the hold.

A first planted bug, a read that observes again at the same instant, changed nothing on its seed. The one in the test also counts the look towards the baseline, and is caught.

An offer from older readings meets more news before it is taken. Seed 286 was refused its offer 20 ms after reading it: four caps that the leader knew to be slow had just failed their
agents' checks, which go by the rated time. That could always happen within an offer's 2 s. An offer now counts no cap that is slow or untimed while its check is pending.

## What it cost, and the look's speed

`bench/leader.py --scenario rated --stages` at 12,000 servers, ms for each look in an event. Each is one run on a machine with a load of 45 to 60 on 32 cores,
where the whole old round took 37 ms in place of its usual 27. Two runs of nearly the same code gave 3.2 and 3.9, so only large steps mean anything.

| | ms |
| --- | --- |
| frozen by copying everything | 6.2 |
| readings kept by column; only vacant servers surveyed; switches and shifts copied on write | not timed alone. By line profile, 7.0 to 4.9 |
| models of draws carried from look to look; means and estimates only for servers with news | 3.2 to 3.9. By line profile, 4.9 to 4.4 |

Both steps kept the fingerprints of eight seeds. The target was 1.5 ms, and is missed. At 150,000 servers a look took 29 and 38 ms in two runs, against a share of about 9.
With every part of the leader rebuilt, a whole round at 12,000 took 17.0, 16.0 and 13.4 ms on seeds 1 to 3. The old leader, run at the same time beside each, took 27.1, 28.1 and 25.8.

- To copy a structured array, numpy goes field by field: 0.8 ms for 0.9 MB. Columns take 0.1 ms.
- Columns make each digest dearer, since a row is scattered into 18 arrays: by line profile, 0.46 to 0.65 ms between two rounds. That is outside the round, and is a real cost.
- `phase == Phase.SAVING` takes 6.2 µs, and 0.8 µs with `.value`, because numpy widens the array for an `IntEnum`. A float32 `%` takes 82 µs.
- Working only on what changed gained less than expected. A fifth of the servers report in each round at 12,000, and nearly half at 150,000. To gather half an array costs 4 µs, and a whole pass 1 µs.

What is left is flat: no line of the look takes a tenth of it. To read its state of about 300 bytes a server once should take some 0.3 ms at 12,000 (an estimate), so the limit is far off. Reaching it needs the passes fused,
in one native kernel, which was not tried.
