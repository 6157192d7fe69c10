"""Asks the cluster whether a job may start, for the worst that its start could mean."""

import math
from collections.abc import Collection
from typing import NamedTuple

from wattlease.adapters.common.grants import REFUSALS_PER_PASS, asked_floor, is_granted
from wattlease.adapters.common.ports import ClusterApi, HoldSpan, LogPort
from wattlease.adapters.slurm.full_speed import FullSpeed, could_meet
from wattlease.adapters.slurm.limits import why_unlendable
from wattlease.adapters.slurm.ports import QueueEntry, nodes_of
from wattlease.adapters.slurm.rules import JobRules, ways_to_start
from wattlease.adapters.slurm.view import SlurmView
from wattlease.model.api import GRANT_LIFE_S, ExternalPause, ReserveStart
from wattlease.model.site import Site

ASK_AGAIN_S = 5.0


class Question(NamedTuple):
    workload: str
    servers: int
    pause: ExternalPause
    for_s: float
    shares: bool
    full_speed: bool
    names: tuple[str, ...] = ()
    running: bool = False
    least_speed: float | None = None

    def exceeds(self, other: "Question") -> bool:
        alike = self._replace(servers=other.servers, for_s=other.for_s) == other
        return alike and self.servers >= other.servers and self.for_s >= other.for_s


