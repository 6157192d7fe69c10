# A job gets what a login gets

**Problem.** Results under `~` were deleted, since `HOME` was the working folder. A program with 3 MB on a thread's stack crashed, since with no stack limit glibc gives a thread 2 MB. So the rest was compared with a login too.

| | a login | a job had | now |
| --- | --- | --- | --- |
| `HOME` | the account's | the working folder | the account's, even if it is not mounted: a write then fails, where a stand-in would lose it silently |
| `LOGNAME`, `SHELL`, `PWD`, `/etc/environment` | set | missing | set |
| stack | 8 MB, and may be raised | unlimited | as a login. A large finite limit would have suited both threads and Fortran, but would be a third behaviour to learn |
| hard limit on open files | 524,288 or more | 131,072 | 1,048,576 |
| limits on System V IPC and message queues | the server's | the kernel's defaults, from its new namespace | copied in |
| its owner's files in `/dev/shm`, and links there | seen | hidden | seen |
| session keyring | its own | one for all jobs of the unit, by systemd's manual | the account's own. This was not run under systemd |
| set-user-id programs, profiles, `limits.conf`, the site's umask | yes | no | no. The first is what keeps a job from the agent's keys. The others need a PAM session, which would move the job out of its cgroup |

## Work that is started by ssh

It was looked for only when the job stopped. The agent now looks twice a second, and moves it into the rank's cgroup, or counts it among the processes that it signals. The keeper could not do that, since it ends with the rank's command, and a rank that only lends its server to `mpirun` may end at once.
Sessions from the server itself count too: on Debian, `ssh $(hostname)` comes from 127.0.0.1.

Work on a server that is not the job's is still not found. Nothing of ours runs in that session, and the agent there cannot tell it from its owner's own.

## Jobs that share an account

[An account for each job had failed](job-fixes-that-failed.md#an-account-for-each-job), since it breaks every chain of jobs. But nobody had asked for the sharing: it was a default. The leader now refuses a job with no account, unless the site file names one for such jobs or the site is a trial on one machine.
A refusal by the agent would have needed no change to the leader, but it comes 75 s later, and would fail running jobs at their next move.
