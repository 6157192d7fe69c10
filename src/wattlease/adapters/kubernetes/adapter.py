"""The Kubernetes adapter, and the active one's pass over both sides."""

from functools import partial

from wattlease.adapters.common.adapter import SeatedAdapter
from wattlease.adapters.common.faults import Faults
from wattlease.adapters.common.lost_time import LostTime
from wattlease.adapters.common.ports import ClusterApi, LogPort, Needed
from wattlease.adapters.common.registry import Registry
from wattlease.adapters.common.seat import AdapterSeat, SeatNote
from wattlease.adapters.kubernetes.deadlines import JobDeadlines, TimedJobs, unlendable_by_nature
from wattlease.adapters.kubernetes.gate import GateKeeper, PodGate, PodSurvey
from wattlease.adapters.kubernetes.questions import StartQuestions
from wattlease.adapters.kubernetes.regrouping import Regrouping
from wattlease.adapters.kubernetes.settings import HOME, KubernetesSettings
from wattlease.adapters.kubernetes.starts import PodStarts
from wattlease.adapters.kubernetes.tenants import NodeTenants, PodFacts, PodReader, Processors
from wattlease.kube.client import LIVE_PODS, KubeApi, Mirror
from wattlease.kube.objects import BatchJob, CronJob, KubeNode, KubeObject, Pod
from wattlease.kube.pods import OUR_KEYS, PREFIX
from wattlease.model.schedulers import part_of
from wattlease.model.site import Site

SEAT = f"/apis/coordination.k8s.io/v1/namespaces/{HOME}/leases/adapter"
SEAT_KEY = f"{OUR_KEYS}active"
LEADER_LOST_S = 3.0
"""With no answer to a report for this long, the leader is asked nothing else: each question would
wait for its timeout, and that would cost the seat."""


class LeaseBoard:
    def __init__(self, api: KubeApi) -> None:
        self._api = api

    def read(self) -> SeatNote | None:
        return SeatNote.find(self._api.get(SEAT, KubeObject).metadata.annotations.get(SEAT_KEY, ""))

    def write(self, note: SeatNote) -> None:
        self._api.patch(SEAT, {"metadata": {"annotations": {SEAT_KEY: str(note)}}})


class KubeMirrors:
    """A standby keeps these too, so that it has nothing to list when it takes over."""

    def __init__(self, api: KubeApi) -> None:
        self.api = api
        self.pods = Mirror(api, "/api/v1/pods", Pod, LIVE_PODS)
        self.jobs = Mirror(api, "/apis/batch/v1/jobs", BatchJob)
        self.cron_jobs = Mirror(api, "/apis/batch/v1/cronjobs", CronJob)
        self.nodes = Mirror(api, "/api/v1/nodes", KubeNode)

    def follow(self) -> None:
        """Raises `SchedulerError` if any cannot be listed now."""
        for mirror in (self.nodes, self.cron_jobs, self.jobs, self.pods):
            mirror.list_again()
            mirror.follow()


class KubernetesAdapter(SeatedAdapter):
    """Call `step` once a poll, and `keeper.tick` every `TICK_S` from another thread."""

    def __init__(
        self,
        name: str,
        site: Site,
        settings: KubernetesSettings,
        mirrors: KubeMirrors,
        cluster: ClusterApi,
        log: LogPort,
    ) -> None:
        site = part_of(site, "kubernetes")

        def activate(faults: Faults, settled_at: float, now: float) -> PodPass:
            lost = LostTime(settled_at, settings.poll_s)
            return PodPass(site, settings, mirrors, cluster, self.keeper, faults, lost, now)

        seat = AdapterSeat(name, LeaseBoard(mirrors.api), settings.poll_s)
        super().__init__("kubernetes", site, seat, activate, cluster, log)
        self.keeper: GateKeeper = GateKeeper(PodGate(mirrors.api), settings, cluster, self._faults)

    def step(self, now: float) -> None:
        super().step(now)
        if self._active is None:
            self.keeper.survey = None