class StartGrants:
    def __init__(
        self, site: Site, rules: JobRules, full_speed: FullSpeed, cluster: ClusterApi, log: LogPort
    ) -> None:
        self.full_speed = full_speed
        self._site = site
        self._rules = rules
        self._cluster = cluster
        self._log = log
        self._refused_at: dict[Question, float] = {}
        self._granted_at: dict[str, float] = {}
        """By handle, until the job must have been seen to start."""
        self._starting: dict[str, QueueEntry] = {}
        """The same jobs."""
        self._at_full_speed: set[str] = set()
        """The handles of those whose grants do not count on slowing them."""
        self._registering = False
        self.unjoinable: set[str] = set()
        """A job that started on one of these could be registered only by thawing another."""

    def begin_pass(self, holding: bool, registering: bool, now: float) -> None:
        """Unless the cluster is `registering` our jobs, it can only cap those that start.

        Room under the ramp comes back within seconds, and room under a booking slowly.
        """
        self._registering = registering
        self._granted_at = {
            x: at for x, at in self._granted_at.items() if now - at < 2 * GRANT_LIFE_S
        }
        self._starting = {x: job for x, job in self._starting.items() if x in self._granted_at}
        self._at_full_speed &= self._granted_at.keys()
        recent = {each: at for each, at in self._refused_at.items() if 0 <= now - at < ASK_AGAIN_S}
        self._refused_at = {} if holding else recent

    def question(
        self, job: QueueEntry, nodes: Collection[str], servers: int, shares: bool, view: SlurmView
    ) -> Question | None:
        """For the hungriest type among `nodes`. None if none is a server with a workload."""
        site = self._site
        kinds = self._types_of(nodes)
        options = ways_to_start(job)
        specs = list(
            filter(None, (self._rules.spec(x, kind, 1) for x in options for kind in kinds))
        )
        if not specs:
            return None
        spec = max(specs, key=lambda spec: site.workload_named[spec.workload].busy_w)
        full_speed = bool(why_unlendable(job, view))
        pausable = job.exclusive and self._registering and not full_speed
        pause = self._rules.surest_pause(job) if pausable else "never"
        for_s = view.policy.longest_run_s(job)
        question = Question(spec.workload, servers, pause, for_s, shares, full_speed)
        if full_speed or not (least_speed := self._rules.surest_speed(job)):
            return question
        # A shared server is registered with the hungriest of its tenants' workloads.
        own = {each.workload for each in specs}
        may_have = [
            x for x in site.workloads if x.server_type in kinds and (shares or x.name in own)
        ]
        return question._replace(**asked_floor(site, may_have, pause, least_speed)._asdict())

    def of_other_types(self, nodes: Collection[str]) -> set[str]:
        """The servers that a question about these nodes does not cover."""
        kinds = self._types_of(nodes)
        return {server.name for server in self._site.servers if server.type not in kinds}

    def _types_of(self, nodes: Collection[str]) -> set[str]:
        site = self._site
        return {site.servers[site.index_of[name]].type for name in nodes if name in site.index_of}

    def question_on(
        self, job: QueueEntry, nodes: Collection[str], shares: bool, view: SlurmView
    ) -> Question | None:
        """For a job that will have just these nodes."""
        servers = sum(node in self._site.index_of for node in nodes)
        question = self.question(job, nodes, servers, shares, view)
        question = self._named(question, nodes) if shares else question
        return self._with_spread(question, job, nodes, view)

    def _with_spread(
        self, question: Question | None, job: QueueEntry, nodes: Collection[str], view: SlurmView
    ) -> Question | None:
        if question is None or not (spread := self.full_speed.spread_to(job, nodes, view)):
            return question
        return self._named(self._at_worst(spread, question.for_s, True, True), spread)

    def _named(
        self, question: Question | None, nodes: Collection[str], running: bool = False
    ) -> Question | None:
        if question is None:
            return None
        names = sorted(node for node in nodes if node in self._site.index_of)
        return question._replace(names=tuple(names), running=running)

    def must_see_others_start(self, job: QueueEntry, view: SlurmView) -> bool:
        """What its start would cost depends on where Slurm puts a job that was granted before."""
        unseen = (
            other
            for handle, other in self._starting.items()
            if handle not in view.handles and view.now - self._granted_at[handle] <= GRANT_LIFE_S
        )
        return could_meet(job, unseen, view)

    def is_worth_asking(self, question: Question, now: float) -> bool:
        refusals = sum(at == now for at in self._refused_at.values())
        return refusals < REFUSALS_PER_PASS and not any(map(question.exceeds, self._refused_at))

    def granted(self, job: QueueEntry, question: Question, now: float) -> bool:
        if granted := self.is_worth_asking(question, now) and self._ask(question, now):
            self._rules.granted(job, question.pause)
            self._note_grant(job, question, now)
        return granted

    def _note_grant(self, job: QueueEntry, question: Question, now: float) -> None:
        self._granted_at[job.handle], self._starting[job.handle] = now, job
        (self._at_full_speed.add if question.full_speed else self._at_full_speed.discard)(
            job.handle
        )

    def was_granted(self, job: QueueEntry, at_full_speed: bool = False) -> bool:
        if at_full_speed and job.handle not in self._at_full_speed:
            return False
        return (
            0 <= job.started_at + 1 - self._granted_at.get(job.handle, math.inf) <= GRANT_LIFE_S + 2
        )

    def may_start(self, job: QueueEntry, view: SlurmView, at_full_speed: bool = False) -> bool:
        """For one that Slurm has given nodes, though it had no grant."""
        joined = [x for x in view.jobs if x.id != job.id and not set(x.nodes).isdisjoint(job.nodes)]
        if (shares := bool(joined)) and not self.unjoinable.isdisjoint(job.nodes):
            return False
        question = self.question_on(job, job.nodes, shares, view)
        if question and at_full_speed:
            nodes = nodes_of([job, *joined])
            question = self._named(self._at_worst(nodes, question.for_s, shares, True), nodes)
        return question is None or self.granted(job, question, view.now)

    def granted_nodes(self, job: QueueEntry, nodes: Collection[str], view: SlurmView) -> bool:
        """Whether these nodes may be opened to this job, and to any other that Slurm puts there."""
        shares = not view.free_at.keys().isdisjoint(nodes)
        question = self._with_spread(
            self._at_worst(nodes, math.inf, shares, True), job, nodes, view
        )
        if question is None:
            return True
        if granted := self.is_worth_asking(question, view.now) and self._ask(question, view.now):
            self._note_grant(job, question, view.now)
        return granted

    def may_run_on(self, job: QueueEntry, for_s: float, view: SlurmView) -> bool:
        """Whether a job that is running may do so for this long from now."""
        as_new = self._at_worst(job.nodes, for_s, True, bool(why_unlendable(job, view)))
        question = self._named(as_new, job.nodes, running=True)
        return question is None or self._ask(question, view.now)

    def may_be_spared(self, job: QueueEntry, view: SlurmView, spans: list[HoldSpan]) -> bool:
        """Whether a running job, and all that share its nodes, may from now on never be slowed."""
        own = nodes_of(x for x in view.jobs if x.whole == job.whole)
        joined = [x for x in view.jobs if not own.isdisjoint(x.nodes)]
        ends_at = max(x.ends_at for x in joined) + view.policy.overrun_s
        if not any(view.now < span.until and span.since < ends_at for span in spans):
            return True
        as_new = self._at_worst(nodes := nodes_of(joined), ends_at - view.now, True, True)
        if (question := self._named(as_new, nodes, running=True)) is None:
            return True
        return self.is_worth_asking(question, view.now) and self._ask(question, view.now)

    def _at_worst(
        self, nodes: Collection[str], for_s: float, shares: bool, full_speed: bool
    ) -> Question | None:
        site = self._site
        kinds = [site.servers[site.index_of[name]].type for name in nodes if name in site.index_of]
        workloads = [each for each in site.workloads if each.server_type in kinds]
        if not workloads:
            return None
        hungriest = max(workloads, key=lambda workload: workload.busy_w).name
        return Question(hungriest, len(kinds), "never", for_s, shares, full_speed)

    def _ask(self, question: Question, now: float) -> bool:
        terms = question._asdict()
        for_s = terms.pop("for_s")
        request = ReserveStart(time_limit_s=for_s if 0 < for_s < math.inf else None, **terms)
        granted = is_granted("slurm", request, self._cluster, self._log)
        if not granted:
            self._refused_at[question] = now
        return granted
