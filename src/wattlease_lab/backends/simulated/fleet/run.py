"""One simulated run of a fleet, from its plan to the verdict on its summed record."""

from collections.abc import Iterable, Iterator
from functools import partial
from typing import get_args

from msgspec.structs import replace

from wattlease.fleet.replica import FleetReplica
from wattlease.model import api
from wattlease_lab.backends.simulated import allowances, healing, windows
from wattlease_lab.backends.simulated.clients import ApiClients, Clients, view_of
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.fleet import baselines, minute_ramps
from wattlease_lab.backends.simulated.fleet.controllers import SimFleet
from wattlease_lab.backends.simulated.fleet.faults import FleetFaults, FleetMishaps
from wattlease_lab.backends.simulated.fleet.offers import overtaken
from wattlease_lab.backends.simulated.fleet.plan import FleetMishap, FleetPlan, UpsetKind
from wattlease_lab.backends.simulated.fleet.share_oracle import ShareOracle
from wattlease_lab.backends.simulated.fleet.upsets import FleetUpsets, joining
from wattlease_lab.backends.simulated.grid import Grid, VariedNegotiation
from wattlease_lab.backends.simulated.judging import COUNTED_APART, check_beliefs
from wattlease_lab.backends.simulated.overruns import outages_by_target
from wattlease_lab.backends.simulated.parts import PRODUCTION, Parts
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.restores import Restorer
from wattlease_lab.backends.simulated.run import (
    HEAL_S,
    READ_EVERY_S,
    WARM_UP_S,
    Outcome,
    await_verdicts,
    fingerprint_of,
    record_of,
    stopped_by,
)
from wattlease_lab.backends.simulated.world import SiteWorld, Trace, ViolationError, World
from wattlease_lab.checks import Judgement, judge, targets
from wattlease_lab.checks.findings import Finding, Miss, offer_id
from wattlease_lab.checks.windows import exchanges
from wattlease_lab.driver import script
from wattlease_lab.driver.clients import ClientContext
from wattlease_lab.fleet_record import sum_records
from wattlease_lab.promised import LEAD_S
from wattlease_lab.record import DrillRecord, EventSent
from wattlease_lab.scenario.genesis import Genesis

SITE_READ_EVERY_S = 1.0


