# The seconds of an event

## Keeping their bounds

**Problem.** A promise over many sites is judged on the sum of their seconds, and a site may be cut off for any time. The ledger threw each sample's bounds away, and memory held 900 s.

| option | a week's event | why not |
| --- | --- | --- |
| Keep the bounds in the trace's points | about 0.5 MB | a long trace is averaged, across gaps too, and a mean of bounds bounds no second |
| 12 bytes for every second | 7 MB, and 380 MB for a year | it is in every snapshot, and a limit may stand for years |
| Keep only the newest hours | bounded | a longer cut has nothing to add up |
| **Rows of 20 bytes, joined when there are over 16,000** | 0.32 MB | chosen |

Those sizes are arithmetic. A joined row has the lower low and the higher high, so it can turn `kept` or `missed` into `unknown` and not the reverse. The pairs that widen least are joined first.
That one rule keeps a window's edges, its gaps and its worst second sharp, for which the trace's thinning needs three. In a test, one second's excess is still a row of its own after ten hours.

A test of a year's ledger then went over its 15 MB, so a closed event's rows are compressed: to 8 bytes a second, on random power about 32 MW. That test's power is constant, which flatters it: real seconds would add about 1.4 MB to its 14.

The judge bridges a gap of up to 5 s. Two sites' failovers in a row would make a gap of 8 s in the sum, so each site's gaps are bridged before they are added.

## A report that was 7 to 8% off

It was seen once, in a rolling upgrade of a small site with sliced jobs, and no script survived. I first suspected a new leader's first estimates. In the simulator, with a window of 25 s on 4 to 12 servers:

| restarts in the window | error of the report's mean, before | after |
| --- | --- | --- |
| the leader, a relay or an agent, four times | 0.7% at most | not run again |
| all relays or all agents, twice | 0.5% at most | not run again |
| all controllers, twice for 1.5 s | -1.3%, -3.8%, +4.3% | 0.0%, 0.0%, +0.4% |
| the same for 6 s | +11.2%, +4.9%, +7.0% | +0.3%, +0.5%, +0.3% |

A gap of over 2.5 s is filled from the relays' tallies, which added up instants. A relay hears a server every 2 s and slices repeat every 2.2 s, so it sees the same part of a slice for about ten seconds.
Relays now say how much of a tally is from paused servers, and the new leader puts their means in its place. This is a likely cause of the one sighting, and is not proved to be. Relays do not say so in format 4, so that very upgrade is not mended.

My first fix made it worse, up to +45%: it took those means from the new leader's first estimate, which has a server that is first heard in a slice as running. The level under its cap and pattern is right.

## How often to sample

Servers report once a second, and the leader worked out bounds and every job's speed five times a second. It now does so once, in the middle of the second, unless power has moved by 2%,
a scope is coming back, or there is a site meter. In `bench/leader.py --servers 12000 --scenario rated --stages`, run side by side once on a busy machine, that stage went from 2.84 to 1.46 ms a round.
Much of that benchmark's event is spent moving, so it is not the fivefold that level power would give.
The aim for the load, the probes and the record together was 0.7 ms. They took 2.1 and 2.9 ms in two runs on a busy machine, of rounds of 20 and 24 ms, and 40 of 243 ms at 150,000 servers.
Most of it is the bound from readings and the jobs' speeds, in rounds that do sample.

It first gave a wrong verdict, which an existing test caught: a window of 2 s read `kept` though every relay was frozen. One sample vouched for a second whose later part had no readings.
So a change in how many servers are heard is now sampled too.

## Work lost, 14% too high

A real-time drill's report had 6.8% of work lost, against a true 5.9%. The two agreed until a capped gang saved, and then differed by 1.9 points, which shrank slowly. That shape is a stall inside a growing mean.
An agent looked for a save only when it read its meter, once a second, so a shorter one stayed in the speed that it reported, and the leader learned that caps cost the whole workload more. The order to save now restarts that mean.

## The samples are packed too

With the seconds beside the samples, a year of 480 noisy half-hour events passed the 15 MB that the ledger means for it. A closed event's samples are now packed by columns and compressed, with no loss, and that year takes 7.7 MB.

| other option | why not |
| --- | --- |
| Leave out a sample's trailing defaults | msgspec does not, for an array in MessagePack |
| Keep the likely power only in the samples | by estimate it saves 0.4 MB, and it ties two records together that are thinned differently |
