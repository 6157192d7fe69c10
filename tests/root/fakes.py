"""A real root of one controller, with cells whose every word a test chooses."""

from datetime import UTC, datetime, timedelta
from random import Random

import msgspec
import numpy as np
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import site
from wattlease import raft
from wattlease.ledger.state import encode
from wattlease.model import api, budgets, views
from wattlease.model.baselines import BaselineDoubt
from wattlease.model.jobs import Shard
from wattlease.root.replica import RootReplica
from wattlease.splitting.cover import Thresholds
from wattlease_lab.scenario.cells import CellGenesis, with_stores_for

DAY = datetime(2030, 1, 1, tzinfo=UTC)
STEP_S = 0.01
LOAD_W, FLOOR_W, LOSS_W = 120e3, 40e3, 4000.0
"""Of each cell, which has 20 servers."""


class FakePlanner:
    """It confirms each share at once, but never under `stuck_w`."""

    def __init__(self, rig, cell, name, boot):
        self.rig, self.cell, self.name, self.boot = rig, cell, name, boot
        self.budget, self.shares, self.version = budgets.CellBudget(0), {}, (0, 0)
        self.stuck_w, self.refusal, self.silent, self.log = 0.0, "", False, None
        self.needs = budgets.RampNeeds(0.0, 0.0, 0.0, 2.0)
        self.prices = list(
            zip(np.linspace(-9, -5, 9), np.linspace(LOAD_W, FLOOR_W, 9), strict=True)
        )
        excess = Thresholds(rig.site).excess(np.full(20, LOSS_W))
        self.terms = budgets.FloorTerms(FLOOR_W, 0.0, LOSS_W, excess, 100.0, "its jobs")

    def hear(self, budget):
        if budget.boot == self.boot and not self.silent:
            self.budget = budget
            if budget.shares is not None:
                self.shares = {share.id: share for share in budget.shares}
                self.version = budget.term, budget.version

    def report(self, now):
        budget = self.budget
        report = budgets.CellReport(self.cell, self.boot, now, 0, budget.logged)
        if budget.appointed:
            load = budgets.ScopeLoad(LOAD_W, 0.0, BaselineDoubt(), 148e3)
            report.epoch, report.version, report.term = budget.epoch, self.version, budget.term
            report.held = {name: self._held(share) for name, share in self.shares.items()}
            quote = budgets.CellQuote(load, self.terms, self.terms)
            report.quotes, report.log = {ask.number: quote for ask in budget.asks}, self.log
            hints = budgets.Hints([(1.0, self.terms)], self.prices)
            report.supply = budgets.Supply(
                1, load, [], 1, 1, True, False, 0, {}, self.needs, [], hints
            )
        return report

    def _held(self, share):
        if self.refusal and share.stage == "asked":
            return budgets.ShareHeld(refusal=self.refusal)
        if share.window.due_s > self.rig.calendar().timestamp() + 14:
            return budgets.ShareHeld()
        return budgets.ShareHeld(max(share.aim_w, self.stuck_w))

    @property
    def share(self):
        (share,) = self.shares.values()
        return share


class RootRig:
    def __init__(self, count=3):
        genesis = CellGenesis(
            with_stores_for(site(20 * count, layout={"halls": count}), count), count
        )
        self.site = replace(genesis.site, controllers=genesis.site.controllers[:1])
        self.now, self.disk_is_stuck, self._written, name = 0.0, False, [], "controller-0"
        self.planners = {
            planner: FakePlanner(self, cell.name, planner, 2 * number + place + 1)
            for number, cell in enumerate(genesis.cells)
            for place, planner in enumerate(cell.planners)
        }
        state = genesis.seed(lambda *copy: Shard(1, b"", copy[-1]), DAY)
        disk = raft.genesis([raft.Member(name, "")], encode(state))
        given = self.site, genesis.cells, genesis.parts, name, disk
        self.root = RootReplica(*given, self, Random(1), self.now)
        self.run(6)

    @property
    def cells(self):
        """The planners that are in office."""
        records = self.root.state.cells.values()
        return [x for record in records for x in self.planners.values() if x.boot == record.boot]

    def send(self, to, message):
        self.planners[to].hear(message)

    def write(self, write):
        self._written.append(write.id)

    def calendar(self):
        return DAY + timedelta(seconds=self.now)

    def log(self, event, **fields):
        assert "error" not in fields, fields["error"]

    def connected(self, peer):
        return True

    def make_snapshot(self, make):
        pass

    def run(self, seconds, until=(), each_step=lambda: None):
        end = self.now + seconds
        while self.now < end and not until:
            self.now += STEP_S
            for planner in (x for x in self.planners.values() if not x.silent):
                self.root.receive(planner.name, planner.report(self.now), self.now)
            for _ in range(3):
                if self.root.wake_at <= self.now:
                    self.root.tick(self.now)
            while self._written and not self.disk_is_stuck:
                self.root.written(self._written.pop(0), self.now)
            each_step()

    def send_request(self, request):
        outcomes = []
        self.root.request(request, "test", outcomes.append, self.now, "operator")
        return outcomes

    def ask(self, request, kind):
        self.run(12, outcomes := self.send_request(request))
        [outcome] = outcomes
        return msgspec.json.decode(outcome, type=kind) if isinstance(outcome, bytes) else outcome

    def event(self, limit_w, deadline_s=1, name="e", **terms):
        request = api.EventRequest(name, deadline_s, 60, limit_mw=limit_w / 1e6, **terms)
        return self.ask(api.SubmitEvent(request), views.EventView)

    def levels_w(self):
        return [cell.share.aim_w for cell in self.cells]
