# Slurm's starts are held by a reservation

The hold has to stop jobs that are submitted during the event, let single jobs through, and not outlive
a dead adapter.

| option | later jobs | one at a time | adapter dies |
| --- | --- | --- | --- |
| `scontrol hold` on each waiting job | start before the next poll | yes | held for good |
| a begin time on each waiting job | start before the next poll | yes | ends by itself |
| partitions down, or nodes drained | stopped | no | held for good |
| a reservation on every server | stopped | yes, by moving a job into it | ends by itself |

Only the last was built. It is a lease, like everything else here, but it runs to the end of the
event: a short one would break the promise whenever the adapter died.

Seen with Slurm 22.05.8:

- A reservation in which a job runs cannot be deleted ("Requested reservation is in use"), but
  `EndTime=now` works. So each hold has a new name.
- With `FLEX`, admitted jobs outlive the reservation. A test waits 65 s past its end to be sure.
- `squeue` prints a comment's newlines as they are, so a user could forge a row. Each call uses a random separator.
- Waiting tasks of an array share one job id, and are addressed as `3_2`.
- `srun --mpi=pmix` could not load its library with Debian's packages as installed, so the MPI test uses `mpirun`.

## Time limits

Adding the frozen time afterwards is too late for a job near its limit, and adding it minute by minute
fails when the adapter dies. So the whole event is lent in advance and the unused part taken back. The
loan is written to `AdminComment` in the request that changes the limit, which leaves the adapter with no
state of its own.

The first version settled loans when the cluster stopped asking for starts to be held. That flag was
also true for an event booked far ahead, so a loan would have been renewed until then. They are now
settled whenever no event has begun.

## Shared nodes

Freezing every job on a node together would save more. But a gang ties its nodes to each other, so shared
nodes chain unrelated jobs into one unit, which changes whenever any of them starts or ends. Jobs that
share are only capped.
