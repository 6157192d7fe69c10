# The throttle on CPUs

The slices of 2.2 s ([slicers](slicers.md)) stalled a web service for 1.6 s, killed a program that exits on EINTR when they were only being measured, and needed the leader to plan
every phase. The agent now asks for one share, up to ten times a second, and the server has to give it with both daemons dead. Commit 427082b1 is the last release with the old slices.

## Which mechanism

An earlier trial with a stand-in throttler gave these speeds at a share of 25%, with four ranks on one kernel:

| | MPI, 0.9 ms steps | LAMMPS | PyTorch DDP |
| --- | --- | --- | --- |
| slices of 100 ms, in phase | 24% | 22% | 23% |
| the same, at random phases | 0.6% | 0.1% | 1.4% |
| a quota for each rank, with a period of 100 ms | 17% | 18% | 18% |

A quota's period has a phase that nobody can set, so on separate kernels it may be as bad as random phases. Gangs therefore get slices, and lone jobs one quota for all their processes.
In that trial periods of 20 ms cost up to a fifth of the speed by slices, and three quarters of LAMMPS's by quota. The service below meets its aim at 100 ms, so I tried nothing shorter.

The slicers set the quota too, and not the agent. New pods, new steps and a kubelet's rewrites must be followed with the agent dead, and so must a job that grows.

## Results

`python bench/throttle.py`, on an idle virtual machine with 32 AMD EPYC cores, Linux 6.18 and the CPU controller in cgroup v1. The share is a quarter, each job has two ranks, and the agent and the guard are dead.
The first figure is from a hold of 600 s, and those in brackets from two of 20 s. The free speed moved by up to 9% between the runs before and after a hold.

| | speed, % | CPU, % | a server's two slicers, % of a core |
| --- | --- | --- | --- |
| LAMMPS, quota | 21.6 (23.6, 22.6) | 25.0 | 0.7 |
| LAMMPS, signals | 22.5 (21.4, 20.5) | 24.4 | 11.5 |
| DDP on one server, quota | 29.6 (30.0, 29.1) | 29.7 | 0.7 |
| DDP gang, freezer | 23.6 (23.2, 22.6) | 23.6 | 2.8 |
| DDP gang, signals | 23.7 (26.3, 23.0) | 24.4 | 10.4 |

A service with 30 requests a second of 2 ms each had a p99 of 6 ms under the quota, as when free, and 80 ms under slices. Its slowest request took 66 and 108 ms.

Every long run ended bit for bit as an undisturbed one. The two short runs of DDP under a quota were reported as wrong. The fault was the benchmark's: both ranks share one log there, their last lines ran together
as `step 220step 220`, and the reference was run to step 210. I reproduced that in three of six runs. The program now writes each line in one call.

`set_share` takes about 1 ms, and the first quota is set 54 to 56 ms later (six tries, on a busy machine).

## A share of what

The first idea was a share of the cores that the job may use. That does nothing to two ranks on 32 cores, or to ten pods with no limits. So the cores are counted, over 50 ms before the first quota.
A job that was reading a file just then would be left a quarter of one core for the whole event, so the count must be able to rise. One run each, on a busy machine:

| how the count rises | DDP's CPU at a share of 25% | a job that goes from 1 to 12 busy processes |
| --- | --- | --- |
| to the time that it ran plus the time that it was held back, from `cpu.stat` | **37.9%**: gloo's threads wait on a third core | not tried |
| to the rate at which it uses up one quota, by looking each millisecond | 30.0% | 8 cores at a share of 25%, and **stuck at 4** at 10%, where a quota lasts less than two ticks |
| to the first, but only if the second shows growth by 30% (chosen) | 30.3% | 11 to 13 cores, after 2 to 5 s |

DDP's remaining 30% is its own waiting: it keeps 1.7 cores busy, and gets a quarter of 2. I thought of lifting the quota for 50 ms to count again, and did not build it: that is a rise with no lease.
A service with many threads and a backlog does keep them all busy when it may run, so its count rises to their number. It then keeps more than its share of what it drew before, as it would under slices.

The count was at first a whole number, which [left a job of 1.25 cores short](bugs/quota-under-the-least-share.md). It is now a fraction where rounding would lower it.

## Each write refills the quota

The kernel gives a cgroup a whole new quota whenever one is written. With four busy processes at a share of 25%, in two runs:

| | CPU |
| --- | --- |
| no writes | 25.6, 25.3% |
| ten writes a second | **45.4, 42.4%** |
| the same, each just after the kernel's own refill, as `nr_periods` shows it (chosen) | 27.6, 27.3% |

So a changed share takes effect up to 0.1 s late, and a quota that is already right is never written again.

## Putting their quotas back

Two slicers and a kubelet all write one file, and a slicer must not take its twin's quota for the owner's. A lock could be kept by a hung slicer. So our quotas end in 37 µs, and any other value is the owner's:
it is noted before ours is written. Notes last as long as their cgroups, since a twin may be about to write.

In v1 no child may have a higher quota than its parent. A quota on the pod would be refused, or would keep a restarted container from getting its limit, so there each container gets one.

## cgroup v2

A cgroup that has processes can hand the CPU controller down only by becoming the root of a threaded tree, in which no rank's cgroup could hold a process. If the agent moved itself to a child, systemd could not put
its successor in the unit's cgroup. Both follow from the kernel's documentation, and I tried neither. `DelegateSubgroup` solves it, from systemd 254. Before that, wattlease's own lone jobs get slices.

I ran the 15 tests of real quotas on Linux 6.1 with only v2, under QEMU's software emulation on a loaded host, with the unit's layout made by hand. Twelve passed. Two timed out while Python started at a share of a tenth.
In the third, ten writes a second gave 0.41 cores where 0.32 are allowed. I take that for writes that came late under emulation, and have not shown it. No real systemd has run the unit.

## No stop without an event

The leader tries each type's throttle on lone jobs, and that would slice one that can have no quota. So such a rank reports `STOPS`, and is passed over. A site with no quotas at all would then never count its throttle,
so `probe_by_slices` allows it. It is off because a stop kills a program that exits on EINTR. A type that runs only gangs, or only shared servers, is still never tried.

## Slices at 10 Hz

- The search of the process table ran once a period. It now rests 20 times as long as it takes, and is still most of the cost of signals.
- The thread that makes edges is `SCHED_FIFO`, since a slice can be 10 ms. I did not measure that by itself.
- The doubled slices after a step of the clock are gone. A step now lengthens one stall to 0.2 s at most.
- A frozen job may be throttled too, so slicers treat a freeze as a gap that does not end.
- A job's patience, as for a save, was counted in sleeps. A quota does not lengthen a sleep, so each now counts for the share that is in force.

Not measured: watts, two clocks, more than two ranks, signals to many processes, and quotas under a real Slurm or a real kubelet. The real kubelets' test has a gang on both nodes, and so uses slices.
