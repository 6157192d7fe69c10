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

## What is left

- A job that was queued and had no checkpoint is lost with the log. It had done no work that was acknowledged.
- A store that was away while a job ended still has its shard and paper, so a restore can run that job again from there.
- A found checkpoint's stated progress is that of the last one that the log had. The program goes on from the checkpoint all the same.

## The format of a new history

A restore used to write the newest format, which stopped every old daemon if it came in the middle of an upgrade. It now keeps the log's own,
or takes 3, the first that has histories. Format 3 cannot log a found job or spare a shard, so a roll call that has found one waits for the raise.
