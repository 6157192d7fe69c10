"""Any sequence of changes, each taken to the edge of what is accepted, breaks no promise.

For a sweep: `python -m tests.control.test_gate FIRST_SEED COUNT`.
"""

import sys
from datetime import timedelta
from itertools import count
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.api import AmendEvent, Problem
from wattlease_lab.scenario.schema import JobGroup

SERVERS, STEPS = 40, 14
RAMP_W, BUSY_W = 50_000, 4950
PAUSES = ("freeze", "freeze", "slice", "never")
SETTLE_S = 14
"""A job's end blurs the load for a baseline's length, and a cap that fails shows for a retry's."""
LATEST_S = 420
"""No window is made to end later than this, which keeps a run short."""


class BrokenError(AssertionError):
    def __init__(self, kind, *facts):
        super().__init__(kind, *facts)
        self.kind = kind


def require(holds, kind, *facts):
    if not holds:
        raise BrokenError(kind, *facts)


class Sequence:
    def __init__(self, seed):
        self.rng = rng = Random(seed)
        jobs = (
            JobGroup("work", rng.choice((8, 16, 22)), checkpoint_gb=rng.choice((1, 40))),
            JobGroup("work", rng.choice((0, 6)), pausable=False),
        )
        layout = {"halls": 2, "storage_gb_per_s": 50}
        self.live = LiveSite(SERVERS, seed=seed, layout=layout, jobs=jobs, changeable=True)
        self.latest = self.live.world.calendar(LATEST_S)
        self.names = (f"n{number}" for number in count())
        self.events, self.finite, self.story = [], [], []

    def play(self):
        steps = [self.book] * 4 + [self.amend] * 5 + [self.start_jobs, self.change_site] * 2
        steps += [self.cancel, self.fail_over, self.drain]
        for step in (self.book, *self.rng.choices(steps, k=STEPS)):
            self.story.append(f"{self.live.world.t_s:.1f} s: {step.__name__}")
            step()
            self.live.wait(self.rng.choice((0.1, 2, 8, 20)))
            self.check_agenda()
        self.spend_the_fault_budget()
        ends = (self.seconds(event.end) for event in self.views())
        self.live.wait(max([*ends, self.live.world.t_s + 30]) + 5 - self.live.world.t_s)
        self.check_windows()
        self.check_ramp()
        failed = [name for name in self.finite if self.live.state(name) == "failed"]
        require(not failed, "job stopped early", failed)

    def ask(self, request):
        answer = self.live.ask(request)
        self.story.append(f"  {request} -> {str(answer)[:60]} {getattr(answer, 'reason', '')}")
        return answer

    def seconds(self, at):
        return self.live.world.t_s + (at - self.live.world.calendar(0)).total_seconds()

    def views(self):
        return [self.live.ask(api.GetEvent(name)) for name in self.events]

    def some_live_event(self):
        soon = self.live.world.calendar(3)
        live = [x for x in self.views() if x.state != "cancelled" and x.end > soon]
        return self.rng.choice(live) if live else None

    def book(self):
        rng, load_mw = self.rng, self.live.status().baseline_mw
        start = self.live.world.calendar(rng.choice((0, 0, 30, 100, 180)))
        asked = api.EventRequest(
            "", rng.choice((2, 10, 10, 60)), rng.choice((20, 60)), 99, None, start
        )
        match rng.choice(("site", "site", "hall", "grid's baseline", "above the load")):
            case "hall":
                asked = replace(asked, hall=rng.choice("01"))
            case "grid's baseline":
                asked = replace(asked, baseline_mw=1.1 * load_mw)
            case "above the load":
                asked = replace(asked, drop_mw=None, limit_mw=1.01 * load_mw, hold_s=150)
        answer = self.ask(api.SubmitEvent(replace(asked, id=next(self.names))))
        if answer.feasible_mw and asked.drop_mw:
            drop_mw = answer.feasible_mw * rng.choice((1, 1, 1, 0.7, 0.2))
            answer = self.ask(api.SubmitEvent(replace(asked, id=next(self.names), drop_mw=drop_mw)))
        if answer.result == "accepted":
            self.events.append(answer.id)

    def amend(self):
        if (event := self.some_live_event()) is None:
            return
        rng, now = self.rng, self.live.world.calendar(0)
        amendment = AmendEvent(event.id, event.revision + 1)
        ways = rng.sample(("longer", "deeper", "shorter", "moved"), rng.choice((1, 2)))
        open_s = (now - event.due).total_seconds()
        if "moved" in ways and open_s < -1:
            amendment = replace(amendment, start=now + timedelta(seconds=rng.choice((5, 60, 150))))
        if "deeper" in ways:
            within_s = rng.choice((5, 40, 150)) if open_s > 0 else None
            amendment = replace(amendment, drop_mw=99, within_s=within_s)
        holds_s = [None]
        if "longer" in ways:
            most_s = (self.latest - event.due).total_seconds()
            holds_s = [max(most_s / each, event.request.hold_s) for each in (1, 2, 4)]
        elif "shorter" in ways:
            holds_s = [max(open_s, 0) + 12]
        any(self.to_the_edge(replace(amendment, hold_s=hold_s)) for hold_s in holds_s)

    def to_the_edge(self, amendment):
        answer = self.ask(amendment)
        if amendment.drop_mw and getattr(answer, "feasible_mw", None):
            answer = self.ask(amendment := replace(amendment, drop_mw=answer.feasible_mw))
        if isinstance(answer, Problem) or not answer.accepted:
            return False
        self.check_terms(amendment, answer.event)
        if amendment.within_s:
            racing = replace(amendment, within_s=amendment.within_s / 2)
            if getattr(answer := self.ask(racing), "accepted", False):
                self.check_terms(racing, answer.event)
        return True

    def cancel(self):
        if event := self.some_live_event():
            self.ask(api.CancelEvent(event.id))

    def start_jobs(self):
        """More than fit. Those that are not endless need nearly all of their limit."""
        rng = self.rng
        for _ in range(10):
            name, limit_s = next(self.names), rng.choice((15, 30, 60))
            work_s = rng.choice((limit_s - 2, limit_s - 2, None))
            spec = {"pause": rng.choice(PAUSES), "servers": rng.choice((1, 1, 1, 4))}
            self.live.submit(name, work_s, time_limit_s=limit_s, **spec)
            self.finite += [name] * bool(work_s)

    def change_site(self):
        site = self.live.site_in_force()
        [kind], [workload] = site.server_types, site.workloads
        edits = self.rng.choice(
            (
                [{"server_types": (replace(kind, min_cap_w=w),)} for w in (6000.0, 5300.0, 4800.0)],
                [{"workloads": (replace(workload, busy_w=w),)} for w in (5500.0,)],
                [{"storage_gb_per_s": rate} for rate in (2.0, 10.0, 30.0)],
            )
        )
        for edit in edits:
            self.wait_for_calm()
            plan = self.live.apply(**edit)
            self.story.append(f"  {plan}")
            if plan.applied:
                [kind] = self.live.site_in_force().server_types
                for server in self.live.cluster.servers:
                    server.oracle._kind = kind  # It checks leaseless servers against the safe cap.
                return

    def wait_for_calm(self):
        """A change waits while load is being shed, for longer than a test's client does."""
        while any(-1 < self.seconds(x.due) - self.live.world.t_s < 16 for x in self.views()):
            self.live.wait(2)

    def drain(self):
        idle = [node.name for node in self.live.ask(api.ListNodes()).items if node.job is None]
        if idle:
            self.ask(api.DrainNode(self.rng.choice(idle)))

    def fail_over(self):
        leader = self.live.cluster.leader()
        leader.kill()
        self.live.wait(3)
        leader.revive()
        self.live.wait(3)

    def spend_the_fault_budget(self):
        cluster = self.live.cluster
        nodes = self.live.ask(api.ListNodes()).items
        hottest = sorted(nodes, key=lambda node: node.draw_w or 0)[-SERVERS // 20 :]
        self.story.append(f"{self.live.world.t_s:.1f} s: faults")
        cluster.network.cut.update(node.name for node in hottest)
        for victim in (cluster.relays[0], cluster.stores[0], cluster.leader()):
            victim.kill()
        self.live.wait(5)

    def check_terms(self, amendment, event):
        last = event.targets[-1]
        stated_mw = event.target_mw - event.fallen_mw
        require(abs(last.target_mw - stated_mw) < 1e-9, "target never applies", event.id)
        if amendment.within_s:
            by = self.live.world.calendar(amendment.within_s)
            require(last.since <= by, "accepted with another deadline", event.id)

    def check_agenda(self):
        for _ in range(SETTLE_S):
            owed = {x.id for x in self.views() if x.state in ("booked", "shedding", "holding")}
            agenda = self.live.agenda()
            require(owed <= {x.id for x in agenda.limits}, "not in the agenda", owed)
            to_come = (x for x in agenda.slots if x.need.limit.due - agenda.lead_s > agenda.now)
            if not (unsure := [slot for slot in to_come if not slot.holds]):
                return
            self.live.wait(1)
        facts = [(x.need.limit.id, x.need.short_w, x.late_s) for x in unsure]
        raise BrokenError("not in the agenda", facts)

    def power_w(self, hall=None):
        samples = self.live.cluster.samples
        each_w = [x.site_w if hall is None else x.halls_w[int(hall)] for x in samples]
        return np.array([x.t_s for x in samples]), np.array(each_w)

    def check_windows(self):
        for event in self.views():
            t_s, power_w = self.power_w(event.request.hall)
            shares = np.concatenate(
                [
                    power_w[(t_s >= self.seconds(x.since)) & (t_s <= self.seconds(x.until) - 0.1)]
                    / (x.target_mw * 1e6)
                    for x in event.targets
                ]
                or [[]]
            )
            if len(shares):
                facts = event.id, shares.max(), shares.mean(), event.fallen_mw
                require(shares.max() <= 1.03 and shares.mean() <= 1, "missed", *facts)
            require(not (event.request.baseline_mw and event.fallen_mw), "target sank", event.id)
            ended = self.live.status().jobs
            gone_w = 4 * BUSY_W * (ended.get("done", 0) + ended.get("failed", 0))
            true_fall = event.request.hall or event.fallen_mw * 1e6 < gone_w + BUSY_W / 4
            require(true_fall, "false fall", event.id)  # A hall also loses jobs that move out.

    def check_ramp(self):
        t_s, power_w = self.power_w()
        rise_w = power_w - np.interp(t_s - 1, t_s, power_w)
        require(rise_w.max() <= RAMP_W, "ramp", rise_w.max(), t_s[rise_w.argmax()])


def play(seed):
    sequence = Sequence(seed)
    try:
        sequence.play()
    except Exception as error:
        error.add_note("\n".join(sequence.story))
        raise


FULL_SEEDS = *range(8), 110, 142, 1101, 18508, 20115, 21200, 22106, 27318


@pytest.mark.parametrize(
    "seed", [11, *(pytest.param(x, marks=pytest.mark.full) for x in FULL_SEEDS)]
)
def test_no_sequence_of_changes_breaks_a_promise_or_stops_a_job_early(seed):
    play(seed)


if __name__ == "__main__":
    first, how_many = map(int, sys.argv[1:])
    for each_seed in range(first, first + how_many):
        try:
            play(each_seed)
            print(each_seed, "passed", flush=True)
        except Exception as broken:
            print(each_seed, repr(broken), flush=True)
