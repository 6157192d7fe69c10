"""What another scheduler's starts cost the leader, beside a booking.

python bench/starts.py [--servers 20000] [--rate 100] [--booking offer] [--notice 9000]

The rig is that of `leader.py`. The scheduler asks for each start, registers the job, and ends it
20 s later, and reports its busy servers once a second. Its jobs differ in workload, size, time
limit and how they may be stopped. Status is read twice a second. Times are the controller's.
"""

import cProfile
import time
from collections import deque
from datetime import timedelta
from functools import partial
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import shared
from leader import Rig, sized
from msgspec.structs import replace

from wattlease.model import api
from wattlease.model.jobs import JobSpec

JOB_S = 20
WARM_S, TIMED_S = 25, 10
SIZES = 1, 1, 1, 1, 1, 1, 2, 4
BUSY_SHARE = 0.75
"""Of the scenario's jobs. The others' servers are left for the scheduler."""
BOOKINGS = "none", "typical", "offer"
"""A drop of 15%, or all that the site offers, which leaves no room for the hungrier starts."""


class Scheduler:
    def __init__(self, rig, seed, registers):
        self._rig, self._rng, self.asked, self.granted = rig, Random(seed), 0, 0
        site, self._free = rig.agents.site, {}
        for at in np.flatnonzero(rig.agents.rows["token"] == 0):
            self._free.setdefault(site.servers[at].type, deque()).append(site.servers[at].name)
        self._workloads = [x for x in site.workloads if x.server_type in self._free]
        self._waiting, self._running, self._registered = deque(), deque(), 0
        self._registers = registers

    def ask(self):
        rng = self._rng
        workload = rng.choice(self._workloads)
        terms = rng.choice(SIZES), rng.choice(("never", "slice")), rng.uniform(60, 7200)
        request = api.ReserveStart(workload.name, *terms)
        self._waiting.append((request, workload.server_type, self._rig.timed_ask(request)))

    def step(self):
        rig = self._rig
        while self._waiting and self._waiting[0][2]:
            request, kind, [answer] = self._waiting.popleft()
            self.asked += 1
            if isinstance(answer, bytes) and msgspec.json.decode(answer)["granted"]:
                self.granted += 1
                self._start(request, self._free[kind])
        while self._running and self._running[0][0] <= rig.now:
            _, name, servers, free = self._running.popleft()
            rig.timed_ask(api.FinishJob(name))
            free.extend(servers)

    def report(self):
        busy = tuple(name for _, _, servers, _ in self._running for name in servers)
        self._rig.timed_ask(api.ReportOccupancy((api.Occupied(busy, 7200),)))

    def _start(self, request, free):
        if self._registers and len(free) >= request.servers:
            self._registered += 1
            name, count = f"theirs-{self._registered}", request.servers
            servers = tuple(free.popleft() for _ in range(count))
            spec = JobSpec(request.workload, servers=count, pause=request.pause, external=name)
            self._rig.timed_ask(api.SubmitJob(name, spec, servers))
            self._running.append((self._rig.now + JOB_S, name, servers, free))


def book(rig, booking, notice_s):
    def ask(name, drop_mw):
        start = rig.calendar() + timedelta(seconds=notice_s)
        answers = rig.ask(
            api.SubmitEvent(api.EventRequest(name, 10, 60, drop_mw=drop_mw, start=start))
        )
        rig.run("booking", 5, answers)
        return msgspec.json.decode(answers[0])

    if booking == "none":
        return True
    drop_mw = 0.15 * rig.agents.power_w(rig.now) / 1e6
    if booking == "offer":
        drop_mw = ask("too-much", 1e4)["feasible_mw"]
    return ask("booked", drop_mw)["result"] == "accepted"


def measure(scenario, rate, booking, notice_s=600, registers=True, profile=None):
    rig = Rig(scenario)
    rig.settle()
    booked, scheduler = book(rig, booking, notice_s), Scheduler(rig, scenario.seed, registers)
    for phase, seconds in ("warm", WARM_S), ("timed", TIMED_S):
        rig.profile = phase == "timed" and profile and cProfile.Profile(time.thread_time)
        scheduler.asked = scheduler.granted = 0
        rig.phase, began, asked = phase, rig.now, 0
        for tick in range(seconds * 100):
            while asked < tick * rate / 100:
                asked += 1
                scheduler.ask()
            if tick % 100 == 0:
                scheduler.report()
            if tick % 50 == 0:
                rig.timed_ask(api.GetStatus())
            rig.run(phase, began + (tick + 1) / 100 - rig.now)
            scheduler.step()
    if profile:
        rig.profile.dump_stats(profile)
    return booked, {
        "CPU": (sum(rig.steps_s["timed"]) / TIMED_S, "cores"),
        "longest step": (max(rig.steps_s["timed"]), "ms"),
        "answered each second": (scheduler.asked / TIMED_S, "", min),
        "granted each second": (scheduler.granted / TIMED_S, "", min),
    }


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--servers", type=shared.positive, default=20_000)
    parser.add_argument("--rate", type=int, default=100, help="starts a second")
    parser.add_argument("--booking", choices=BOOKINGS, default="typical")
    parser.add_argument("--notice", type=float, default=600, help="seconds until the booking")
    parser.add_argument("--only-grants", action="store_true", help="register and end no job")
    parser.add_argument("--profile", type=Path, help="write cProfile's figures")
    given = parser.parse_args()
    run = partial(
        measure,
        rate=given.rate,
        booking=given.booking,
        notice_s=given.notice,
        registers=not given.only_grants,
        profile=given.profile,
    )
    table, scenarios = shared.Table(given), []
    for seed in shared.seeds(given):
        scenario = sized("rated", given.servers, seed)
        jobs = (replace(x, count=int(x.count * BUSY_SHARE)) for x in scenario.jobs)
        scenarios.append(replace(scenario, jobs=tuple(jobs)))
    for scenario, (booked, figures) in shared.side_by_side(table, run, scenarios, 1):
        table.require(booked, f"seed {scenario.seed}: the booking was refused")
        for name, figure in figures.items():
            table.add(name, *figure)
    table.finish()


if __name__ == "__main__":
    main()
