"""Tells the cluster what Slurm runs."""

from collections.abc import Collection, Iterable
from dataclasses import replace

from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.common.registry import Registry
from wattlease.adapters.common.sharing import JobPart
from wattlease.adapters.slurm.parts import RunningJobs, SlurmParts, named_jobs
from wattlease.adapters.slurm.rules import JobRules
from wattlease.model.site import Site
from wattlease.runner.slurm import PREFIX


class SlurmRegistry(Registry):
    def __init__(self, site: Site, rules: JobRules, cluster: ClusterApi, log: LogPort) -> None:
        super().__init__(site, PREFIX, cluster, log)
        self._rules = rules
        self._parts = SlurmParts(site, rules)
        self._comments: dict[str, str] = {}
        """By job id, as last read."""

    def unshared(self, servers: set[str]) -> set[str]:
        """Those of them that are registered to one job alone, and so can take no tenant."""
        whole = (part for part in self._registered.values() if not part.spec.tenants)
        return {server for part in whole for server in servers.intersection(part.servers)}

    def follow(
        self,
        running: RunningJobs,
        untried: Collection[str],
        starting: Collection[str],
        hold_at: float,
        now: float,
    ) -> None:
        """`untried` has the ids of the jobs that must wait unless they are registered already.

        An event counts on those that are still running at `hold_at`, and on the grants of those
        whose handles are in `starting`.
        """

        def wanting(registered: Collection[JobPart]) -> Iterable[JobPart]:
            known = {id: part.spec for part in registered for id in named_jobs(part.spec)}
            jobs = [job for job in running.jobs if job.id in known or job.id not in untried]
            reaching = [job for job in running.jobs if job.ends_at > hold_at]
            self._rules.count_on(reaching, known, starting)
            return self._parts.wanted(replace(running, jobs=jobs), registered)

        self.update(wanting, now)
        for job in running.jobs:
            if self._comments.get(job.id) != job.comment and (why := self._rules.complaint(job)):
                self._log("comment_ignored", slurm_job=job.id, why=why)
        self._comments = {job.id: job.comment for job in running.jobs}
