# Finding a rank without trusting the disk

An agent that restarted on an empty state folder said that its server was empty, and the leader started the same token beside the running one. Without
cgroups, a killed keeper did the same to a job that had cleared its environment.

| how to know a rank's processes | why not |
| --- | --- |
| the record on the disk | it is what was lost |
| the cgroup's name | there may be no cgroups, and a restarted agent may be in another |
| `WATTLEASE_FOLDER` in the environment | `env -i` drops it, and a program that rewrites its title overwrites it |
| session, working folder, or the log's pipe | a daemon leaves all three |
| any process of the job's account | operators' shells and Slurm's jobs may share it, and an agent that is not root has only its own |
| a namespace | needs root |
| **the hard limit on file locks** | chosen |

Linux has not enforced `RLIMIT_LOCKS` since 2.4. It is inherited through `fork`, `exec` and `setsid`, anyone can read it in `/proc`, and a process
cannot raise it. Its 63 bits hold the token and a checksum of the state folder's path. The agent sets it on the keeper before it lets the keeper start.
It is read when a daemon starts and when a record vanishes, never in the steady state. Ranks that 0.2 launched have no mark, and are found as before.

## Adopt or kill

To kill what has no record is simpler, but throws away all work since the last checkpoint, and all of it for a job that has none. The keeper
carries the record in its environment, so the folder is made again. A program that uses the API goes on and can still checkpoint.
An unmodified program writes into a folder that is gone. It would exit 0 with no file written, which reads as "finished", so it is failed
instead. The first version looked for a deleted folder, and missed one that was only moved aside. It also looked only before a save: the soak
showed a held program resumed in place from step 0, three times in a quarter of an hour. Its stores were by mistake so slow that each hold lasted half a
minute, which is why the faults kept landing there. A rank with neither record nor keeper is killed.

## A rank that has ended

Marks say nothing of a rank that has come and gone. The first fix was in the leader: start a token only under the agent's session that it was placed
with. That undid an older fix, and its test said so: an agent that restarts while its gang is being launched stopped an unpausable job. Now the last
launch is noted beside the watchdog in `/run`, which lasts exactly one boot.

## What was still lost with the disk

Both were mended later: see `bugs/lost-folder-runs-finished-job-again.md`.

- The exit code of a rank that has just ended. The job runs again from its last checkpoint.
- The order to hold. If the folder goes between a move's checkpoint and its stop, the steps made until the stop are done again. To hold until an
  explicit release was considered. But on a full disk the only release that can be given is to delete the orders, and a hold that cannot be lifted is worse.
