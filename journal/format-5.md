# Format 5, and how a change to a released format is caught

**Problem.** The pending fixes called themselves format 4, but logged an entry that 0.4.0 cannot decode (`UnseenHeard`), and changed what an old entry does: a
refused amendment was kept under another key. The first would stop every 0.4.0 controller of a cluster in mid-upgrade. The second would let two controllers build different
ledgers from one log. CI saw neither. It pinned the layouts of formats 2 and 3 only, and no layout shows a change of effect.

## Options

| guard | catches a new entry or field | catches a changed effect | cost |
| --- | --- | --- | --- |
| Pin format 4's layouts, from that release's own description of its types | yes | no | milliseconds |
| A hand-written log and 0.4.0's ledger after it (`tests/formats/0.4.0`) | no | only for what its author thought of | milliseconds |
| Replay simulated runs' logs under both releases, and compare the ledgers | yes | for whatever the simulator draws | 16 runs, about 4 CPU-minutes |
| Keep 0.4.0's `Ledger` in the source, for old entries | yes | yes | a second copy of 600 lines for each release |

The first three are in. The hand-written log stays because it needs no history, and holds cases that random runs seldom reach, such as a refusal on each side of an amendment.
The replay goes both ways: 0.4.0 writes and both read, and this release writes while held at format 4 and both read.

The rows of readings and orders are raw bytes, which no type describes, so their columns are pinned apart.

## The refusals

Entries of format 5 key a refusal by revision and attempt. Older entries keep the bare attempt, and are cleared by an amendment, as 0.4.0 does. A lookup tries the new key,
and then the old one if the attempt is among those of the present revision. So an amendment that was refused before the upgrade gets the same answer after it.

## The size of an old event

Each new field of `EventRecord` added its name to every event in every snapshot: 1,018 bytes for an event without its trace, over the test's bound of 1,000.
Leaving out fields that are at their default mends that for good. Every earlier release fills in the same defaults, and the layout test pins them.
