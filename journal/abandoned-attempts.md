# Freeing what an abandoned attempt wrote

## The problem

[store-deletes](store-deletes.md) accepted one kind of garbage: a failed attempt's shards stayed until the
job's next checkpoint. That assumed that a next one comes. A gang with one server that could not reach the
stores wrote its other shards again every few seconds, under a new number each time, until every store
was full. Then no job could checkpoint, so nothing was ever freed, and status showed nothing.

## Options

| option | trouble |
| --- | --- |
| tell the stores "delete attempt N" | lost with its leader, and with a store that is away. It needs a list of such orders in the log |
| a store drops a job's older unacknowledged shards when a newer one arrives | an attempt that is logged and not yet committed looks the same, and a deposed leader's agent can write late |
| a time to live | a large gang's attempt can take longer than any limit that frees room in time |
| retry under the same number | a late answer from the first try would pass for one from the second |
| a fact: "no attempt from A up to B will ever be acknowledged" (chosen) | one more pair of numbers on each fence |

The fact stays true, which is all that the stores' protocol asks. A leader numbers its attempts above those
of all earlier terms, and takes office only once it has applied all that those terms committed. So
everything between a job's checkpoint and the leader's own open attempt is void, with no list kept. A store
also refuses a late write in that range.

The first draft sent only the range's end, took its start from the job's checkpoint, and had a flag for
the whole store to spare a [replaced history's](new-history.md) checkpoints. A late fence, read together with a
newer flag, would have deleted the checkpoint that had just been salvaged. Facts from two messages must
never be combined, so each fence carries both ends.

## Three more faults with one cause: a store believed too much

**A wiped store took a stale write** because it had no fence, and no fence meant "allow". An old disk has the same
hole with a fence that is too low. "Wait for the first message" would not close it, since the first is an empty probe.
A store now takes a job's shards only once it has heard that job's fence in this boot.

**Repair asked one nearly full store for ever.** It said that it had room, and had too little for this
shard. Comparing sizes would mend that one case, and not a store that fails for any other reason, such as
being cut off from the source. So a repair remembers who has failed it, and asks all others first.

Having a store say "no room" for 5 s after it refuses a shard was dropped: one job with a shard too
large for every store would have stopped all the others from checkpointing.

**Single copies were counted from zero** in each term, and a silent store's copies counted for 20 s. An operator who
waited for zero, as the manual said, lost 22 checkpoints in a simulated run. A separate "unknown" flag would
have left every existing script reading zero. So the count itself starts at its worst: a copy counts only
once its store has shown it.

| `bench/copies.py`: 120,000 shards, side by side on busy cores, median of three | before | after |
| --- | --- | --- |
| a new leader's audit: longest step, share of a core | 14 ms, 1.8% | 14 ms, 2.5% |
| a store is lost | 18 ms, 4.7% | 24 ms, 5.1% |

Indexing 9,000 jobs and shards in a tick, and not 1,500, made the first step 21 ms where the old one was 8.

## Room in admission

Stores report their free space, and the parking order backs a promise only as far as its checkpoints fit,
with a store lost. The first version cut the order short there. The same order is what parks jobs when
the time comes, so a store that filled after an acceptance would have stopped parking that could
still have worked. Now only the floor stops falling at that point.

Each parked job is counted at its whole size, although its old checkpoint is freed a moment later. That
errs on the safe side, and matches the manual's "two copies of two checkpoints".

## What the simulator finds by itself

The new faults and checks were put on the code of `ea7616f`, with nothing aimed. A run stops at its first violation.

| found | runs |
| --- | --- |
| a store holds a shard that nothing owns | 21 of the 70 with a store fault, in seeds 1 to 400 |
| a store takes a write before any leader has told it of the job | 13 of those 70 |
| a controller leads after most disks were lost | 8 of those 70 |
| after a restore, jobs are "being launched" for ever | 9 of the 45 with a restore, in seeds 1 to 900, with the first check off |

It did not find the repair that insists on a full store, since every fault heals before the copies are counted. Nor does it check
status's count of single copies, or restore twice. Those have tests of their own.
