"""The leader's parts for jobs, joined: what each does in a round, and which news each gets."""

from collections.abc import Callable

from wattlease.control.arrays import Floats, Mask
from wattlease.control.jobs.checkpoints import Checkpoints
from wattlease.control.jobs.evacuation import Evacuation
from wattlease.control.jobs.handler import JobRequestHandler
from wattlease.control.jobs.instances import InstanceReconciler
from wattlease.control.jobs.other_scheduler import OtherScheduler
from wattlease.control.jobs.placement import Placement
from wattlease.control.jobs.roll_call import RollCaller
from wattlease.control.jobs.sleep import SleepManager
from wattlease.control.jobs.store_room import unpromised_gb
from wattlease.control.jobs.tenants import TenantTeller
from wattlease.control.jobs.time_limits import TimeKeeper
from wattlease.control.metering.history import History
from wattlease.control.power.agendas import AgendaSource
from wattlease.control.power.gate import GATED
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.term import TermParts
from wattlease.ledger.entries import Change, InstanceFound
from wattlease.ledger.records import JobRecord
from wattlease.model import tasks
from wattlease.model.timing import LeaseTime


class JobDesk:
    def __init__(
        self,
        term: TermParts,
        agendas: AgendaSource,
        history: History,
        seen: Callable[[JobRecord | None], tuple[SiteSnapshot, Floats]],
        probed: Callable[[], Mask],
    ) -> None:
        """`seen` gives the view and each job's speed, and `probed` what probes slow."""
        inventory, ledger, allocations = term.inventory, term.ledger, term.allocations
        decisions, clock, rng, now = term.decisions, term.clock, term.rng, term.since
        commitments, copies, ramp = agendas.commitments, agendas.copy_manager, agendas.ramp
        site, grants, outbox = (inventory, allocations, term.server_table), term.grants, term.outbox
        promises = commitments, agendas.arrivals, agendas
        self._outbox = outbox
        self.instances = InstanceReconciler(
            *site, grants, copies, ramp, decisions, clock, outbox, rng
        )
        parts = *site, grants, copies, ramp, decisions, clock, outbox
        self.checkpoints = Checkpoints(*parts, lambda x: unpromised_gb(agendas.current(x)))
        self.roll_call = RollCaller(allocations, term.server_table, grants, copies, decisions)
        self.tenants = TenantTeller(allocations, grants)
        self.time_limits = TimeKeeper(allocations, grants, decisions, clock, now)
        self.placement = Placement(*site, *promises, decisions, rng, now)
        self.scheduler = OtherScheduler(inventory, history, *promises, ramp, clock, ledger, now)
        self.evacuation = Evacuation(allocations, commitments, agendas, copies, decisions)
        found_off = self.instances.switched_off
        self.sleep = SleepManager(*site, grants, agendas, ramp, decisions, outbox, found_off)
        waits = self.placement.held_by, self.evacuation.drain_waits_for
        shown = self.instances, self.checkpoints, seen, *waits, probed
        self.requests = JobRequestHandler(
            inventory, ledger, allocations, grants, copies, commitments, agendas, rng, *shown
        )
        self.put_off = False
        """The last round's moves or starts wait for a gated change to be applied."""

    def has_the_storage(self, now: LeaseTime) -> bool:
        """Whether jobs are leaving for an event, so that repairs of copies should wait."""
        return self.evacuation.parking or self.checkpoints.urgent(now)

    def tend(self, view: SiteSnapshot) -> None:
        """Make the instances that run agree with the ledger, and end those that are over."""
        self.roll_call.tick(view)
        self.instances.tick(view, self.evacuation.sleepy, self.evacuation.promised.owed)
        self.tenants.tick(view)
        self.time_limits.tick(view, self.checkpoints.holding())
        self.scheduler.tick(view.now)

    def arrange(self, view: SiteSnapshot, saves_wait: Mask, gated: bool, may_raise: bool) -> None:
        """Save, move and start jobs, and switch servers. `gated`: such a change is under way."""
        evacuation = self.evacuation
        self.checkpoints.tick(view, saves_wait, evacuation.parking, evacuation.needs)
        # A move or a start is judged only with every earlier change applied.
        evacuating = evacuation.is_due(view.now)
        self.put_off = evacuating and gated
        if evacuating and not gated:
            evacuation.tick(view, self.checkpoints.resting(view.now))
        if gated or self._outbox.has_decided(GATED):
            self.put_off |= bool(self.placement.allocations.waiting)
        else:
            self.placement.tick(view, evacuation.parking, evacuation.staying_parked)
        self.sleep.tick(view, evacuation.sleepy, may_raise)

    def hear(self, server: int, reply: object, now: LeaseTime) -> None:
        """Take an agent's answer to a task."""
        match reply:
            case tasks.Saved():
                self.checkpoints.saved(server, reply, now)
            case tasks.Written():
                self.checkpoints.written(server, reply, now)
            case tasks.LacksRoom():
                self.checkpoints.lacks_room(server, reply, now)
            case tasks.WantsSave():
                self.instances.finished_early(server, reply.token)
                self.checkpoints.wants_save(server, reply.token, now)
            case tasks.Failed():
                self.instances.failures.hear(server, reply, now)
            case tasks.Stopped():
                self.instances.stopped(server, reply, now)
            case tasks.TenantsSet():
                self.tenants.confirmed(server, reply)
            case tasks.Described():
                self.roll_call.described(server, reply)
            case tasks.LimitLeft():
                self.time_limits.hear(server, reply)
            case tasks.ShutDownFailed():
                self.sleep.shutdown_failed(server, reply.cause)
            case tasks.LogText():
                self.requests.log_read(reply)

    def applied(self, change: Change, jobs: list[JobRecord], now: LeaseTime) -> None:
        """`jobs` are those that the change has altered."""
        for job in jobs:
            self.time_limits.changed(job, now)
            if job.state == "stopping":
                self.instances.stop(job, now)
            else:
                self.instances.forget(job)
            if isinstance(change, InstanceFound):
                self.instances.failures.adopted(job, now)
        self.roll_call.applied(change, jobs, now)
        if isinstance(change, GATED):
            self.scheduler.allowance.forget()
