"""Books any two commitments on one small site, plays them out, and judges by the true power.

Each kind of commitment is a method of `Pair`. It books a share of what is on offer for a window,
says whether it got any, and leaves behind what must be done and checked later.
"""

from functools import partial
from random import Random

import numpy as np
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.model import api
from wattlease.model.reserves import ReserveRequest
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.standing import StandingLimitRequest
from wattlease.model.tree import Where
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

KINDS = (
    "site_event",
    "hall_event",
    "rack_event",
    "parking_event",
    "schedule",
    "mandatory_order",
    "standing_limit",
    "reserve",
    "drain",
    "maintenance",
)
WINDOW_S = 30
FIRST_DUE_S = 170
GAPS_S = (-130, -95, -60, -15, 0, 15, 50, 95)
"""From the first window's beginning to the second's."""
LEAST_MW = 0.002
STEP_S = 0.2
TIMED, ENDING = 6, 2
PLAIN = JobGroup("work", 12, checkpoint_gb=2)
JOBS = {
    "timed": (PLAIN,),
    "spread": (replace(PLAIN, count=8), JobGroup("work", 3, nodes=2, spread=True)),
    "ending": (PLAIN, replace(PLAIN, count=ENDING, work_s=150)),
}
ENDED_MW = {
    "timed": TIMED * (WORK.busy_w - GPU.min_cap_w) / 1e6,
    "spread": 0.0,
    "ending": ENDING * (WORK.busy_w - GPU.idle_w) / 1e6,
}
"""What the jobs that end would have given a reserve. Nobody can drop load that has gone."""


