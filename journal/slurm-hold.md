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

## Bookings far ahead

One hold, on or off for the whole queue, was wrong both ways: off, long jobs eroded a day-ahead promise;
on, two-minute jobs waited beside idle nodes for an event 20 days away. Slurm already compares a job's
limit with future reservations, so there is now one reservation for each span that the leader names.

A year of daily events would be 365 reservations, and `job_test_resv` walks all of them for every waiting
job. Making only the first few would let jobs into later spans once the adapter had been dead long
enough. So the 24th covers all the rest: a job that reaches it has crossed 23 others.

Reading `reservation.c` showed two things that mattered little while holds lasted only for an event:

- Our `OVERLAP` flag lets an admitted job use the nodes of other people's reservations. Without it, our
  other holds would block the job. So the admission sets `ExcNodeList` too.
- A job in somebody else's reservation *is* blocked by our hold, though the manual said otherwise, and was
  never admitted. It is now moved into the hold, kept to its reservation's nodes, and moved back once it runs.

## A gang's place

Slurm takes a job that a hold blocks for one that starts after the hold, and gives its nodes to short jobs.

| option | result |
| --- | --- |
| admit the gang while it waits, and renew its grant | not built. In `job_scheduler.c`, a job in a reservation that cannot start blocks only that reservation's jobs, so short jobs still pass it. It could also start long after a dead adapter's last grant |
| do nothing | on real Slurm, with 8 nodes and a stream of 11 s jobs, a three-node gang had not started after 90 s |
| reserve the nodes that time limits will free first | the same gang starts; the whole test takes under a minute |

The same code explains why only the first of several unused grants is blamed: Slurm never tried the others.

## The hold that never ended

Every grant renewed the hold, so ten jobs that waited for one busy node kept it on for good. Now only a
real start renews it, up to a site's worth. Named nodes, features and GRES are checked before asking, and
jobs of one shape share one failed turn. In that case the hold is gone 2 s after the event.

With 12,000 nodes, 3,000 running jobs and 20,000 waiting ones in a fake Slurm, a pass first took 1.0 s,
and 1.9 s if no running job had a limit. Looking only at nodes that have idle CPUs, or that will ever be
free, made it 0.19 s and 0.07 s. That leaves out Slurm's own commands.

## Shared nodes

Freezing every job on a node together would save more. But a gang ties its nodes to each other, so shared
nodes chain unrelated jobs into one unit, which changes whenever any of them starts or ends. Jobs that
share were only capped.

Slices changed the balance: they are the default, so capping alone would lose most of a shared site's offer. Tied jobs are now registered
under one name and sliced together. The unit still changes as they start and end, so in an event it is left as it is while any of its jobs
keeps each server busy.
