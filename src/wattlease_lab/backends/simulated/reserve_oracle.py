"""What no record shows of reserves: the latch, the replay rule, and the log of firings."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np

from wattlease.ledger.records import EventRecord, State
from wattlease.model.leases import Lease
from wattlease.model.triggers import ToRelay, Trigger
from wattlease_lab.backends.simulated import windows
from wattlease_lab.backends.simulated.world import ViolationError
from wattlease_lab.checks import firings
from wattlease_lab.checks.findings import Finding
from wattlease_lab.checks.firings import Firing
from wattlease_lab.checks.reserves import LEAST_SCORE
from wattlease_lab.plant.frequency import Frequency
from wattlease_lab.record import DrillRecord, ReserveCalled

if TYPE_CHECKING:
    from wattlease_lab.backends.simulated.cluster import SimCluster

SAME_S = 0.3
"""The logged time of a firing is within this of its cause, inside the fault budget."""
NOISE_HZ = 0.01
APART_S = 0.01
ROUNDING = 1e-6


class ReserveOracle:
    def __init__(self, cluster: "SimCluster") -> None:
        self._cluster = cluster
        self._triggers: dict[Trigger, None] = {}
        self._latched: dict[str, set[tuple[int, int]]] = {}
        """By server: the firings that have lowered it."""
        self._replaying: Trigger | None = None

    def sent(self, message: ToRelay) -> None:
        if isinstance(message, Trigger):
            self._triggers[message] = None

    def leasing(self, relay: str, lease: Lease) -> None:
        if self._replaying and lease.fire and lease.fire.latch:
            raise ViolationError("lease", f"{relay} fired servers on a replay of {self._replaying}")

    def delivered(self, server: str, lease: Lease, lowered: bool, rose: bool) -> None:
        """What an agent did with a lease."""
        for key in self._latched.pop(server, ()) if rose else ():
            if not self._is_logged(*key):
                raise ViolationError("lease", f"{server} rose before its firing was in the log")
        if lowered and lease.fire:
            self._latched.setdefault(server, set()).update(x.key for x in lease.fire.latch)

    def restarted(self, server: str) -> None:
        """An agent's latch is in its memory. The relays then stand for it, if they have lasted."""
        self._latched.pop(server, None)

    def replay(self) -> None:
        """Give each relay every trigger so far of a firing that it knows to be over."""
        for relay in (each for each in self._cluster.relays if each.responsive):
            now = relay.clock.read()
            armed = {arm.reserve: arm.firing for arm in relay.core.arms(now)}
            for trigger in self._triggers:
                if trigger.firing < armed.get(trigger.reserve, 0):
                    self._replaying = trigger
                    relay.call(relay.life, relay.core.receive, relay.name, trigger, now)
        self._replaying = None

    def check(self, record: DrillRecord, within_budget: bool) -> Iterator[Finding]:
        if (leader := self._cluster.leader()) is None:
            return
        state = leader.core.ledger.state
        for event in (each for each in state.events.values() if each.reserve):
            yield from self._check_cause(record, state, event)
            yield from self._check_verdict(record, event)
        fired = firings.firings(record)
        for firing in fired:
            yield from self._check_owed(record, state, firing)
        for firing in fired if within_budget else ():
            logged = state.reserves[firing.sent.id].firings
            times_s = [self._time_s(state.events[each.event].start.timestamp()) for each in logged]
            since_s = firing.at_s - SAME_S if firing.number > 1 else -np.inf
            during_s = [at_s for at_s in times_s if since_s < at_s < firing.end_s]
            if len(during_s) != 1 or abs(during_s[0] - firing.at_s) > SAME_S:
                told = f"fired at {firing.at_s:.2f} s, and the log has {times_s}"
                yield Finding("reads", f"{firing.sent.id} {told}")

    @property
    def firing(self) -> bool:
        """Whether one has yet to be released, or to get its verdict."""
        states = (each.core.ledger.state for each in self._cluster.controllers if each.alive)
        return any(x.reserve and not x.judged for state in states for x in state.events.values())

    def _is_logged(self, reserve: int, firing: int) -> bool:
        ledgers = (each.core.ledger for each in self._cluster.controllers)
        known = (ledger.reserve_numbered.get(reserve) for ledger in ledgers)
        return any(each and each.fired >= firing for each in known)

    def _time_s(self, calendar_s: float) -> float:
        world = self._cluster.world
        return world.t_s + calendar_s - world.calendar().timestamp()

    def _falls(self, under_hz: float, until_s: float) -> int:
        frequency = Frequency(self._cluster.genesis.scenario.corners)
        falls, at_s = 0, frequency.first(0.0, under_hz, below=True)
        while at_s < until_s:
            back_s = frequency.first(at_s + APART_S, under_hz, below=False)
            falls, at_s = falls + 1, frequency.first(back_s + APART_S, under_hz, below=True)
        return falls

    def _check_cause(
        self, record: DrillRecord, state: State, event: EventRecord
    ) -> Iterator[Finding]:
        """A trigger may be held up for long, but each call or fall is good for one firing."""
        reserve = state.reserves[event.reserve or ""]
        at_s, trigger_hz = self._time_s(event.start.timestamp()), reserve.request.trigger_hz or 0.0
        calls = sum(
            x.id == event.reserve and x.t_s < at_s + SAME_S for x in record.lines(ReserveCalled)
        )
        falls = self._falls(trigger_hz + NOISE_HZ, at_s + SAME_S)
        number = next(x.number for x in reserve.firings if x.event == event.request.id)
        if number > calls + falls:
            yield Finding(
                "reads", f"{event.request.id} was logged with no call or fall to cause it"
            )

    def _check_owed(self, record: DrillRecord, state: State, firing: Firing) -> Iterator[Finding]:
        """What the log says that a firing owed, against what was sold and the true baseline."""
        sent, site = firing.sent, self._cluster.site
        for event in (each for each in state.events.values() if each.reserve == sent.id):
            if abs(self._time_s(event.start.timestamp()) - firing.at_s) > SAME_S:
                continue
            name, held = event.request.id, record.meter.between(firing.due_s, firing.end_s)
            owed_mw = (event.baseline_w - event.stacked_w - (event.target_w or 0.0)) / 1e6
            if owed_mw > sent.mw * (1 + ROUNDING):
                yield Finding("target", f"{name} owes {owed_mw:.4g} MW, of {sent.mw:.4g} MW sold")
            if event.judged and not (event.missed or event.fell_short or event.unwatched):
                most_mw = firing.baseline_mw * (1 + 2 * site.ratings.meter_bias)
                most_mw += (1 - LEAST_SCORE) * sent.mw
                short = held.power_w() / 1e6 > most_mw - firing.owed_mw(held.t_s)
                if windows.longest_s(held.t_s, short) >= windows.VISIBLE_S:
                    yield Finding("reads", f'{name}: the verdict is "kept", and less was given')

    def _check_verdict(self, record: DrillRecord, event: EventRecord) -> Iterator[Finding]:
        """As for any event, it is wrong only where the truth is beyond the meters' error."""
        ratings, name = self._cluster.site.ratings, event.request.id
        error = ratings.meter_bias + 2 * ratings.meter_noise
        parts = [
            (record.meter.between(*(self._time_s(x.timestamp()) for x in (since, until))), owed_w)
            for since, until, owed_w in event.spans()
        ]
        t_s = np.concatenate([[], *(part.t_s for part, _ in parts)])
        power_w = np.concatenate([[], *(part.power_w() for part, _ in parts)])
        owed_w = np.concatenate([[], *(np.full(len(part), each_w) for part, each_w in parts)])
        limit_w = owed_w + (event.slack_w or 0.0)
        missed = event.missed or event.fell_short
        if event.judged and not (missed or event.unwatched):
            if windows.longest_s(t_s, power_w > limit_w * (1 + error)) >= windows.VISIBLE_S:
                yield Finding("reads", f'{name}: the verdict is "kept", and power was over')
        elif missed and len(t_s) and (power_w <= limit_w).all() and power_w.sum() <= owed_w.sum():
            yield Finding("reads", f'{name}: the verdict is "missed", and it was kept')
