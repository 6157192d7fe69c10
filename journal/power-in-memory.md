# All that lowers power lives in memory

A pause was a file in the job's folder, with a spare in memory for a disk that took no change. Each reader had to know both places, and three did not or could not.
A `step` job could be neither paused nor resumed on a read-only disk. A Slurm job's slicers let it go when the state folder was lost. The slicer needed a second thread to make
edges while its first hung on the disk. Each had a failing test.

**The rule.** A rank has one folder on tmpfs, beside the watchdog's file, with its pause marker, its orders, its record and its slicers' files. Its folder on the disk has links to them.

| option | why not |
| --- | --- |
| teach the library and the slicers about the spare | a third and a fourth reader of two places |
| every reader goes through the links on the disk | survives a read-only disk, but not a lost or a hung one |
| memory for every rank, at once | a server may go back to 0.4.0 until the format is raised, and 0.4.0 pauses by renaming a file in the folder, which our slicers would never see |
| **memory from format 5 on, and older ranks are moved** | chosen. The folder in memory has the layout of the one on the disk, so an older rank is simply one whose "memory" is its folder |

An older rank is moved only while it runs. Its old slicers see that their bells now lead elsewhere, and leave, but they thaw the job as they go. The first design moved every rank when the format rose.
In an event that would have let every sliced job run for up to a period, together.

Orders now outlive the state folder, but the rank's answer to them does not. A rank that was held would have waited for ever, since a new leader releases only ranks that say that they wait. So remaking the folder removes the orders, as losing it used to.
The first version wrote empty orders there. A second reader showed that a gang took those for a lifted hold, worked on, and lost that work when it was stopped for its move.

**Cost.** None in offers. The spare marker and the slicer's stand-in thread are gone; the move and the links are longer. The first version left the guard unable to pause a rank of format 4 on a dead disk, which 0.4.0 could.
So the agent keeps a copy of such a rank ready in memory, and the guard puts it in force once the disk has failed for three turns. Until then that rank's slices can hang with the disk, for some 6 s where 0.4.0 lost 0.5. A job must be able to reach the watchdog's folder, and is refused at its start if it needs orders and cannot.

A paused job still stays paused on a dead disk, since the agent reads the job's status and exit code there. That costs time only, and was [mended later](slow-failures.md#a-dead-or-hung-state-disk).

## An agent that keeps restarting

On a server that took no cap, each new agent kept the guard off and counted failed caps from nothing, so the job was never paused. The plan was to keep the count in memory too.
But a failure is counted only at a check, 2.5 s after the cap, and an agent that lives for less adds nothing to any count. So a new agent now leaves the watchdog alone until its cap is proved or it has a lease.
The guard, which has not restarted, counts. The test has agents that live from 0.5 to 6 s, and the job is paused within the stated 12.25 s each time.

## A device that has yet to answer

A BMC that takes 1.5 s for a request needs 4.5 s for a cap, and its last reading is stale by then. Such a server read `stuck`, as did any before its first reading.
The plan was to count it at its cap meanwhile. That would back a promise with a cap that nobody has seen to work, so it is still counted as unmetered, and its job is still paused in time if it has no lease. Only the word changed:
the agent says `STUCK` when the device is known to have failed, and status shows no more than that. A device that gives neither a reading nor an error for 30 s has failed. The report's flags were a full byte, so a new flag would have needed a new column.

## Devices that a new type lacks

The list of capped families of devices (processors, GPUs, the BMC) is in memory, so it outlives a restart with a new site file. A dropped family is lifted at the first cap of `peak_w`, which only a lease gives.
Lifting through the old type's whole control would not do: when one of its chips is missing, as after GPUs are taken out, that control lowers all the others.

## The log

`NarratedPower` wrote its line before it capped. To swap the two would still leave the guard hung before its retry, and the device's own thread logs too. So both daemons hand lines to a thread, with a backlog of 1,000.