class FleetRun:
    record: DrillRecord

    def __init__(
        self,
        plan: FleetPlan,
        parts: Parts = PRODUCTION,
        trace: Trace | None = None,
        replica: type[FleetReplica] = FleetReplica,
    ) -> None:
        """Tests give a broken `replica`, or broken `parts` for the sites, to see it caught."""
        self._plan, self._scenario = plan, plan.scenario
        self.world = world = World(plan.scenario.seed, trace)
        self._careful = plan.standard != "drill"
        self.sites = [
            SimCluster(SiteWorld(world, each.name, each.seed), Genesis(each), parts, self._careful)
            for each in plan.scenario.each_site()
        ]
        self.fleet = SimFleet(world, plan.scenario, {x.site.name: x for x in self.sites}, replica)
        self._site_clients = [Clients(cluster) for cluster in self.sites]
        self.clients = ApiClients(self.fleet)
        self._grid = Grid(self.fleet, self.clients, plan.options)
        self._upsets = FleetUpsets(
            self.fleet, self.clients, self._site_clients, self._grid.commitments
        )

    def play(self) -> Outcome:
        return self._conclude(stopped_by(self._play))

    def _play(self) -> None:
        self._warm_up()
        self._schedule()
        self.world.run_for(self._scenario.duration_s + 0.1)
        if self._careful:
            self._heal()
            await_verdicts(self._grid)

    def _warm_up(self) -> None:
        self.clients.read_status(READ_EVERY_S[self._plan.standard])
        for cluster, clients in zip(self.sites, self._site_clients, strict=True):
            clients.read_status(SITE_READ_EVERY_S)
            self.clients.ask(joining(cluster), _require_success)
        needed_s, steady_s = script.SETTLE_S + script.lead_s(self._scenario), 0.0
        most_s = WARM_UP_S + max(script.measuring_s(cluster.site) for cluster in self.sites)
        while steady_s < needed_s:
            self.world.run_for(0.5)
            unsteady = list(self._unsteady())
            steady_s = 0.0 if unsteady else steady_s + 0.5
            if self.world.now > most_s:
                raise ViolationError("process", f"never steady: {'; '.join(unsteady)}")
        for cluster in self.sites:
            cluster.begin()

    def _unsteady(self) -> Iterator[str]:
        names = ("the fleet", *self.fleet.sites)
        for name, clients in zip(names, (self.clients, *self._site_clients), strict=True):
            if (status := clients.status) is None:
                yield f"{name} has answered no status read"
            elif not status.steady or status.target_mw is not None:
                yield f"{name}: {status.doing}"

    def _unhealed(self) -> Iterator[str]:
        yield from self._unsteady()
        for cluster, clients in zip(self.sites, self._site_clients, strict=True):
            if any(count < 2 for count in healing.copies(cluster, clients)):
                yield f"{cluster.site.name} has a checkpoint with fewer than two copies"

    def _schedule(self) -> None:
        self._faults = FleetFaults(self.fleet)
        self._site_faults = [ScenarioFaults(x, DiskFaults(x, self._careful)) for x in self.sites]
        self._oracle = ShareOracle(
            self.fleet, self._grid.commitments, self._unsettled, self._upsets, self.clients
        )
        self.fleet.on_share_answered = self._oracle.read_logs
        stages = [
            script.SiteStage(cluster.genesis, _caller(clients), _caller(clients), faults.injector)
            for cluster, clients, faults in zip(
                self.sites, self._site_clients, self._site_faults, strict=True
            )
        ]
        grid, negotiate = _caller(self.clients), partial(VariedNegotiation, self._grid)
        script.start_fleet(self._scenario, grid, self._faults.injector, stages, negotiate)
        mishaps = FleetMishaps(self.fleet, self._faults, self._back_up_and_restore)
        for mishap in self._plan.mishaps:
            begin = self._upsets.begin if mishap.kind in get_args(UpsetKind) else mishaps.begin
            self.world.at(mishap.at_s, begin, mishap)

    def _back_up_and_restore(self, mishap: FleetMishap) -> None:
        """The site forgets every share that it takes meanwhile."""
        site = mishap.site or 0
        restorer = Restorer(self.sites[site], self._site_faults[site], self._site_clients[site])
        self.world.after(mishap.for_s, restorer.restore_or_override, restorer.back_up())
        self.world.after(mishap.for_s, self._oracle.sites[site].begin_history)

    def _unsettled(self) -> bool:
        mishaps = any(x.at_s <= self.world.t_s <= x.at_s + x.for_s for x in self._plan.mishaps)
        faults = self._faults.under_fault() or any(each.in_force for each in self._site_faults)
        return bool(mishaps or faults or self._faults.injector.waiting or self.clients.waiting)

    def _heal(self) -> None:
        for _ in range(HEAL_S):
            self.world.run_for(1)
            owing = any(self.world.t_s < each.end_s for each in self._grid.commitments)
            if not (owing or self._unsettled() or any(self._unhealed())):
                return
        why = "; ".join(self._unhealed()) or "a request has no answer"
        raise ViolationError("process", f"not healed after {HEAL_S} s: {why}")

    def _conclude(self, stop: Finding | None) -> Outcome:
        plan, records = self._plan, list(map(record_of, self.sites, self._site_clients))
        self.record = sum_records(records, self.fleet.history)
        judgement = self._judge(records)
        findings = judgement.findings
        if stop:
            findings = [stop, *(each for each in findings if each.rule != "incomplete")]
        findings = [replace(each, excuse=self._excuse(each)) for each in findings]
        return Outcome(
            self._scenario.seed,
            plan.standard,
            self._scenario.servers,
            tuple(sorted({mishap.kind for mishap in plan.mishaps})),
            [each for each in findings if not each.excuse],
            [each for each in findings if each.excuse],
            judgement.figures,
            self.world.now,
            fingerprint_of(self.record),
            list(windows.verdicts_of_kept(self.record.meter, self._grid.commitments)),
        )

    def _judge(self, records: list[DrillRecord]) -> Judgement:
        terms, grid, meter = script.terms_of(self._scenario), self._grid, self.record.meter
        if not self._careful:
            return judge(self.record, terms)
        late = set(grid.turned_down) if self._plan.standard == "wild" else set()
        late |= {name for name, why in grid.turned_down.items() if self._all_had_left(why)}
        history = allowances.without_late(self.record.history, late)
        history = allowances.as_limits(history, (x for x in grid.commitments if x.shown_as_limit))
        events = tuple(x for x in terms.events if not late & {x.id, offer_id(x.id)})
        terms = replace(terms, reads_per_s=0.0, events=events)
        judgement = judge(DrillRecord(meter, history), terms)
        findings = [each for each in judgement.findings if not self._is_misjudged(each)]
        judgement.findings = findings
        judgement.findings += windows.check(meter, grid.commitments, self.sites[0].site.ratings)
        in_budget = self._plan.standard == "budget"
        judgement.findings += baselines.check(self.fleet, self.record, records, in_budget)
        if in_budget:
            leavers = self._upsets.leavers
            judgement.findings += baselines.check_refusals(
                self.fleet, self.record, records, leavers
            )
        for cluster, record in zip(self.sites, records, strict=True):
            judgement.findings += self._check_site(cluster, record)
        return judgement

    def _check_site(self, cluster: SimCluster, record: DrillRecord) -> Iterator[Finding]:
        """Its record gains the fleet's requests, since any of those may have held it down."""
        asked = (x for x in self.record.lines(EventSent) if x.site is None)
        record = DrillRecord(record.meter, [*asked, *record.history])
        beliefs = check_beliefs(SimPlan(cluster.genesis.scenario, "budget"), record, cluster, [])
        own_moves = {hold for hold, is_own in self.fleet.own_moves.items() if is_own}
        for each in (*beliefs, *minute_ramps.check(cluster, record, own_moves)):
            yield replace(each, message=f"{cluster.site.name}: {each.message}")

    def _is_misjudged(self, finding: Finding) -> bool:
        """The record's checks sum every site, so `windows` judges an event that is for fewer."""
        for_fewer = (each for each in self._grid.commitments if each.left_out)
        return self._is_a_miss_of(for_fewer, finding)

    def _is_a_miss_of(self, commitments: Iterable[Commitment], finding: Finding) -> bool:
        named = finding.message.startswith(tuple(f"{each.sent.id}: " for each in commitments))
        return named and finding.rule in ("deadline", "delivery") and not self._is_late(finding)

    def _is_late(self, finding: Finding) -> bool:
        """Whether it is about the time of an answer."""
        return any(finding in targets.check_answer_time(x) for x in exchanges(self.record.history))

    def _all_had_left(self, why: str) -> bool:
        return len(self._upsets.leavers) == len(self.sites) and "no site has joined" in why

    def _excuse(self, finding: Finding) -> str:
        """A fleet with no quorum tells of an acceptance late, though its sites keep it on time."""
        if not self._careful:
            return ""
        voided = tuple(f"{name}: " for name in overtaken(self._plan, self.record))
        if finding.rule == "offer" and finding.message.startswith(voided):
            return "another commitment or a fault came between"
        upsets, commitments = self._upsets, self._grid.commitments
        if self._is_a_miss_of(filter(upsets.lost_a_share, commitments), finding):
            return "an operator withdrew a share"
        if self._is_a_miss_of(filter(upsets.saw_a_step, commitments), finding):
            return "most calendars wrong"
        miss, wild = finding.miss, self._plan.standard == "wild"
        if wild and miss and miss.kind in ("offer", "answer") and self._was_troubled(miss):
            return "a fault in the fleet as it was asked"
        return COUNTED_APART.get(finding.rule, "")

    def _was_troubled(self, miss: Miss) -> bool:
        spans_s = [(each.at_s, each.at_s + each.for_s) for each in self._plan.mishaps]
        spans_s += (x[1:3] for each in outages_by_target(self.record).values() for x in each)
        until_s = miss.stretches[-1].to_s
        return any(x <= until_s and miss.asked_s <= to_s + LEAD_S for x, to_s in spans_s)


def _caller(clients: ApiClients) -> ClientContext:
    return ClientContext(clients.time, clients.time, clients)


def _require_success(outcome: api.Outcome) -> None:
    view_of(outcome, object)
