"""After a restore: finding what the replaced history left on the servers and the stores.

The ledger is behind the world, so an instance that it lacks is adopted, not stopped. One is stale
only if the ledger has a later token for its job or for its server.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice

import numpy as np

from wattlease.control.arrays import LONG_AGO, Mask
from wattlease.control.copies.manager import CopyManager
from wattlease.control.decisions import Decisions
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.grants import Grants
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.ledger import entries
from wattlease.ledger.records import JobRecord
from wattlease.model import packing
from wattlease.model.access import TokenChanges
from wattlease.model.jobs import JobSpec
from wattlease.model.leases import Phase
from wattlease.model.site import Site
from wattlease.model.site_diff import SiteDiff
from wattlease.model.tasks import Describe, Described, Stop
from wattlease.model.timing import LeaseTime
from wattlease.model.views import JobState, RollCallView
from wattlease.replication.access import TokensAdopted
from wattlease.replication.audit import THE_CLUSTER

ASK_AGAIN_S = 0.5
MOST_A_ROUND = 300
"""Questions, and entries of each kind, so that a round stays short."""
NAMED = 10
REPLACED = "a later instance was found when the log was restored"
OUTDATED = "the log was restored with an outdated inventory: run `wattlease site apply`"
UNHEARD = "the log was restored, and the stores have yet to show the site's inventory"

Ranks = dict[int, int]
"""One instance's servers, by rank."""


