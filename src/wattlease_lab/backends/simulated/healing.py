"""What must be true again some time after the last fault."""

from collections import Counter
from collections.abc import Iterator

from wattlease.model.swing_views import SMOOTHED
from wattlease.model.tree import RATING_OF
from wattlease.model.views import JobView
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster

LEAST_PACE, SLOWEST_PACE = 0.2, 0.05
"""Of the ramp limit: what a return usually gets at least, and what it always gets."""


def copies(cluster: SimCluster, clients: Clients) -> list[int]:
    """For each unfinished job's newest acknowledged checkpoint: its least-copied shard's copies."""
    # The one that a job heard of is deleted once a newer one is in the log, heard of or not.
    logged = _logged_checkpoints(cluster)
    return [
        len(cluster.storage.holders(job, max(heard, logged[job]), ranks))
        for job, (heard, ranks) in cluster.plant.unfinished().items()
        if job not in clients.cancelled
    ]


def _logged_checkpoints(cluster: SimCluster) -> Counter[int]:
    """By job: the number of the newest that any controller has seen committed."""
    newest = Counter[int]()
    for jobs in (state.jobs for state in cluster.job_states()):
        newest |= Counter({n: job.checkpoint.number for n, job in jobs.items() if job.checkpoint})
    return newest


def ailments(cluster: SimCluster, clients: Clients, jobs: list[JobView]) -> Iterator[str]:
    """Nothing, once there is a leader, every server is leased and every job runs on two copies."""
    status = clients.status
    if cluster.leader() is None or status is None:
        yield "there is no leader"
        return
    members = {each.name for each in status.controllers}
    yield from (
        f"{each.name} has not caught up"
        for each in cluster.controllers
        if each.health.role == "recovering" and each.name in members
    )
    if not status.steady or status.target_mw is not None:
        yield f"the site is not steady: {status.doing}"
    for server in cluster.servers:
        if not server.up:
            yield f"{server.name} is off"
        elif not server.oracle.leased:
            yield f"{server.name} has no lease"
    yield from _job_ailments(cluster, jobs)
    if short := sum(count < 2 for count in copies(cluster, clients)):
        yield f"{short} checkpoints have fewer than two copies"


def pace_share(cluster: SimCluster) -> float:
    """The share of its usual least pace that a return has, where swings nearly fill the ramp."""
    if (room_w := cluster.ramp_room_w()) is None:
        return 1.0
    share = room_w / (cluster.site.ramp_mw_per_s * 1e6)
    return min(max(share, SLOWEST_PACE) / LEAST_PACE, 1.0)


def _ran_out_of_time(job: JobView) -> bool:
    return job.state == "failed" and bool(job.spec.time_limit_s) and "time limit" in job.why


def _job_ailments(cluster: SimCluster, jobs: list[JobView]) -> Iterator[str]:
    site = cluster.site
    ranks = {server.name: server.agent.hardware.scan() for server in cluster.servers}
    busy = cluster.plant.unregistered()
    free = Counter(
        (each.type, each.hall)
        for index, each in enumerate(site.servers)
        if ranks[each.name] is None and index not in busy
    )
    for job in jobs:
        if job.state == "running" and RATING_OF in job.why:  # That may hold it back for ever.
            ranks |= dict.fromkeys(job.servers)
        elif job.state in ("queued", "parked"):
            kind = site.workload_named[job.spec.workload].server_type
            if max(free[kind, hall] for hall in site.halls) >= job.spec.servers:
                yield f"{job.id} is {job.state} though it would fit: {job.why}"
        elif job.state not in ("running", "done", "cancelled") and not _ran_out_of_time(job):
            yield f"{job.id} is {job.state}: {job.why}"
        elif job.state == "running":
            own = [ranks.pop(name, None) for name in job.servers]
            if not all(
                rank
                and rank.token == job.token
                and not (rank.paused or rank.held or rank.exit_code is not None)
                for rank in own
            ):
                yield f"{job.id} is said to run, and does not: {job.why}"
            elif job.action == "capped" and job.why != SMOOTHED:
                yield f"{job.id} is still capped: {job.why}"
    yield from (f"{name} runs a rank of no running job" for name, rank in ranks.items() if rank)
