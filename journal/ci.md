# CI: one pool of cores

## The problem

CI took over half an hour, in four stages that ran in turn on at most 16 cores, and it stopped at the first stage that failed. Three times a
single real-time test held back a whole release. Two of those three had found real bugs, so retries were ruled out. No test owned its cores:
a cluster of 200 processes with a 0.3 s election timeout ran beside simulations and Chromium. `make test` took 24 minutes on two shared cores.

## What the tests cost

Measured on a 32-core EPYC that other work kept busy. Real-time batches had two cores each, with work at idle priority beside them.

| tests | time in tests | CPU used | cores reserved |
| --- | --- | --- | --- |
| full, virtual time (828) | 110 min | the same | 1 |
| quick, virtual time (1,933) | 36 min | the same | 1 |
| quick, real time (2,518) | 11 min | 0.45 of a core | 2 |
| full, real time with no cluster (153) | 18 min | 0.57 of a core | 2 |
| clusters, Slurm and the live page (152) | 83 min | 0.7 of a core | 2 |

The quick tests run twice, on the newest and the lowest versions. With about 12 core-minutes for starting pytest and a minute of installs, that
adds up to about 16.4 minutes on 32 cores, with the tests that 0.5.0 added meanwhile. Without the slow simulations on the lowest versions it is 15.3.
Those are sums, and not timed runs.

## Options

| option | numbers | |
| --- | --- | --- |
| One xdist run with 32 workers | not run | It has no affinity and one network, and cannot start the longest first. |
| A fixed set of cores for each lane | not built | The split must be tuned whenever tests are added, and a lane that ends leaves its cores idle. |
| **Batches of 45 s from one pool, longest first** | about 2 s to start each | Chosen. A lane is only a number of cores, so there is no split to tune. |
| Three cores for a cluster | 83 core-minutes more, or 2.6 minutes | The first choice. Clusters turned out to use 0.7 of a core, and pass on two. |
| One core for quick tests in real time | would save about 22 core-minutes | Not tried. Some compare shares of CPU between processes. |
| Simulations at idle priority on the real-time lane's cores | would save about 60 core-minutes | Not built at first: see [below](#lending-idle-time-to-simulations). |
| **No slow simulations on the lowest versions** | saves 34 core-minutes | Chosen. 1,760 cheaper ones still run there, as does every quick test in real time. |

A wide batch at the head of the queue blocks the narrow ones behind it. Otherwise cores come free one at a time, and simulations take them all.

Each environment is a folder of its own. An install into one that is in use removes the package for a moment, under a running test.

**Lanes follow from what a test imports.** A marker on every test would be forgotten, and folders alone were a wrong guess: `tests/control` has three
tests of real clusters, and most of `tests/audit` starts one. A full test that fits no rule gets the cluster's lane, which costs only time.

**`make test` is chosen by cost.** Of 4,380 quick tests and 2,991 s, those under 1 s took 393 s, under 1.5 s 674 s, under 2 s 896 s and under 3 s 1,274 s.
Two cores have 1,200 s in ten minutes, less the install. The line is at 1.5 s, which leaves room for a slower machine and for new tests.

**The longest tests stay whole.** The simulated month takes 513 s, and its point is that state lasts for a month. The searches for planted bugs took 12 to 140 s,
and any change to the product draws them afresh. A test with a timeout of its own therefore starts first, whatever it took last time.

## What the isolation found

A DDP rank ended with SIGABRT after its last step, in a test of slices. The stall detector had seen nothing. The cause appears to be in the test's program: the DDP
wrapper keeps the process group alive, so gloo's threads outlive `destroy_process_group()` and can ask for the interpreter as it shuts down.
With no wattlease process, and gloo's workers at idle priority on one core:

| the program | threads left | result |
| --- | --- | --- |
| keeps the wrapper | 4 or 5 | 1 of 25 runs aborted; none of 30 at normal priority |
| drops it after the call, as the DDP example did by returning | | two trials both ran into their time limits |
| **drops it before the call** | 1 | none of 25 failed |

The live page's tests waited for the word "silent" to be absent before they killed another controller, and for the text "No fresh data for 8", which lasts
a second. They now ask the cluster whether every controller follows, and accept 8 s or more. The test that wants no unsampled second through a failover
is unchanged, since that is a promise of the product.

## Whole runs

| commit | minutes | failures |
| --- | --- | --- |
| the first, with the six rules just in | 15.8, without the lowest versions, whose install failed | 9: that install and its collection, four from one draw in an older format, a class's name, and two tests that the rules had outdated |
| `2be1b6a` | 17.1 | 3, below |

The sums above were low, since the rules added tests and made every warm-up longer: 520 core-minutes, of which clusters take 191 and virtual time 203.

- The drill of 12,000 servers kept both of its cores busy, and its warm-up ran out of time. It had passed once with seconds to spare. It now asks for five cores, and its limit is unchanged.
- A test of drivers failed when its own process paused for 0.25 s, since a driver that is slow to open is left alone for a while. An injected pause showed the same error. It now has a steady clock.
- A test killed both slicers, waited until no process had their environment, and looked once. A dying process loses its environment before it closes its files, so the look could still find a slicer.
  It failed in 9 of 23 batches when repeated, and in none of 48 once it waited for the files. The daemons look again and again, so the product was right.

## Lending idle time to simulations

Real-time batches own about 300 core-minutes and use 100. Simulations now run in the rest. The fear was for the real-time tests, so a thread that
sleeps 2 ms and works 1 ms was timed beside a spinning process on its core, 1,500 times:

| the spinner, in a session of its own | lateness at p99, ms | worst |
| --- | --- | --- |
| at normal priority | 3.72 | 3.91 |
| `SCHED_IDLE` | 3.69 | 4.04 |
| **`SCHED_IDLE`, and its session's autogroup at niceness 19** | **0.16** | 0.31 |

Pinning each simulation to one lent core was not built: behind a busy cluster it could run into its own time limit. They float over all cores, and only as many
start as the expected load leaves room for. The run is now bound by CPU time, about 420 core-minutes.

| commit | minutes | failures |
| --- | --- | --- |
| the first with the new leader and fleets | 13.9, without the lowest versions | 92. Sixty were one table of odd requests that lacked the fleet's fields. Two installs raced to make the same folder, which is mended. |
| `69c3a08` | 16.2, beside other work | 11. Five were one test's set-up; [three are described apart](old-and-new-leader.md). |

## Two tasks with the same process ids

Two LAMMPS tests once crashed within 70 ms of each other, both in their reference runs, which use no part of wattlease. Each task has process ids of its own, but all shared `/dev/shm` and `/tmp`,
where Open MPI names its files by process id. Started in pairs on purpose, six runs of six failed. With places of their own, none did. Each task now has its own `/dev/shm`, and each test its own folder for Open MPI.
