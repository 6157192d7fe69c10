"""The site file's `[slurm]` table: a job's weight and workload, and how it may be paused."""

from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from itertools import product
from math import inf
from typing import Annotated, NamedTuple, cast

import msgspec
from msgspec import Meta, Struct, field

from wattlease.adapters.common.rules import (
    DEFAULT_PAUSE,
    Rule,
    Weight,
    WorkloadChooser,
    check_workloads,
    highest_floor,
    within_bounds,
)
from wattlease.adapters.slurm.comments import COMMENT, Wishes, read_comment
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.config.sitefile import section
from wattlease.model.api import ExternalPause
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import LEAST_RUN
from wattlease.model.schedulers import POLL_S, servers_of
from wattlease.model.site import Site
from wattlease.runner.slurm import PREFIX

KEPT_RULES = 4096
"""Each pass asks for every job's rule several times, and most jobs have one of a few."""


class Pausing(NamedTuple):
    pause: ExternalPause
    least_run: float | None = None

    @classmethod
    def of(cls, spec: JobSpec) -> "Pausing":
        return cls(cast(ExternalPause, spec.pause), spec.least_run)

    @property
    def running_share(self) -> float:
        """The least that a job is left of its speed."""
        return (
            self.least_run or LEAST_RUN if self.pause == "slice" else float(self.pause == "never")
        )


class SlurmSettings(Struct, frozen=True, forbid_unknown_fields=True):
    default: Rule = Rule()
    partitions: dict[str, Rule] = field(default_factory=dict)
    accounts: dict[str, Rule] = field(default_factory=dict)
    qos: dict[str, Rule] = field(default_factory=dict)
    comments: bool = True
    max_comment_weight: Weight | None = None
    """Users write comments. Unless this is set, one can only lower its job's weight."""
    poll_s: Annotated[float, Meta(ge=0.1, le=30)] = POLL_S
    servers: str | None = None
    """Host ranges. By default it has every server that the other scheduler's table leaves."""


def slurm_settings(site: Site) -> SlurmSettings:
    settings = section(site, "slurm", SlurmSettings) or SlurmSettings()
    servers_of(site, "slurm")
    rules = {"slurm.default": settings.default}
    rules |= {f"slurm.partitions.{name}": rule for name, rule in settings.partitions.items()}
    rules |= {f"slurm.accounts.{name}": rule for name, rule in settings.accounts.items()}
    rules |= {f"slurm.qos.{name}": rule for name, rule in settings.qos.items()}
    check_workloads(rules, site)
    return settings


def ways_to_start(job: QueueEntry) -> list[QueueEntry]:
    """The job in each of its partitions, under each of its QOS."""
    partitions: list[tuple[str, ...]] = [(name,) for name in job.partitions]
    ways = product(partitions or [()], job.each_qos)
    return [msgspec.structs.replace(job, partitions=where, qos=qos) for where, qos in ways]


