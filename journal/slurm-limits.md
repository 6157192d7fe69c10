# Time is lent against every limit that ends a Slurm job

Adding the frozen time afterwards is too late for a job near its limit, and adding it minute by minute
fails when the adapter dies. So the whole event is lent in advance and the unused part taken back. The
loan is written to `AdminComment` in the request that changes the limit, which leaves the adapter with no
state of its own.

The first version settled loans when the cluster stopped asking for starts to be held. That flag was
also true for an event booked far ahead, so a loan would have been renewed until then. They are now
settled whenever no event has begun.

## What can end a job

Raising `TimeLimit` was taken to be enough, until frozen jobs died at a step's limit, at another
component's and at a reservation's end. The list below is from `job_time_limit()` in Slurm 22.05.8.

| cause | answer |
| --- | --- |
| the job's limit, and the warning signal before it | lent. A partition's or QOS's maximum is tested only before the start, and so is `--deadline` |
| another component's limit | all components are lent together |
| a step's limit | lifted, as below |
| the reservation's end | the job leaves the reservation. Moving the end would take other people's time, shift a repeating reservation, and leave nowhere to note the loan |
| a budget of minutes, unless `safe` is set; preemption | cannot be lent. The job is registered as `full_speed`. Never pausing it was not enough, since caps slow it too |
| `InactiveLimit` | needs a silent `salloc` or `srun` outside any batch job. We freeze none, unless it runs inside another job |

A step has no comment, and its limit cannot change in one request with the job's. A list of steps in the
job's note would grow without bound. So a step is lifted by a fixed 300 days, which can be recognised and
undone with no record. `squeue` prints `INVALID` for more than a year.

Loans made when a job is slowed do nothing if the adapter is already dead. A booked event is therefore lent
an hour early. Such a loan earns nothing if the adapter sees that the job was never slowed, and earns in
full if it was not there to see. The note also records the limit that we set, since an administrator may
set another meanwhile, and the loan must not be taken off that.

## An early loan swallowed the warning

A job with `--time=2 --signal=B:USR1@60` was lent time for a booking, never slowed, and had the loan taken back at its own limit.
On real Slurm it was warned and killed in the same second. Slurm warns once, when the end is near, and no command shows how near
(`warn_time` is not in the job record that clients get).

| option | why not |
| --- | --- |
| read `--signal` from the script or the submit line | misses the environment and the API, and the submit line is shown only from 25.11 |
| lend just before the event, or not at all | the early loan is there for an adapter that is dead by then |
| never take an early loan back | every job that crosses a booking gains the whole event |

Chosen: a take-back leaves the job the longest warning that it could have asked for: its own limit, or an hour. The note
remembers that the loan began early, since a job that is then frozen has also run through its warning's time. The price is that an
unslowed job near its end runs up to that much longer.
