# Work that a job hands to a daemon

**Problem.** `docker run` only asks a daemon to start a container, which is then the daemon's child. A pause stopped the client, and the job was reported as paused
while its work ran on. A cancel killed the client alone, so a job that was moved or restarted could run twice. `tests/runner/test_engines.py` showed that such a request
still reached a stand-in daemon. No promise was at risk, since the job's stop is measured and gives nothing.

| option | |
| --- | --- |
| follow the work: find the container's cgroup, and freeze and kill that | It needs each daemon's own protocol, to learn which container is whose. A daemon also restarts containers by itself, so no stop could be proved |
| refuse the command at submission | It is early and clear, but most such jobs are scripts |
| have the keeper look for connections to a daemon | `docker run -d` has gone within a second, and its work has begun by then |
| hide the sockets under `/dev/null` | Nothing starts, but the client says that the daemon is not running, which sends its user the wrong way |
| **refuse the command, and cover each socket with one that says why** | Nothing starts, and the reason is the job's cause |

A request does not fail the job by itself, since some tools only probe for Docker and go on without it. The cover was tried against a stand-in, and not against Docker itself.

Left open: `ssh`, `at`, an address that a script sets itself, and a socket that is made again while the rank runs. To close those, a job would need a network of its own.
