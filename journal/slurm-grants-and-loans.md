# A grant is a bound, and a promise rests only on time that is lent

Independent model testers found a dozen ways in which Slurm broke an accepted event. Nearly all had one shape: the leader judged one
thing, and Slurm was then free to do a larger one. Three rules replace the cases.

1. **What is asked is the most that can follow.** Where the worst is too much to ask for, the job is confined until it is true, through
   `ExcNodeList`, the one change that Slurm lets us undo. A node on which the job could not be registered is excluded in the same way.
2. **No change to a registration thaws a job that an event counts on.** Servers leave a registration one at a time, and the rest stands.
3. **Both sides work out a loan from the same constants,** `LOAN_LEAD_S` and `LOAN_SLACK_S`. It is made when the event is booked.
   This replaces the hour's notice in [the first design](slurm-limits.md).

## What drawn stories found

`tests/adapters/slurm/loan_stories.py` draws bookings, cancellations and outages, and checks that a frozen job gets its own time, and never
more than the schedule allows for. In 1,500 seeds no job was cut short. 17 were lent too much. In 11, minutes that a job kept for its
warning took it into the next booking, which was then lent a second time. That is fixed: the test of what a job reaches now includes those minutes.

In the other 6, an adapter that was dead through an event's end [lent the next booking again](bugs/slurm-loan-after-an-outage.md).
