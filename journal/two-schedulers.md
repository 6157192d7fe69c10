# Two schedulers on one site

## The problem

`check` refused a site file with both `[slurm]` and `[kubernetes]`. Lifting the refusal would not have been enough, since the leader kept one report:

- Each adapter's report replaced the other's list of busy servers, five times a second.
- One live adapter hid the other's death, so offers would have counted on holds that nobody made.
- Slurm's report says nothing of a gate, and so read as "the gate is closed". An event could have been accepted while pods still started unasked.

## The design

The leader keeps one heartbeat for each scheduler, and one pair of arrays by server. A report writes only its own scheduler's rows. Reports and questions name their sender.
An adapter is handed the site with the other's servers taken out. It already left alone every node that is not in its site, so none of its rules changed.

| how servers are divided | why, or why not |
| --- | --- |
| each adapter claims the nodes that its scheduler lists | It needs no setting. But a kubelet often runs on Slurm's nodes too, for monitoring, and a new leader would not know whose a server is until both had reported |
| a column in `[[servers]]` | It could change with `site apply`. It adds a field to each of 150,000 packed rows, for a thing that most sites do not have |
| `servers` in either table (chosen) | One line. Controllers read it only as they start, so a range may name servers that do not exist yet, and the table without it has the rest |

A granted start is counted at its worst on its own scheduler's servers only. Otherwise a full Slurm would be refused for the free nodes of Kubernetes, which it can never get.

Left as it was: while either adapter is silent, offers count every server of the site as crowded, and not only that scheduler's. That is safe, and lasts only until a standby takes over.

## Quotas under real daemons

Until now the CPU quota had run only under stand-ins for Slurm and the kubelet. One event on twelve slurmd and two kubelets, with `probe_by_slices` off, gave these shares of one core. The machine's load was about 45 on 32 cores.

| job | quota | in the event | in the failover | after the lapse |
| --- | --- | --- | --- | --- |
| Slurm's | 0.250 | 0.236 | 0.238 | 0.242 |
| a pod | 0.250 | 0.226 | 0.244 | 0.251 |
| Slurm's, floor 0.6 | 0.630 | 0.394 | 0.612 | 0.593 |
| a pod, floor 0.6 | 0.81 to 0.83 | 0.499 | 0.710 | 0.747 |

The product needed no change. With no quota at all the four got 0.48 to 0.80 on that machine, so the test takes its upper bounds from CPU time, and its lower bounds from the quotas that the kernel had.

Two tries at the test bed failed first. Slurm 22.05 never uses v1's `cpu` controller by itself: its jobs are in it only because most hosts mount it together with `cpuacct`. This machine mounts them apart.
Given `cpu` in the place of `memory`, Slurm could not write `memory.use_hierarchy` and made no cgroup for the job. The agents then fell back to slices, as they should, and the jobs ran at 0.11 to 0.17.
Given it in the place of `freezer`, Slurm makes the same tree as under a joint mount.
