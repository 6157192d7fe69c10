# 150,000 servers on real processes

## The question

With arrays in place of agents, one machine shows what a round costs at 150,000 servers. It cannot show what real links, digests and
confirmations cost, and at 240,000 [those were the larger part](leader-at-scale.md#what-real-machines-showed). Real agents and relays
took 41 cores for 120,000 servers, so 32 cannot hold them. We ask of more machines:

- Does `gigawatt` become steady, accept both events and keep them, with no election or lapse but by its faults?
- How long does an answer take, and how many cores do the leader and the relays need?

The smallest layout that we expect to hold it has a machine of 8 cores for each of the 8 halls, since a hall cannot be split.
Each of the 5 controllers has 4 cores, and 12 machines of 2 cores share the 150 relays and 24 stores. With the clients' machine that is 110 cores.