class Pair:
    def __init__(self, seed, minute_ramp, share=1.0):
        self.rng, self._share = Random(seed), share
        self.mix = self.rng.choice(list(JOBS))
        self.live = LiveSite(
            seed=self.rng.randrange(10**6),
            server_types=(replace(GPU, boot_s=60),),
            jobs=JOBS[self.mix],
            physics=PhysicsSettings(cap_stuck_share=0),
            layout={"halls": 2, "ramp_mw_per_min": 0.06 if minute_ramp else None},
        )
        self._calendar = lambda at_s: self.live.world.calendar(at_s - self.live.world.t_s)
        self._actions, self._checks, self._admitted = [], [], []
        self._over_s = 0.0

    def book(self, kind, name, due_s):
        if booked := getattr(self, kind)(name, due_s):
            self._over_s = max(self._over_s, due_s + WINDOW_S + 15)
        self.live.wait(1)
        self._note_footprints()
        return booked

    def start_timed_jobs(self):
        """They can only be capped, so a deep booking lets them in only if they end first."""
        limit_s = self.rng.uniform(35, 60)
        for n in range(TIMED * (self.mix == "timed")):
            self.live.submit(f"timed-{n}", pause="never", time_limit_s=limit_s)
        self.live.wait(4)
        self._note_footprints()

    def play(self):
        """Gives each promise that was broken, and each lowering that was not admitted."""
        live, unadmitted, before = self.live, [], self._orders()
        actions = sorted(self._actions, key=lambda x: -x[0])
        while live.world.t_s < self._over_s:
            live.wait(STEP_S)
            while actions and actions[-1][0] <= live.world.t_s:
                actions.pop()[1]()
            before, lowered = self._lowered_since(before)
            if lowered and not any(a <= live.world.t_s <= b for a, b in self._admitted):
                unadmitted.append(f"a job was lowered at {live.world.t_s:.1f} s, in no footprint")
            if before and live.leader.ledger.state.last_token != self._token:
                self._note_footprints()  # A start has passed the gate.
        return [*filter(None, (check() for check in self._checks)), *unadmitted[:1]]

    def site_event(self, name, due_s):
        """It asks only for what needs no parking, and is long enough to make parks worthwhile."""
        most_mw = self.live.event(f"{name}!", 12, 1, drop_mw=99).feasible_mw
        return self._event(name, due_s, most_mw or 0.04, hold_s=self.rng.choice((WINDOW_S, 1800)))

    def hall_event(self, name, due_s):
        hold_s = self.rng.choice((WINDOW_S, 1800))
        return self._event(name, due_s, hall=self.rng.choice("01"), hold_s=hold_s)

    def rack_event(self, name, due_s):
        server = self.live.cluster.site.servers[self.rng.choice(self._busy_servers())]
        return self._event(name, due_s, hall=server.hall, rack=server.rack)

    def parking_event(self, name, due_s):
        return self._event(name, due_s)

    def mandatory_order(self, name, due_s):
        drop_mw = self._share * self.live.power_mw()
        order = self.live.event(name, **self._window(due_s), drop_mw=drop_mw, mandatory=True)
        self._hold_to(name, order.target_mw - order.fallen_mw, due_s)
        return order.feasible_mw != 0

    def schedule(self, name, due_s):
        def submit(name, limits_mw):
            edges = [self._calendar(due_s + WINDOW_S * part) for part in (0, 0.5, 1)]
            rows = [ScheduleInterval(*edges[n : n + 2], limit_mw=limits_mw[n]) for n in (0, 1)]
            return self.live.ask(api.SubmitSchedule(ScheduleRequest(name, tuple(rows))))

        offers = submit(f"{name}?", [1e-5] * 2).intervals
        if min(x.feasible_mw for x in offers) < LEAST_MW:
            return False
        limits_mw = [self._eased(x.feasible_limit_mw, x.baseline_mw) for x in offers]
        self._require_accepted(submit(name, limits_mw))
        for n, limit_mw in enumerate(limits_mw):
            self._hold_to(name, limit_mw, due_s + n * WINDOW_S / 2, WINDOW_S / 2)
        return True

    def standing_limit(self, name, due_s):
        period = {"start": self._calendar(due_s), "end": self._calendar(due_s + WINDOW_S)}
        terms = StandingLimitRequest(f"{name}?", 1e-5, 6, **period)
        floor_mw = self.live.ask(api.BookStandingLimit(terms)).feasible_floor_mw
        if not floor_mw or floor_mw > self.live.power_mw() - LEAST_MW:
            return False
        terms = replace(terms, id=name, floor_mw=self._eased(floor_mw, self.live.power_mw()))
        self._require_accepted(self.live.ask(api.BookStandingLimit(terms)))
        limit = api.SetLimit(name, 1, self.rng.choice((terms.floor_mw, 0.001)), mandatory=True)
        self._actions.append((due_s + 1, partial(self.live.send, limit)))
        self._hold_to(name, terms.floor_mw, due_s + 8, WINDOW_S - 8)
        return True

    def reserve(self, name, due_s):
        period = self._calendar(due_s), self._calendar(due_s + WINDOW_S)
        terms = ReserveRequest(f"{name}?", 99, *period, 2, self.rng.choice((10, 100)))
        if (offer_mw := self.live.ask(api.BookReserve(terms)).feasible_mw) < LEAST_MW:
            return False
        terms = replace(terms, id=name, mw=offer_mw * self._share * self.rng.choice((0.5, 1)))
        self._require_accepted(self.live.ask(api.BookReserve(terms)))
        called_s = due_s + self.rng.choice((1, WINDOW_S - 1))
        self._actions.append((called_s, partial(self.live.send, api.CallReserve(name, "call"))))
        self._checks.append(partial(self._short_response, terms, called_s))
        return True

    def drain(self, name, due_s):
        def drain_busy_servers():
            for server in self._busy_servers()[:5]:
                self.live.send(api.DrainNode(self.live.cluster.site.servers[server].name))

        self._actions.append((due_s - self.rng.choice((2, 10)), drain_busy_servers))
        return True

    def maintenance(self, name, due_s):
        """It begins at once. The controllers are stopped once both have been booked."""
        until_s = min(due_s, FIRST_DUE_S) - 95
        answer = self.live.ask(api.StartMaintenance(self._calendar(max(until_s, 30))))
        if isinstance(answer, api.Problem):
            return False
        self._actions += [(0, self._stop_controllers), (until_s - 5, self._start_controllers)]
        return True

    def _stop_controllers(self):
        for controller in (x for x in self.live.cluster.controllers if x.alive):
            controller.kill()

    def _start_controllers(self):
        for controller in (x for x in self.live.cluster.controllers if not x.alive):
            controller.revive()

    def _window(self, due_s, hold_s=WINDOW_S):
        return {"deadline_s": 10, "hold_s": hold_s, "notice_s": due_s - 10 - self.live.world.t_s}

    def _event(self, name, due_s, most_mw=99, hold_s=WINDOW_S, **scope):
        refusal = self.live.event(f"{name}?", **self._window(due_s, hold_s), drop_mw=99, **scope)
        if (offer_mw := min(refusal.feasible_mw, most_mw)) < LEAST_MW:
            return False
        terms = {"drop_mw": offer_mw * self._share, **self._window(due_s, hold_s), **scope}
        self._require_accepted(event := self.live.event(name, **terms))
        self._hold_to(name, event.target_mw - event.fallen_mw, due_s, **scope)
        return True

    def _eased(self, floor_mw, load_mw):
        return floor_mw + (1 - self._share) * (load_mw - floor_mw)

    def _require_accepted(self, answer):
        assert answer.result == "accepted", f"an offer was refused: {answer.reason}"

    def _busy_servers(self):
        return np.flatnonzero(self.live.cluster.plant.draws() > 2 * GPU.idle_w).tolist()

    def _hold_to(self, name, target_mw, due_s, for_s=WINDOW_S, hall=None, rack=None):
        def missed():
            if rack is None:
                window = self._calendar(due_s), self._calendar(due_s + for_s)
                power_mw = self.live.window_mw(*window, hall)
            else:
                power_mw = racks.between(Where(hall, rack), due_s, due_s + for_s)[1] / 1e6
            if power_mw.max() > 1.03 * target_mw or power_mw.mean() > target_mw:
                return f"{name} reached {power_mw.max() / target_mw:.0%} of its target"
            return None

        racks = self.live.cluster.scope_meter
        if rack is not None:
            racks.watch(Where(hall, rack))
        self._checks.append(missed)

    def _short_response(self, terms, called_s):
        at = [self._calendar(called_s + s) for s in (-10, 0, 2 + 2 * STEP_S, 12)]
        given_mw = self.live.window_mw(*at[:2]).mean() - self.live.window_mw(*at[2:]).max()
        if given_mw < 0.95 * terms.mw - ENDED_MW[self.mix]:
            return f"{terms.id} gave {given_mw / terms.mw:.0%} of what was sold"
        return None

    def _note_footprints(self):
        agenda, self._token = self.live.agenda(), self.live.leader.ledger.state.last_token
        spans = [(x.since, x.until) for x in agenda.holds]
        for claim in agenda.standby.claims:
            spans += claim.firings(agenda.footprints.return_s).tolist()
        spans += agenda.footprints.maintenance
        self._admitted += (np.reshape(spans, (-1, 2)) + self.live.world.t_s - agenda.now).tolist()

    def _orders(self):
        controller = self.live.cluster.leader()
        if not (controller and controller.core.leader and controller.core.leader.settled):
            return None
        table = self.live.leader.server_table
        return table.cap_w.copy(), table.run.copy()

    def _lowered_since(self, before):
        """The orders now, and whether they hold back a job that ran freely under those before.

        Measurements are left out, since they go only by what reserves can spare.
        """
        if not ((now := self._orders()) and before):
            return now, False
        view, probes = self.live.leader.view(), self.live.leader.probes
        lowered = (now[0] < np.minimum(before[0], 0.99 * WORK.busy_w)) | (before[1] & ~now[1])
        lowered &= ~(probes.throttles.throttled | probes.caps.capped)
        return now, bool((lowered & view.staying & view.running).any())
