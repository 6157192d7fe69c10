# Failures that were answered late, or never

Each of these cost only time, and each had a failing test. In the first two, the fault has a twin that looks the same and needs the opposite answer.

## A lone job that always fails

With one free server, it was tried ten times in 25 minutes. From one server, a bad job and a bad server look the same.

| option | |
| --- | --- |
| Give up after five tries, always | One bad server then fails every new job in turn, 75 s each. |
| Move a running job away, to try another server | It disturbs a sound job for what is nearly always a typing mistake. |
| **Five tries, unless something speaks for the job or against the server** | Chosen. A checkpoint or a long run speaks for the job. Any other job's failure there speaks against the server, even one that was given up. |

So a bad server can now fail one sound job after 75 s. That job has never run well, so it loses no work, and `job restart` brings it back. A second mistyped job on the same server still takes 25 minutes.

## A `save` that raises before its own collective

The other ranks waited in that collective for ever, and the cause was never reported, since a rank told of its failure only once the whole gang had answered.

| option | |
| --- | --- |
| Fail the gang at once, as the old test's 2 s asked | A full disk on one rank, while the others are still writing, looks the same. That job loses nothing today, and would lose all since its last checkpoint. |
| Interrupt the others' `save` | No signal handler runs inside a native collective. One that is cut off between two collectives leaves the gang out of step. |
| Call `save` again on the rank that raised | If it had raised after its collective, it now waits alone. |
| Each rank ends its own save once that is unwanted and has long written nothing | Built first. But a rank whose peer is frozen and cut off looks the same, so one ordinary fault would have lost work. |
| **The rank that raised reports after 2 s, and fails the gang after 10 minutes of running** | Chosen. The leader gives up any save after 10 minutes, so no save that could have counted is cut short. |

A gang that is partitioned for 10 minutes just as a save raises now goes back to its last checkpoint, where it used to wait.

## A dead or hung state disk

The agent read its rank's status from the disk at every tick, and died or hung there. So a job that an event had paused stayed paused. For a Slurm job or a pod, that disk holds nothing of its own.

| option | |
| --- | --- |
| Move the status and the exit code to memory | Programs carry older copies of the library, which write to the disk. Saves and stops would still hang the agent. |
| Catch the errors | It does nothing for a hung disk. |
| **Do all that touches the disk on one thread, and answer from memory if that fails or takes over 1 s** | Chosen. |

A pause or a resume never goes to that thread: one that hung there could raise power when the disk came back, long after its order. Nor is a rank ever called gone from memory.
Once its processes have ended, the agent waits or dies as before, because the exit code is on the disk. An agent still cannot start on such a disk, which takes a second fault.

With real daemons, a sliced job's state disk was failed in an event: once by shutting XFS down, and once with a FUSE mount that never answers. Both times the job ran 24% of the rest of the window and all of the time after it, and no daemon exited.

A program of the Python API still stood still on a hung disk, in the library's own write of its progress. That write now has a thread, and a step waits for it for 1 s, once in each hang.
Under 20 s of `fsfreeze`, with real daemons, the program was still taking steps. Only progress may be late: if "no longer paused" or "no longer held" were, the agent would act on a falsehood. So a `step` pause still waits for the disk.

**Not mended.** Until the format is raised, a `step` job cannot be paused or resumed on a read-only disk. A process that began under 0.4.0 looks for its pause only there, and it may not be frozen.
So nothing can reach it. It is reported as it is, and the leader takes the power elsewhere.