class PodPass:
    def __init__(
        self,
        site: Site,
        settings: KubernetesSettings,
        mirrors: KubeMirrors,
        cluster: ClusterApi,
        keeper: GateKeeper,
        faults: Faults,
        lost: LostTime,
        now: float,
    ) -> None:
        self._site, self._mirrors, self._cluster = site, mirrors, cluster
        self._keeper, self._faults, self._lost, self._since = keeper, faults, lost, now
        self._gate, self._settings = PodGate(mirrors.api), settings
        self._reader = PodReader(site, settings, faults.log)
        self._tenants = NodeTenants(site, settings)
        self._registry = Registry(site, PREFIX, cluster, faults.log)
        self._regrouping = Regrouping(site, cluster, faults.log)
        self._starts = PodStarts(self._gate, cluster, faults.log)
        self._deadlines = JobDeadlines(mirrors.api, lost, faults.log)

    @property
    def heard_at(self) -> float:
        return max(self._keeper.heard[0] if self._keeper.heard else 0.0, self._since)

    @property
    def settled_at(self) -> float:
        return self._lost.settled_at

    def step(self, now: float) -> None:
        with self._faults.trying("check_gate", now):
            self._gate.tell_policies(self._settings, self._gate.check_installed())
        with self._faults.trying("read_kubernetes", now):
            self._follow(now)

    def _follow(self, now: float) -> None:
        mirrors, trying, servers = self._mirrors, self._faults.trying, self._site.index_of
        pods = [facts for facts in self._reader.read(mirrors.pods.current()) if not facts.system]
        nodes = {x.metadata.name: x for x in mirrors.nodes.current()}
        placed = [facts for facts in pods if facts.pod.spec.node_name in servers]
        unplaced = [facts for facts in pods if not facts.pod.spec.node_name]
        busy = tuple({facts.pod.spec.node_name for facts in placed})
        held, waiting = self._survey(unplaced, busy, now)
        heard = self._keeper.heard
        needed = heard[1] if heard and now < heard[0] + LEADER_LOST_S else None
        jobs = mirrors.jobs.current()
        ours = [facts for facts in pods if facts.gated or facts.pod.spec.node_name in servers]
        hurried = self._lend(TimedJobs(jobs, ours, waiting), busy, needed is not None, now)
        if needed is None or hurried is None:
            return
        cron_jobs = mirrors.cron_jobs.current()
        hurried |= unlendable_by_nature(ours, jobs, cron_jobs)
        with trying("register_jobs", now):
            sizes = {name: Processors.of(node.status.allocatable) for name, node in nodes.items()}
            # A pod with no node yet may have had no grant, and so must not thaw its gang.
            thawed = self._deadlines.unlent(placed) | unlendable_by_nature(placed, jobs, cron_jobs)
            self._register(placed, sizes, thawed, needed, now)
        with trying("admit_pods", now):
            started = placed + self._starts.granted(unplaced)
            questions = StartQuestions(self._site, nodes, started, hurried)
            self._starts.hand_on(held, self._keeper.needs_no_gate, now)
            self._starts.admit(waiting, unplaced, questions, bool(needed.spans), now)
        self._survey(unplaced, busy, now)  # So that a held pod's grant does not wait for a pass.

    def _register(
        self,
        placed: list[PodFacts],
        sizes: dict[str, Processors],
        hurried: set[str],
        needed: Needed,
        now: float,
    ) -> None:
        parts = partial(self._tenants.parts, placed, sizes, hurried)
        kept = set(self._site.index_of if needed.spans else ())
        if kept and self._regrouping.is_due(now):
            known = self._registry.parts
            if not needed.holds_for_event(now):  # No stop is measured then.
                ideal = parts(known, (), now)
                kept -= self._regrouping.released(known, ideal, needed.holds(now), now)
        self._registry.update(lambda known: parts(known, kept, now), now)

    def _survey(
        self, unplaced: list[PodFacts], busy: tuple[str, ...], now: float
    ) -> tuple[list[PodFacts], list[PodFacts]]:
        """Tell the gate's keeper how things stand. Gives the held pods, and the waiting ones."""
        held = self._starts.held(unplaced, now)
        waiting = self._starts.waiting(unplaced, held if self._keeper.is_closed else [], now)
        uids = tuple(facts.pod.metadata.uid for facts in held)
        self._keeper.survey = PodSurvey(now, busy, bool(waiting), uids)
        return held, waiting

    def _lend(
        self, timed: TimedJobs, busy: tuple[str, ...], has_leader: bool, now: float
    ) -> set[str] | None:
        """The gangs that can be lent no time. None if that could not be found out."""
        borrowers, status = list(timed.borrowers()), None
        with self._faults.trying("read_status", now):
            if has_leader:
                unknown = self._registry.unregistered(busy)
                status = self._lost.ask(self._cluster, PREFIX, borrowers, unknown, now)
        with self._faults.trying("extend_limits", now):
            if status is None:
                self._lost.guess(now, borrowers)
            heard = self._keeper.heard  # Accepted promises stand, with or without a leader.
            return self._deadlines.lend(timed, now, heard[1].spans if heard else ())
        return None
