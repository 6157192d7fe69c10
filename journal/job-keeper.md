# A keeper process stands between the agent and its job

A job has to outlive its agent. But only a parent learns an exit code, and a job whose output goes
to the agent's pipe gets SIGPIPE when the agent dies. Output sent straight to a file has no bound.

| option | why not |
| --- | --- |
| a transient systemd unit for each rank | needs systemd and root; local clusters and tests have neither |
| a shell wrapper that writes `$?` | no bound on the log, and orphans go to init, where nothing finds them without a cgroup |
| a keeper: a Python process, the subreaper of the job | chosen. It costs about 18 MB for as long as the job runs |

The keeper ends only after the job's last process, so "is anything left?" is one read of `/proc` or of
`cgroup.events`. It is named by boot id, pid and start time. It waits for a byte from the agent, sent
after the record is on disk, so an agent that dies mid-launch leaves no job that nobody knows of.

The first plan without cgroups was to signal a process group. Launchers and daemons leave their
group, so the signals go to each of the keeper's descendants. The test kernel has no
`/proc/PID/task/TID/children`, so that takes a walk of all of `/proc`: a pause took 26 ms with 480
processes on the machine and 90 ms with 1,250, against about 1 ms for the freezer with either.

## No lock between the agent and the guard

The guard exists for the case in which the agent is frozen, and a frozen agent would keep a lock for
ever. The wanted state is one marker file. Each daemon acts on it and then reads it again, until the two agree.

## Found on the way

- A pause straight after a launch was lost without cgroups: there was no process to signal yet. The
  job's first process now looks at the marker before it runs the command.
- Markers were made by creating a file, which a job can prevent by filling the disk. They are now set
  by renaming, and a test fills a tmpfs to its last inode.
- The exit mode sends its signal only once the program expects it, judged by `SigCgt` and `SigBlk`.
  A test's shell script died all the same. The likely cause is that dash blocks every signal while it
  forks; ignoring a mask that also blocks SIGSEGV cured it.

## Root and the job's files

Copying a checkpoint out with `O_NOFOLLOW` would double the writes. Instead the agent renames the
folder into a private one and takes over each directory before it lists it, after which the job cannot
swap an entry. Anything but the job's own plain files refuses the checkpoint. The exit mode has to copy,
since the program resumes from the same files, so it does that as the job's user.
