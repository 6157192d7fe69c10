# Running only beside the last release

## The problem

Daemons could run beside 0.2.0, 0.3.0 and 0.4.0. That took two more codecs, about twenty guards in the leader, the stores, the client and the Slurm adapter, and a dozen branches in the state machine.
Every new feature had to be thought through in four formats, and one known issue existed only beside 0.2.0.

## The choice

Daemons now write formats 4 and 5 alone. A log of an earlier format becomes format 4 when it is opened, as format 1 used to become 2. What is left is the entries after its last snapshot, whose rules were slightly different.

| option | why not, or why |
| --- | --- |
| apply old entries by today's rules | A job that format 2 failed at its third crash would be queued again, and checkpoints that the stores had deleted would be listed |
| require a snapshot from the old release first | Backups could no longer be opened |
| a frozen copy of each old state machine | About 600 lines each, which would have to follow every change to the records |
| apply today's rule, and correct where it differs | Chosen: `ledger/migrations/old_entries.py`, beside the old judge |

## What changed for users

- From 0.2.0 or 0.3.0, go through 0.4.0 or restart all daemons together. The real-process test of that upgrade now runs from all three early releases.
- Replaying an old log may keep more audit lines than its release did, and never fewer.
- A job that was submitted as sliced while format 2 was in use was stored as never paused. Repeating that submission is now a conflict.

## What stayed

- Fields that only older releases fill, since 0.4.0's layout has them.
- The count of a description's bytes, which 0.4.0 shares, so that both releases forget the same jobs.
- The old judge is chosen by an entry's lack of a judgement, and not by its format. Choosing by format changed verdicts in the stored log of 0.4.0.
- Reading the folders, marks and mailboxes of ranks that an earlier release started. A job can outlive several upgrades.
  The mend of a rank's links after going back had run only for marked processes, and 0.2.0 marks none. That was why such a job heard no orders after a second upgrade.