class JobRules:
    def __init__(self, site: Site, settings: SlurmSettings) -> None:
        self._site = site
        self._settings = settings
        self._accounts = {name.lower(): rule for name, rule in settings.accounts.items()}
        """Slurm folds the names of accounts to small letters."""
        self._counted: dict[str, Pausing] = {}
        """By handle: the most that a job has allowed since an event came to count on it."""
        self._counted_speed: dict[str, float] = {}
        """By handle: the lowest `least_speed` that a job has had since then, or 0 for none."""
        self._workloads = WorkloadChooser(site)
        self._kept_rule = lru_cache(KEPT_RULES)(self._rule_of)

    def spec(self, job: QueueEntry, server_type: str, servers: int) -> JobSpec | None:
        """None if the site declares no workload for this type of server."""
        rule = self.rule(job)
        workload = self._workloads.choose(server_type, rule.workload)
        if workload is None:
            return None
        pause = self.pause(job)
        return JobSpec(
            workload,
            servers=servers,
            weight=within_bounds(rule.weight or 1.0),
            pause=pause,
            external=PREFIX + job.id,
            least_run=rule.least_run if pause == "slice" else None,
            least_speed=rule.least_speed,
        )

    def pause(self, job: QueueEntry) -> ExternalPause:
        return self.rule(job).pause or DEFAULT_PAUSE

    def surest_pause(self, job: QueueEntry) -> ExternalPause:
        """What it will allow at least, however it starts."""
        if job.het_id:  # Another component may forbid slices, or have this one sliced with it.
            return "never"
        return "slice" if all(map(self._takes_slices, ways_to_start(job))) else "never"

    def surest_speed(self, job: QueueEntry) -> float | None:
        """The highest `least_speed` that it may have, however it starts."""
        return highest_floor(self.rule(each).least_speed for each in ways_to_start(job))

    def granted(self, job: QueueEntry, pause: ExternalPause) -> None:
        self._counted[job.handle] = Pausing(pause)
        self._counted_speed[job.handle] = self.surest_speed(job) or 0.0

    def count_on(
        self,
        jobs: Iterable[QueueEntry],
        registered: Mapping[str, JobSpec],
        starting: Collection[str],
    ) -> None:
        """These jobs reach an event, so none may now become harder to slow. All others may.

        `registered` is by id, and `starting` has the handles of those whose grants still stand.
        """
        before, speeds = self._counted, self._counted_speed
        self._counted_speed = {handle: speeds[handle] for handle in starting if handle in speeds}
        self._counted = {handle: before[handle] for handle in starting if handle in before}
        for job in jobs:
            own = self._own_rule(job)
            floors = [own.least_speed or 0.0, speeds.get(job.handle, inf)]
            floors += [registered[job.id].least_speed or 0.0] if job.id in registered else []
            self._counted_speed[job.handle] = min(floors)
            terms = [Pausing(own.pause or DEFAULT_PAUSE, own.least_run)]
            terms += [before[job.handle]] if job.handle in before else []
            terms += [Pausing.of(registered[job.id])] if job.id in registered else []
            if (most := min(terms, key=lambda each: each.running_share)).pause != "never":
                self._counted[job.handle] = most

    def _takes_slices(self, job: QueueEntry) -> bool:
        """Those of a job that says nothing, or deeper ones."""
        return self.pause(job) != "never" and (self.rule(job).least_run or 0) <= LEAST_RUN

    def complaint(self, job: QueueEntry) -> str | None:
        """What is left out of the job's comment, and why."""
        return "; ".join(self._comment(job.comment).mistakes) or None

    def rule(self, job: QueueEntry) -> Rule:
        rule, counted = self._own_rule(job), self._counted.get(job.handle)
        if job.state == "PENDING":
            return rule
        if (speed := self._counted_speed.get(job.handle, inf)) < (rule.least_speed or 0.0):
            rule = msgspec.structs.replace(rule, least_speed=speed or None)
        if counted is None or counted.pause == "never":
            return rule
        return msgspec.structs.replace(rule, **counted._asdict())

    def _own_rule(self, job: QueueEntry) -> Rule:
        found = COMMENT.search(job.comment)
        return self._kept_rule(job.partitions[:1], job.account, job.qos, found[0] if found else "")

    def _rule_of(self, partitions: tuple[str, ...], account: str, qos: str, comment: str) -> Rule:
        settings = self._settings
        rule = settings.default
        for partition in partitions:
            rule = rule.under(settings.partitions.get(partition, Rule()))
        rule = rule.under(self._accounts.get(account.lower(), Rule()))
        rule = rule.under(settings.qos.get(qos, Rule()))
        deepest = rule.least_run  # `KillWait` leaves a job its time to save in no deeper slices.
        rule = rule.under_owners(self._comment(comment).rule, settings.max_comment_weight)
        if (rule.least_run or LEAST_RUN) < (deepest or LEAST_RUN):
            rule = msgspec.structs.replace(rule, least_run=deepest)
        # Slurm may tell any job to end, and a frozen one could not save before it was killed.
        return rule.under(Rule(pause="slice")) if rule.pause == "freeze" else rule

    def _comment(self, comment: str) -> Wishes:
        return read_comment(comment if self._settings.comments else "", self._site)
