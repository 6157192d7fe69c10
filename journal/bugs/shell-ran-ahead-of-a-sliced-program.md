# A shell ran its next command while its sliced program still worked

**How it showed.** In `srun --pty bash`, `simulate; tidy_up` ran `tidy_up` with status 147 while `simulate` went on in the background.
Three of four shells did so in one event of 60 s, on real Slurm. It needs no event, since stops are also measured.

**Cause.** Signals were sent to parents first, and I had taken that to be enough. It orders the sending, and not the stopping. A shell that
SIGSTOP wakes from `wait` scans its children before it looks at its own signals. If the child got a core first, the scan finds it stopped.
Slurm's jobs were also ordered by start time and pid, which is not the tree's order when pids wrap.

**The rule.** A child is only ever stopped while its parent is (`runner/stop_signals.py`). Freezes and slices, of native and Slurm jobs, now share that one routine.

| option | result |
| --- | --- |
| send in order, as before | seven of the eight new tests fail, when the parents have the idle priority on the child's core |
| leave shells awake | not built: an awake parent sees every stop |
| wait until the parent's state is `T` | not enough: that is its first thread's state, and another may be in `wait` |
| wait until every thread of the parent is stopped | chosen. A thread in state `D` counts too, or a `vfork` or a hung mount would keep its children running |
| the freezer | invisible, and already the first choice for native jobs. Slurm's jobs now get it too, where they can |

The twin slicers had a second way to the same loss. If one had found and stopped a new child, the other could continue the parent first.
So a thaw reads each process's children from `/proc`, and continues any stopped stranger before its parent.

**Slurm's own cgroups.** A job cannot be moved to a cgroup of ours, but Slurm's v2 plugin gives each task one, and that can be frozen where it is. I freeze `task_N` and not `user` above it, which Slurm's
suspend freezes, so that neither undoes the other. Cgroup v1's freezer is left alone, since it holds back even SIGKILL. A job falls back to signals if a frozen parent would have a signalled child, or if it runs an `sshd`.
A covered process that is found stopped is still continued, since an earlier period may have signalled it. Real Slurm would not start its v2 plugin on the test machine, whose controllers are all in v1 ("Hybrid mode is not supported").
So the layout is from the plugin's own format strings, and the tests use real cgroups under a stand-in for the step daemon. With signals alone, the shells of the first report went from three of four running ahead to none.

**Cost.** One call waits at most 20 ms for parents, and the next search tries again. The children of a parent that never stops go on running, which the meter shows.
A thaw reads one more small file for each process.

**What signals cannot hide.** A parent that asks for `WCONTINUED` learns that its child was continued, and a debugger sees the signal. A process that its user has
stopped is continued with the rest. Two daemons that signal in opposite directions within some microseconds could still cross, which needs a resume at the very moment of an edge.

**Tests.** `tests/runner/test_unseen_pauses.py`, and the last three of `tests/adapters/slurm/test_processes.py`.
