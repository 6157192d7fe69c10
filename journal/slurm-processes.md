# Finding a Slurm job's processes

A step counted as this node's if one of its processes had `SLURMD_NODENAME` in its environment. A task
under `env -i`, or one that sets its title, has none. Nothing was stopped, and an empty list counted as frozen.

| option | verdict |
| --- | --- |
| `scontrol listpids` | Slurm's own list. But the guard would wait on a program, its configuration and a step daemon, just when it must act |
| the job's cgroup alone | sites with `proctrack/linuxproc` or `pgid` have none |
| every process of the job's owner | finds ssh ranks, and also freezes whatever else the owner has on the node |
| what each proctrack plugin counts, read from `/proc` | chosen |

A step daemon's node and job come from its socket, `NODE_JOB.STEP`, which is how `scontrol listpids` finds
it too. The job's processes are then those below the daemons, in their sessions, or in the cgroup above
their steps, and any that carries the job's id.

Finding none is never a pause. That is pessimistic for a node on which the job is really idle, but the leader
then only sheds elsewhere. The extern step's `sleep` does not count as a find: it is there on every node,
even when the ranks came by ssh and were not adopted.
