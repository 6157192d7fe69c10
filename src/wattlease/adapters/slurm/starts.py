"""Holds Slurm's starts with a reservation on every server, and lets jobs into it one by one.

A reservation stops jobs that are submitted later as well, and ends by itself: if the adapter dies,
the queue is held until the event is over and no longer.
"""

from collections import defaultdict

from wattlease.adapters.slurm.ports import Cluster, Hold, Log, QueueEntry, Slurm, SlurmError
from wattlease.adapters.slurm.rules import Rules
from wattlease.model.site import Site

LINGER_S = 120.0
"""How long a hold outlasts its reason if nobody ends it."""
GRANT_S = 10.0
"""An admitted job that has not started by then loses its turn."""
RETRY_S = 60.0
ADMISSIONS_PER_PASS = 50

# Any other reason, such as a dependency or a user's hold, is not ours to lift.
_WAITS_FOR_NODES = ("None", "Resources", "Priority", "ReqNodeNotAvail", "Nodes required for job")


class Starts:
    def __init__(self, site: Site, rules: Rules, slurm: Slurm, cluster: Cluster, log: Log) -> None:
        self._site = site
        self._rules = rules
        self._slurm = slurm
        self._cluster = cluster
        self._log = log
        self._tried_at: dict[str, float] = {}

    def hold(self, until: float, now: float) -> None:
        if holds := self._slurm.holds():
            for hold in holds:
                if abs(until + LINGER_S - hold.ends_at) > LINGER_S / 2:
                    self._slurm.end_hold(hold, until + LINGER_S - now)
        elif nodes := {node.name for node in self._slurm.nodes()} & self._site.index_of.keys():
            self._slurm.begin_hold(nodes, until + LINGER_S - now)
            self._log("holding_starts", nodes=len(nodes))

    def release(self, holding: bool, now: float) -> None:
        """Admit what the cluster grants. After an event the hold stays until its backlog is in."""
        holds = self._slurm.holds()
        if not holds:
            return
        hold = holds[0]
        self._tried_at = {job: at for job, at in self._tried_at.items() if now - at < RETRY_S}
        pending = sorted(self._slurm.pending(), key=lambda job: -job.priority)
        starting = [job for job in pending if self._is_starting(job, hold, now)]
        granted, refused = self._admit(pending, starting, hold, now)
        if holding:
            return
        if not (starting or granted or refused):
            for each in holds:
                self._slurm.end_hold(each, 0)
            self._log("released_starts")
        elif granted or hold.ends_at > now + 2 * LINGER_S:
            # Only progress renews it, so a job that is never granted holds nobody for long.
            self.hold(now, now)

    def _is_starting(self, job: QueueEntry, hold: Hold, now: float) -> bool:
        if job.reservation != hold.name:
            return False
        if now - self._tried_at.get(job.handle, -GRANT_S) < GRANT_S:
            return True
        self._set(job, None)
        return False

    def _admit(
        self, pending: list[QueueEntry], starting: list[QueueEntry], hold: Hold, now: float
    ) -> tuple[int, bool]:
        """How many were granted, and whether one was refused."""
        free = self._free_servers()
        for job in starting:
            self._take(job, free)
        granted = 0
        for job in pending:
            waits = not job.reservation and job.reason.startswith(_WAITS_FOR_NODES)
            if not waits or job.handle in self._tried_at:
                continue
            workload = self._take(job, free)
            if workload is None:
                continue
            if not self._cluster.reserve_start(workload, job.node_count).granted:
                return granted, True
            self._tried_at[job.handle] = now
            self._set(job, hold)
            granted += 1
            if granted == ADMISSIONS_PER_PASS:
                break
        return granted, False

    def _free_servers(self) -> dict[str, dict[str, str]]:
        """By partition, each free server's type."""
        free: dict[str, dict[str, str]] = defaultdict(dict)
        for node in self._slurm.nodes():
            if node.free and (index := self._site.index_of.get(node.name)) is not None:
                free[node.partition][node.name] = self._site.servers[index].type
        return free

    def _take(self, job: QueueEntry, free: dict[str, dict[str, str]]) -> str | None:
        """If there is room, set it aside and give the hungriest workload that the job could be."""
        room = next((free[p] for p in job.partitions if len(free[p]) >= job.node_count), None)
        if room is None:
            return None
        specs = (self._rules.spec(job, kind, 1) for kind in set(room.values()))
        workloads = [self._site.workload_named[spec.workload] for spec in specs if spec]
        for name in list(room)[: job.node_count]:
            for partition in free.values():
                partition.pop(name, None)
        return max(workloads, key=lambda workload: workload.busy_w).name if workloads else None

    def _set(self, job: QueueEntry, hold: Hold | None) -> None:
        try:
            self._slurm.admit(job, hold)
        except SlurmError as error:  # It may have just started, or been cancelled.
            self._log("admission_not_set", slurm_job=job.handle, why=str(error))
        else:
            self._log("admitted" if hold else "admission_withdrawn", slurm_job=job.handle)
