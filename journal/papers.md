# After a restore, the world outranks the log

Two restores lost work or ran it twice for one reason: the log took its own ignorance for a fact. A job that it lacked had "ended", and a
server that it lacked did not exist. [The roll call](new-history.md) asked only those that the log knew.

## The rule

What a restored log must not miss is left where the roll call will look anyway. The stores are fixed in the site file, all but one must
answer, and they have disks. So each keeps *papers*: the inventory, and the description of every job of which it holds a shard.

| option | trouble |
| --- | --- |
| put the description in each shard | the roll call would have to read shards, and old archives have none |
| the leader pushes a description to every store as a job starts | a synced write on every store for each start |
| a store says which descriptions it lacks, in its answers (chosen) | a description arrives a tick or two after the first shard |
| stores report their old fences | a later token says that the job moved, and not where to |

Asking mends itself: a wiped or old disk asks again, and no leader remembers what it sent. Papers ride on the messages that were there, so
no simulated run changed. While a roll call lasts the leader sends no inventory, or a failover would overwrite the evidence.

A shard with no paper is spared by an ordinary fence with token and number 0, which stores of every release obey.

## Witnesses

Papers lie beside the shards, so they go wrong with them. A store on an old disk cannot know what it lacks, and one that was away cannot know
what has ended. But every store hears of every job. So each now remembers the last thing that it heard of any job with a checkpoint, and the roll
call takes the latest word. Terms rise from one history to the next, so the words of two histories can be compared.

| option | trouble |
| --- | --- |
| always wait for every store | One dead machine would hold every old job after each restore |
| a stamp on each store, to show which disk is older | It says that a disk is behind, but not whether that matters, nor what has ended |
| take a missing fence for an ended job | A damaged row, or a new history, would then end a live one |
| write each word in `fences.db` | A synced write on every store at every checkpoint, on the path that answers the leader. A store with a slow disk would fall silent |
| a file of its own, rewritten by a thread (chosen) | A power loss forgets the last second, and the roll call then knows only what it did without witnesses |

## What is left

- A job that was queued and had no checkpoint is lost with the log. It had done no work that was acknowledged.
- A job that never had a checkpoint, and ended after the backup, runs again.
- Three faults at once can still hide a checkpoint: one holder silent, the other on an old disk, and every witness old or away too.

## The format of a new history

A restore used to write the newest format, which stopped every old daemon if it came in the middle of an upgrade. It now keeps the log's own,
or takes 3, the first that has histories. Format 3 cannot log a found job or spare a shard, so a roll call that has found one waits for the raise.
