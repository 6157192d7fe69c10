# Two slicers, each of which makes every edge

A sliced job is stopped and continued every 2.2 s. Whoever stops it must live to continue it, or the job dies of its own
timeout. And whoever goes missing must not leave it running, or a silent server's power rises with no lease.

## Who keeps the pattern

| option | why not |
| --- | --- |
| the agent | it can die or freeze in a gap. The guard takes over only when the lease has run out, up to 4.75 s later |
| the rank's keeper | a Slurm job has none, and a keeper that dies cannot be replaced, since it is the job's parent |
| a worker and a supervisor | needs a heartbeat, a timeout and a handover, and the edge in that timeout is late |
| the kernel's CPU bandwidth limit | built and measured, below |
| two equal processes | chosen |

The first three were only thought through. What a slicer does is a function of the pause marker and the calendar, and both
acts can be repeated without harm. So two can simply both do it. There is nothing to hand over, and one that is killed or
stopped delays no edge. Each looks at the clock again after it acts, in case it was held up and has undone its twin's edge.

Each slicer holds a FIFO open. Opening that to write fails with ENXIO when nobody holds it, so one call both finds the slicer and
wakes it, with no lock that a frozen agent could keep. The agent, the guard and the twin all start a missing one. They are started
with the rank, since starting Python at the pause would come out of a one-second deadline. That costs 2 × 19 MB.

## The freezer against the bandwidth limit

A CPU quota needs no process at all, which made it attractive. It is in commit 1c9a8a6 (`runner/bandwidth.py`, and `bench/slices.py` there).
Three PyTorch DDP ranks on gloo, 17.6 s each, one run, as shares of the same gang's free run. The "waiting" gang sleeps 30 ms in each step,
as a stand-in for a program that waits for its GPU.

| way | busy, duty 25.7%: speed, CPU | busy, 9.5% | waiting, 25.7% | longest step at 9.5% |
| --- | --- | --- | --- | --- |
| freezer | 24.3%, 24.7% | 8.4%, 8.9% | 26.5%, 26.6% | 2.05 s |
| signals | 26.1%, 26.0% | 8.4%, 9.7% | 26.9%, 26.9% | 2.05 s |
| quota for the one core in use, period 1 s | 24.7%, 26.2% | 8.8%, 9.6% | **96.9%, 112%** | 0.94 s |
| the same, period 0.1 s | 25.8%, 27.0% | 8.8%, 10.2% | **95.8%, 115%** | 0.40 s |
| quota for all 4 cores, period 1 s | **91.7%, 99.8%** | **37.8%, 39.8%** | **99.0%, 101%** | 0.63 s |

I expected the quota to ruin a gang, since its periods cannot be lined up across servers. It did not on a busy gang, and its
stalls are shorter. That was on one kernel, and does not show that separate servers would do as well.

It lost on what it gives. A quota is a share of CPU time, so it must be sized to the cores that the job really uses, and a job that uses little
is not slowed at all. Those are the GPU jobs that have the power. It also has no phase, so the site's ripple could not be planned, its period is 1 s at most,
which any queue on a GPU would bridge, and a Slurm job would have to leave Slurm's cgroup.

## A thaw waits for nothing

- Writing `cgroup.freeze` does not wait for the freeze. Signals were the problem: finding the processes reads all of `/proc`, and reading a hung
  process's environment can hang. So an edge signals pidfds that are already open, and a thread searches once a period.
- The marker that tells the agent "the pattern runs" was first renamed straight after the stop. A rename can wait for a busy disk, with the job stopped. It moved to a thread.
- If no slicer will start, the daemon lets the job run and reports that it has not paused. A stall costs work, and the leader can take the power elsewhere.

## Clocks

Following the system clock is wrong when someone sets it: one rank then never runs with the others, and no limit on its own stall helps.
Ignoring steps is wrong when the time daemon corrects a bad clock. The kernel tells the two apart, since setting the time resets its error estimates to 16 s
until a daemon writes new ones. So the calendar follows the system clock while those are small, and otherwise runs on by the boot clock, from an offset in a file that all share.

The first idea was `STA_UNSYNC`. But chrony clears that only with `rtcsync` (`sys_timex.c`), so a well-kept server would never have sliced a gang. `maxerror` alone is no better:
it grows by 0.5 ms a second, and so passes 1 s between two of systemd-timesyncd's polls. The rule uses `esterror` plus the offset still being slewed, with `maxerror` only as a sign that updates have ended.
None of this has run against a live time daemon: the test machine has none.

For a trusted step, such as a leap second, the first design was a state machine with a limit on the stall. Two slicers would each have had their own state.
Running in both the old and the new slices for one period and one slice needs none, and cannot lengthen a stall.

## Found on the way

- `srun` printed "got SIGCONT" into the user's output twice a period, and `mpirun` "Forwarding signal 18 to job". Launchers only pass output on, so slices leave them awake.
- A slicer first ended when its record was gone, which freed the job if the state folder was lost. It now goes on until it is relieved, and its process name tells
  the next daemon that the job was paused, which the job's own state shows only in a gap.
  Its first sign of relief was that any slicer held a FIFO in the folder. Halfway through a deletion that is its own twin, and one test run freed the job so. It now needs both.

## Thirty minutes

The four programs of the tests were held at the deepest pattern for 1,802 s, at the same time and in the same phase, on 4 cores that had other work too: a third with agents, a third with them killed, a third
with them frozen. All ended with the right result. Their CPU shares (4% to 33% of the "free" figure) meant little, because that figure was taken while the others were starting. Run one at a time, they gave 8.5 to 9.6% at a duty of 9.5%.

The longest stall is planned at 1.99 s, and a job with four busy processes a core saw 2.026 s. That includes its own wait for a core, which I did not separate from a late edge.

## Gangs that pause between steps are not sliced

Such a gang gives nothing but its cap before its step ends. Slicing it until it gets there was built and tested in the runner (commit f5bdddb), and removed. It stretches
the step by 1 / duty, so it helps a deadline shorter than one step and hurts those between one step and four, and a lease cannot say which is wanted. Gangs would also leave the
pattern at moments that nobody chose, which unbalances the phases.