@dataclass(eq=False)
class RollCaller:
    allocations: Allocations
    server_table: ServerTable
    grants: Grants
    copy_manager: CopyManager
    decisions: Decisions

    def __post_init__(self) -> None:
        self._state, self._inventory = self.allocations.ledger.state, self.allocations.inventory
        self._papers = self.copy_manager.papers
        self._accounted = np.zeros(self._inventory.count, bool)
        """It has been seen with no instance but the ledger's, or proved off, in this term."""
        self._asked_at = np.full(self._inventory.count, LONG_AGO)
        self._described: dict[int, Described] = {}
        self._misfit = False
        """A job's workload is not in the restored inventory."""
        self.named: set[str] = set()
        """The servers that relays served for the replaced history, and serve no longer."""
        self._compared = self._papers.newest
        self._lost: SiteDiff | None = None

    def described(self, server: int, reply: Described) -> None:
        self._described[server] = reply

    def view(self) -> RollCallView | None:
        if self._state.roll_call is None:
            return None
        awaited = np.flatnonzero(~self._accounted).tolist()
        names = [self._inventory.names[server] for server in awaited[:NAMED]]
        stores = self.copy_manager.unsurveyed()
        missing = self.missing()
        unlisted = self._is_outdated() or self._misfit
        short = self.copy_manager.salvage.short() if stores and self._papers.blank() else ()
        jobs = [self._state.jobs[number].id for number in islice(short, NAMED)]
        return RollCallView(
            len(awaited), names, stores, unlisted, sorted(missing)[:NAMED], unfound=jobs
        )

    def awaits(self, server: str) -> bool:
        waiting = self._state.roll_call is not None
        return waiting and not self._accounted[self._inventory.site.index_of[server]]

    def missing(self) -> set[str]:
        """Servers of the replaced history that the inventory lacks. Any job may be on one."""
        if (roll_call := self._state.roll_call) is None:
            return set()
        known = self.named | self._papers.former.servers
        return known.difference(self._inventory.names, roll_call.excused)

    def unsure_inventory(self) -> str | None:
        """Why nothing may be promised, or called kept, on the strength of the inventory."""
        if self._state.roll_call is None:
            return None
        if self._is_outdated():
            return OUTDATED
        return None if self.copy_manager.knows_former_inventory() else UNHEARD

    def uncounted_w(self) -> dict[int, float]:
        """By scope: the most that the missing servers draw, as far as the stores describe them."""
        uncounted_w: defaultdict[int, float] = defaultdict(float)
        if lost := self._lost_change():
            site = lost.new
            for row in sorted(site.index_of[x] for x in self.missing() if x in site.index_of):
                kind = site.type_named[site.servers[row].type]
                for scope in self._inventory.scopes.of_added(site, site.servers[row]):
                    uncounted_w[scope] += (
                        kind.peak_w if site.in_shadow(row) else kind.leaseless_cap_w
                    )
        return uncounted_w

    def was_in_force(self, site: Site) -> bool:
        """Whether the replaced history had changed to this inventory, so that it is a fact."""
        if (lost := self._lost_change()) is None:
            return False
        diff = SiteDiff(lost.new, site)
        same_nodes = not (diff.added or diff.removed) and lost.new.relay_named == site.relay_named
        return same_nodes and not diff.alters_figures

    def _is_outdated(self) -> bool:
        roll_call, lost = self._state.roll_call, self._lost_change()
        unlisted = roll_call and roll_call.unlisted
        return bool(unlisted or self.missing() or (lost and lost.alters_figures))

    def _lost_change(self) -> SiteDiff | None:
        """From the restored inventory to a later one on the stores, until a file is applied."""
        roll_call, paper, site = self._state.roll_call, self._papers.newest, self._inventory.site
        in_force = self.allocations.ledger.revision
        revision = roll_call.doubted_revision(in_force) if roll_call else None
        if roll_call is None or revision is None:
            return None
        history = paper.history if roll_call.history is None else roll_call.history
        if (paper.history, paper.revision) <= (history, revision):
            return None
        if paper is not self._compared:
            self._compared = paper
            with suppress(ValueError):
                self._lost = SiteDiff(site, packing.unpack(paper.packed, site))
        return self._lost

    def can_excuse(self, name: str) -> bool:
        unseen = self._papers.blank() + self._papers.unlisted()
        return name in self.missing() or (name in unseen and name in self.copy_manager.unsurveyed())

    def tick(self, snapshot: SiteSnapshot) -> None:
        if self._state.roll_call is None:
            return
        revoked = self._revoke_again()
        allocations, token = self.allocations, self.server_table.readings["token"]
        strange = snapshot.responsive & (token != 0) & (token != allocations.token)
        self._accounted |= snapshot.responsive | snapshot.off | allocations.dead
        self._accounted &= ~strange
        self._described = {
            server: reply
            for server, reply in self._described.items()
            if strange[server] and reply.token == token[server]
        }
        self._ask(strange, snapshot.now)
        everyone = int(self._accounted.sum()) + len(self._described) == self._inventory.count
        listed = not (self._is_outdated() or self.copy_manager.unsurveyed())
        self._misfit = False
        for ranks in islice(self._instances(snapshot), MOST_A_ROUND):
            self._adopt(ranks, everyone and listed)
        complete = self._salvage(snapshot.now) and self._accounted.all() and revoked
        if complete and not (listed or self._state.roll_call.unlisted or self.missing()):
            self._write_off(snapshot)  # Or jobs that had ended could keep the right file out.
        elif complete and listed and self._recover() and self._write_off(snapshot):
            called = entries.RollCalled(tuple(self._papers.unknown()), self._papers.token_ceiling)
            self.decisions.decide("roll call", called)

    def applied(self, change: entries.Change, jobs: list[JobRecord], now: LeaseTime) -> None:
        if isinstance(change, entries.RollCalled):
            self.copy_manager.audit(now)
        elif isinstance(change, entries.InstanceFound | entries.JobFound):
            for job in jobs:
                self.copy_manager.survey(job)

    def doubts_tokens(self) -> bool:
        """For a log that was restored in format 5, and so cannot list the tokens in doubt."""
        if (roll_call := self._state.roll_call) is None or roll_call.has_doubts:
            return False
        lost = self._papers.revoked - self._state.access.revoked.keys()
        # Such a log cannot tell a new token from an old one, and it takes one to give up a store.
        known = self.copy_manager.knows_former_inventory() or self.copy_manager.all_are_empty()
        return bool(lost) or not known

    def _revoke_again(self) -> bool:
        """Log the revocations that only the stores know. True once none is left."""
        access = self._state.access
        if lost := tuple(sorted(self._papers.revoked - access.revoked.keys())):
            # As if from a tokens file, since only that can revoke the last operator's.
            change = TokensAdopted(TokenChanges(THE_CLUSTER, revoked=lost), ())
            self.decisions.decide("tokens", change, THE_CLUSTER)
        elif access.doubted and self.copy_manager.knows_former_inventory():
            self.decisions.decide("tokens", entries.TokensCleared())
        return not (lost or access.doubted)

    def _due(self, server: int, now: LeaseTime) -> bool:
        if due := bool(self._asked_at[server] < now - ASK_AGAIN_S):
            self._asked_at[server] = now
        return due

    def _ask(self, strange: Mask, now: LeaseTime) -> None:
        """In the order of their tokens, so that few gangs are half described at a time."""
        token, servers = self.server_table.readings["token"], np.flatnonzero(strange)
        servers = servers[np.argsort(token[servers], kind="stable")]
        unknown = (x for x in servers.tolist() if x not in self._described)
        for server in islice((x for x in unknown if self._due(x, now)), MOST_A_ROUND):
            self.grants.give(server, Describe(int(token[server])))

    def _instances(self, snapshot: SiteSnapshot) -> Iterator[Ranks]:
        """Stops the stale ones. Gives those that are whole first, since the others must wait."""
        found: defaultdict[tuple[int, int], Ranks] = defaultdict(dict)
        for server, reply in self._described.items():
            over = snapshot.phase[server] >= Phase.DONE and self._spec(reply) is None
            if not (over or self._is_stale(server, reply)):
                found[reply.token, reply.job][reply.rank] = server
            elif self._due(server, snapshot.now):
                self.grants.give(server, Stop(reply.token, "fenced", 1, 0))
        yield from sorted(found.values(), key=lambda ranks: not self._is_whole(ranks))

    def _is_stale(self, server: int, reply: Described) -> bool:
        job = self._state.jobs.get(reply.job)
        if job is not None and (job.token >= reply.token or job.over):
            return True
        return bool(self.allocations.token[server] > reply.token)

    def _spec(self, reply: Described) -> JobSpec | None:
        job = self._state.jobs.get(reply.job)
        return job.spec if job else reply.spec

    def _fullest(self, ranks: Ranks) -> Described:
        """An agent that has lost its disk knows less of the job than its fellows."""
        return max((self._described[x] for x in ranks.values()), key=lambda x: x.spec is not None)

    def _is_whole(self, ranks: Ranks) -> bool:
        spec = self._spec(self._fullest(ranks))
        return spec is not None and len(ranks) == spec.servers

    def _adopt(self, ranks: Ranks, no_more_ranks: bool) -> None:
        reply, whole = self._fullest(ranks), self._is_whole(ranks)
        spec = self._spec(reply)
        servers = [ranks[rank] for rank in sorted(ranks)]
        jobs = self._state.jobs.get(reply.job), *map(self.allocations.job_on, servers)
        if replaced := {job.number: job for job in jobs if job and (job.placed or job.finished)}:
            for job in replaced.values():
                self._retire(job)
        elif spec is not None and spec.workload not in self._inventory.workload_index:
            self._misfit = True
        elif spec and (whole or no_more_ranks) and not self.allocations.asleep[servers].any():
            names = tuple(self._inventory.names[server] for server in servers)
            done = tuple(rank for rank in sorted(ranks) if self._described[ranks[rank]].done)
            place = reply.token, names, reply.owner
            began = done, reply.began_with, reply.rehearsal == "failed"
            self.decisions.decide(
                reply.job, entries.InstanceFound(reply.job, reply.job_id, spec, *place, *began)
            )

    def _retire(self, job: JobRecord) -> None:
        """Queue it. The replaced history had proof of its end, or no later one would be there."""
        change: entries.Change = entries.JobStopped(job.number, job.token)
        if job.finished:
            change = entries.JobRestarted(job.number, job.token)
        elif job.state != "stopping":
            then: JobState = "done" if job.spec.external else "queued"
            change = entries.JobStopping(job.number, job.token, "fenced", then, REPLACED)
        self.decisions.decide(job.number, change)

    def _recover(self) -> bool:
        """Queue the jobs that only the stores know. True if none with a usable paper is left."""
        unknown, workloads = self._papers.unknown(), self._inventory.workload_index
        found = [
            entries.JobFound(job, paper.id, paper.spec, paper.submitted_by, paper.team)
            for job, paper in unknown.items()
            if paper and paper.spec.workload in {*workloads, *self._papers.former.workloads}
        ]
        fitting = [change for change in found if change.spec.workload in workloads]
        self._misfit |= len(fitting) < len(found)
        for change in fitting[:MOST_A_ROUND]:
            self.decisions.decide(change.job, change)
        return not found

    def _write_off(self, snapshot: SiteSnapshot) -> bool:
        """Fail the jobs that had ended. They would run again, or hold servers for ever.

        True if none is left. One that the ledger still places is first stopped as broken.
        """
        salvage, servers_of = self.copy_manager.salvage, self.allocations.servers_of
        left = (
            job
            for job in self._state.jobs.values()
            if not job.finished
            and (salvage.left_nothing(job) or salvage.had_finished(job))
            and not (job.placed and snapshot.current[servers_of[job.number]].all())
        )
        jobs = list(islice(left, MOST_A_ROUND))
        sure = all(self.copy_manager.up(snapshot.now).values())
        for job in jobs:
            if not job.placed:
                kept = not salvage.left_nothing(job)
                gone = not (kept or (job.checkpoint and not sure))
                change = entries.JobWrittenOff(job.number, job.token, gone, kept)
                self.decisions.decide(job.number, change)
        return not jobs

    def _salvage(self, now: LeaseTime) -> bool:
        """Log the later checkpoints that the stores hold. True if none is left to find."""
        if self.copy_manager.unsurveyed():
            return False
        all_heard = all(self.copy_manager.up(now).values()) and not self._papers.blank()
        found = list(islice(self.copy_manager.salvage.whole(all_heard), MOST_A_ROUND))
        for job, manifest in found:
            self.decisions.decide(("salvage", job), entries.CheckpointFound(job, manifest))
        return not found
