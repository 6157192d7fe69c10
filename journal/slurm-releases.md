# Slurm's answers change, so what is not understood counts as silence

We had run only on 22.05. On 25.11 and later no hold was ever made, the adapter went on reporting, and so the leader went on believing that
starts were held. The refusal was the small fault, and the belief the large one. Now any step that fails on Slurm's side goes with each report, and
such a report does not count as a heartbeat. Dropping the report would have been as safe, but status could not then say why.

Each command and column was read against the source of 26.05.3, and the change logs from 25.05 on.

| found | answer |
| --- | --- |
| `Users=-nobody` is refused from 25.11. Reading `_set_assoc_list` showed that it is also refused, in any release, where users need an association | try `-nobody`, then `-root`. Root has an association, and from 23.11 may use any reservation. No version test is needed |
| `OverSubscribe` reads `NO` for ordinary jobs in 26.05, so every job passed for exclusive | the new column `Exclusive`, chosen by `squeue -V` |
| 26.05 gives topology reasons in place of `Resources`, and such a job was never granted | they count as waiting for nodes |
| a time or a reservation that did not parse was taken for "no limit" or left out | an error |
| ties go by submission, id and task, after the partition's tier | the same order |

## Preemption

A preemptor's nodes are never free, so it was never asked for. Letting in every blocked job and leaving the choice to Slurm needs no knowledge of who
preempts whom, but Slurm tries no other job of a reservation after one that cannot start, so each wrong guess would stall real grants for 10 s. The adapter reads
the tiers, or the QOS table, and asks as for a job that lands on others' servers.

## Large queues

`squeue --array` took 9.6 s for 200,000 tasks, twice a pass, and the adapter counted as silent in 25 of 60 looks. An array is now read as one row,
and its next 100 tasks are listed here. As many separate jobs would be as slow, so the queue is also read in a thread, and reports and loans go on meanwhile.

## A start that was counted twice

A test on real Slurm failed once in two runs with a booking "at risk". Printing status each second showed that alarm for the 4 s after every granted start: the grant
counts for 5 s, and the job was registered within one. Retiring a grant when a job appears is unsafe, since short jobs start without one and the two cannot be told apart.
So admission still counts both, and the alarm leaves grants out.
