# A restore begins a new history

This replaces the numbering in [override](override.md).

## What was wrong

A restore jumped the term, the token and the job number to `max(own + margin, calendar)`, and trusted
that to keep two histories apart. Running the manual's steps on real daemons showed four faults.

| fault | cause |
| --- | --- |
| Two restores of one backup got the same term and epoch, and an accepted event was overwritten | After one jump a counter is near the calendar, so `own + margin` wins, and is the same each time |
| Stores refused a running job's checkpoints for good | Their fences and their list of ended jobs were facts of the lost history |
| Jobs newer than the backup were killed | The leader took the ledger for the truth, and an unknown token for a stray |
| Two wiped controllers of three served after one more restart | They had copied the survivor's log, and remembered only in memory that nobody had vouched for it |

The last is mended by one flag in the hard state, which is written with whatever is copied.

## Keeping histories apart

| option | trouble |
| --- | --- |
| better margins | An old quorum that is cut off from the relays resigns every 5 s. Its term climbs at 0.2 a second while the new one's stands still, so it overtakes any margin |
| the new leader learns the highest term from the agents, and jumps above it | Two live histories would outbid each other for ever |
| a purely random name | Nobody can tell which of two is to be obeyed |
| a name made of the time and chance, on every grant, lease, report and fence (chosen) | needs a clock that is right to within the time between two restores |

Terms are compared only within one name. A relay records a report from another history as acknowledging
nothing, since its term and sequence may be equal by chance. A store drops its fences when the name rises, and keeps its copies.

The counters still jump, because people and programs see them, and checkpoints are ordered by term.
Job numbers now count milliseconds, which no rate of submission outruns. Tokens have only 32 bits,
so an agent forgets its spent token when the history changes, and nothing rests on the jump.

A restore always writes the newest format. Sending the name only once every daemon could read it
deadlocks: relays that follow an earlier restore would ignore a leader that sends none, and so it
could never learn that they can read it.

## The roll call

Not killing a job is not enough: it must be capped, moved and checkpointed, so it needs a record. Each server keeps the order that
started its rank, and the leader asks for it. An instance is stale only if the ledger has a
later token for its job or its server. Comparing with the backup's last token would have been simpler, and
is wrong after two restores of different backups.

A job that the ledger places elsewhere is first stopped *in the ledger*, with the ordinary entries. That
left one new entry for adoption, on a waiting job and free servers, and no new case for the leader's arrays.

**Checkpoints.** With a daily backup and a checkpoint every 30 minutes, every checkpoint that the backup names is gone. Running
jobs would soon take new ones, but a parked job would have lost all its work, while its shards lay on the stores.
A shard's file name has its job, number, rank and digest, so a manifest can be rebuilt. An attempt of which
every rank is found is a checkpoint, acknowledged or not. Until the roll call ends, no fence voids the
lost history's numbers, and no audit deletes jobs that the log lacks.

**Jobs that ended** in the lost history have had their checkpoints deleted. Left alone, each would be given servers and would try
its restore for ever, which after a day-old backup is much of the site. The roll call fails them. It goes by what the stores say
they hold, and not by the census, since repairs may have moved a shard to stores that the backup does not name. If a store is silent,
the job keeps its manifest, and can be restarted.

**Not saved, at first:** a job that was submitted after the backup and is not running. Nothing but the lost log had its description,
and keeping it beside the shards puts commands and secrets on the stores. [Papers](papers.md) later paid that price.

## Wrong guesses

- I assumed that an instance which waits to be adopted would count as load, since its server reports a token. It counted as
  nobody's. With one rank of a gang silent, a test accepted a target of 18.2 kW and the site stayed at 19.7.
  During a roll call, a server is now busy until it has been seen empty.
- "Dead" in a backup looked like proof. The server may have been mended since, and be running the very job that is
  about to start. It is restored as "drained", and "off" as "waking".
- Salvage first took the newest attempt that was whole. A sweep of 2,101 runs had two in which that was an upload cut short
  at one copy, and logging it deleted the acknowledged checkpoint with its two. It now takes the newest that has two copies of every shard,
  and a single copy only if the log's own checkpoint is gone.
- The directed tests read status as plain JSON and passed, while the typed client could not decode it during a roll call.
  The first sweep of the simulator with restores found that in every such run.
