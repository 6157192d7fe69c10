# Override and restore

Both must start from a log that may be behind, without reusing a term (agents ignore lower ones), a job
token or a job number (stores fence by them).

| option | trouble |
| --- | --- |
| add a fixed margin | restoring one backup twice gives the same numbers twice |
| add a margin that grows with the backup's age | a later restore of a newer backup can land lower |
| jump to the calendar, in seconds since 2026, and by at least a margin (chosen) | needs a right clock, and counters that average under one a second between two restores |

Seconds fit 32 bits for 136 years, which is the width of terms and tokens on the wire.

The old members may come back. Ignoring them would let a quorum of them go on accepting events that no
agent obeys. So each history has an epoch, and a member that hears a higher one keeps a copy of its log
and rejoins empty. The epoch includes a hash of the founder's name, so that running the command on
every controller at once still ends in one cluster.

The founder starts alone. Keeping the old member list would have it wait, under the restart rule, for the
very members that are gone.
