# With every adapter dead, slurmctld has the time lent

**Problem.** [Overtime](slurm-fails-safe.md) covers a takeover. With no adapter for longer, Slurm killed the jobs that a booked event was slowing.

| option | result |
| --- | --- |
| Lend each job the whole event at its acceptance, and take later debts out of that | Built, and undone. The end moves before the time is lost, so a `--signal` warning can fall inside the event. With a live adapter, a job that asked for 170 s got 107, and one that asked for 3,600 got 3,302. A cancelled day also left a job of one hour with five. |
| The same, and pay the debts on top | Not built. It keeps the warnings, but doubles every loan, and the leader would have to allow for that before each later booking. |
| Raise the partition's `OverTimeLimit` | Not built. Done early, it keeps alive the jobs that the event needs gone. Done late, it needs an adapter. |
| **A trigger at each job's limit** | Chosen. It is run by the process that would kill the job, so it cannot be dead when it is needed. While an adapter lives it changes nothing. |

Kubernetes has no warnings, and no booking counts on a pod's end, so there the first option is the one in use.

The script lends only for what is in the adapter's note. To lend all unwatched time would have kept every job alive into the bookings that count on its end.
For the same reason it cannot go by the holds, which begin before those jobs are over.

**Reserves and standing limits** are [in the note too](bugs/firing-with-no-adapter-kills-jobs.md). The script cannot see a firing, so it lends their whole periods, but never so far that the job would reach the next event or period.

**Still open.** A step that begins in the outage, and a lapsed lease. A reservation's end [has since been mended](newer-slurm.md#a-reservations-end-with-no-adapter), after these were weighed and not built:

| option | why not |
| --- | --- |
| A second trigger, ahead of the job's limit | `strigger` takes an offset of at most 32,000 s, and a job in a reservation often has no limit |
| Take the job out of its reservation when an event is accepted | A later extension of the reservation would no longer reach the job, which then dies with no fault at all |
| Never slow a job that its reservation could end | It would be sound. A site that works in reservations would offer nothing, to guard against the death of all its adapters |

**Loans for a failure still pass no gate.** They can carry a job into a booking. If the gate refused one, the job would be killed for our failure, so the loan would have to be made anyway.
A fix needs admission to count on no time limit, which was not tried.
