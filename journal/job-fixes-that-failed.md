# Four fixes for jobs that were tried, and did more harm than their bugs

## A `save` that raises before its collective

The gang stands still for 10 minutes, and then goes back. No earlier end is safe: `test_stuck_saves.py` runs the same program with a peer that is only slow, and up to any moment the two have the same history.
What could be saved is the work, by calling `save` again on the rank that raised, so that it joins its peers' collective. That was tried on two real gloo ranks, with a `save` that averages two tensors, 1 and 100.

| the first call raised | after the second call |
| --- | --- |
| once, before both collectives | both ranks went on, with the right values |
| each time, as on a full disk | the peer still waited, until its timeout |
| once, between the two | the first collective met the peer's second, and **each rank had 50.5 in one tensor** |

The library cannot tell the first row from the third, so a retry can give a wrong result where today there is only lost time.

The wait has since been shortened where there is evidence: ten times the gang's longest save, and at least 30 s. That costs work only if a peer is that slow in the very save in which another raises.
An instance's first save has no such evidence, and still waits for 10 minutes. Idle peers are no evidence either: one that waits for remote storage is idle too, and one that waits in NCCL spins.
The work is lost in both cases. A peer that is inside a collective cannot be called back, and its next collective would meet the one that it left.

## A program whose handler does not save

The rule that was tried: tell an unproven program only in its first seconds, and otherwise only copy its own dumps. The twin that only exits then lost nothing.
But the twin that saves when told, and never dumps by itself, got the same answer, "no saved progress yet". It would never have a checkpoint, and so lose all its work with its server.
The two are the same until they are signalled, so one of them must pay. A minute of a wrongly described job is the smaller loss.

## A job that is held for a move, with no leader

The agent released a held rank once it had had no lease for 10 s, plus 2 s for each of its server's number. It was played in the simulator, with programs that idle while they are held.

| the steepest rise, as a share of the ramp limit | as today | with the release |
| --- | --- | --- |
| one server, every controller dead, 4 seeds | 0 | 0.39 to 0.48 |
| one server cut off, while the leader starts other jobs, 8 seeds | 0.54 to 0.62 | 0.79 to 0.96 |
| a gang of two cut off in the same way, 5 and 6 seeds | 0.68 to 0.74 | 0.81 to **1.22**, and over 1 in three |

An agent cannot tell a dead leader from one that is out of reach and is using the ramp. To be safe, the leader would have to keep that room for as long as the server is silent. The job loses time and no work, so the ramp limit was kept.

## An account for each job

Jobs that an operator submits with no `--user` share one account. Commands were run under user ids of their own, which have no entry in the password file.
Python's `pwd.getpwuid` raised, `ssh` refused to start, and a second job could not write into the folder of results that the first had made. The last is the isolation that was wanted, and it breaks every chain of jobs that works today.
On a server, a finished rank's folder is closed to the next job already. Only shared storage is open, where `--user` gives a job an account that the site knows.
