# Running a whole cluster on one machine

A drill of `small` is 200 processes, and has to start quickly on two cores. A drill of `campus` is 120,000 agents. Neither may leave anything behind, and several run at once.

## Choices

| problem | choice | why not the other |
| --- | --- | --- |
| starting 200 processes | one launcher imports everything and forks | each new interpreter would import it all again; `multiprocessing`'s fork server would pickle the whole site for each child |
| leaving nothing behind | the launcher and the plant exit when their input pipe closes, and children ask for SIGKILL at the launcher's death | a signal handler in the drill cannot run after SIGKILL |
| a dead daemon's port | each cluster has its own address in 127/8, and ports below the kernel's range | a port from the kernel's range can be given to another drill while its daemon is dead |
| the plant's board and the fault panel | `memfd`, opened through `/proc` | a file in `/dev/shm` outlives a killed drill |
| faults on packed agents | a counter for each agent in shared memory, odd while it is dead | a flag would hide a restart between two looks |

The alternatives were reasoned about, not measured.

## Measured

All on a 32-core machine that other work kept busy, so the timings are upper bounds.

- `make demo` passes in a fresh clone, pinned to two cores, as a user who is not root.
- `campus` first took 90 s to start and 2.8 GB, most of it for 240,000 first checkpoints that all differed. They now have one content for each size, so the stores hold them as hard links.
- With no leader granting leases, `campus` used 14.8 cores for agents, 10.2 for relays and 1.6 for guards. That was before packs gathered their work for 5 ms between wake-ups.
- `halvard` passed with the machine's load between 75 and 300, but had 5 elections for 2 kills, and its power fell away in the last 12 s as leases ran out. A drill's figures mean little unless it has the machine to itself.

## The first random drills

| seeds | drills | accepted | of which offers | refused | missed |
| --- | --- | --- | --- | --- | --- |
| 1 to 30 | 30 | 49 | 19 | 22 | 0 |
| 15 of 31 to 49 | 15 | 23 | 9 | 9 | 0 |

They ran 12 at a time with 100 agents a process. The second batch was stopped early to free the machine, before either of its 10-minute deadlines came due.

Seven of the first batch failed on their baseline. Six passed once the checker's rule was corrected (see `drill-checker.md`). Seed 21 was real: jobs with a third of the site's power finished 4 s before a request, and the stated baseline was 1.8% high. That is what half a second of meter lag would give, if each reading is booked at the time when it arrives.

Seeds 1 to 110, later: 194 events were accepted, 95 of them whole offers, 99 were refused, and none was missed. Seeds 58 and 81 failed the baseline check, since an earlier event had begun before its start.
