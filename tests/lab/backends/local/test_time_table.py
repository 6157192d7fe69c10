"""A drill's table of where the time went."""

import asyncio
import subprocess
import sys
from datetime import UTC, datetime

import pytest

from tests.lab.backends.simulated.sites import site
from wattlease.model.timeline import Confirmations, Timeline
from wattlease.system import clock
from wattlease_lab.backends.local.sampler import Counts, SampleProcesses, Samples
from wattlease_lab.backends.local.time_table import TimeRecords, time_table
from wattlease_lab.backends.local.timing import Sampled, Timed
from wattlease_lab.checks.figures import EventFigures
from wattlease_lab.driver.pipe import Helper
from wattlease_lab.record import DrillRecord, EventSent, MeterTrace

OFFSETS_S = [step / 10 for step in range(31)]
TIMELINE = Timeline(
    datetime(2030, 1, 1, tzinfo=UTC),
    "c1",
    *(0.1, 0.15, 0.2, 0.7, 0.9, 0.8),
    servers=Confirmations(100, 0, 0.4, 0.6, 0.65, ()),
    waits_s={"quorum": 0.01, "disk": 0.1},
)


def steadily(group, processes, user, kernel, queued=0.0, on_disk=0.0):
    shares = user + kernel, queued, user, kernel
    counts = [Counts(*(share * t_s for share in shares), on_disk) for t_s in OFFSETS_S]
    return Sampled(9.0, group, processes, OFFSETS_S, counts)


def test_each_roles_time_and_each_limit_follow_from_what_was_seen():
    sampled = [
        steadily("c1", 1, 0.6, 0.2),
        steadily("c0", 1, 0.1, 0.0, on_disk=0.5),
        steadily("relay", 3, 0.1, 0.1, queued=0.4),
        steadily("relay", 1, 0.5, 0.1),
    ]
    record = DrillRecord(MeterTrace.from_rows([[0]]), [EventSent(10.0, "e", 10.0, 10, 5, None, 1)])
    figures = [EventFigures("e", "accepted", 1.0, 3.0, 3.0, 2.0, None)]
    seen = TimeRecords(sampled, [Timed(10.05, "e", TIMELINE)])
    (event,) = time_table(site(), record, figures, seen).events
    shares = {x.role: (x.computing, x.kernel, x.disk, x.queued, x.idle) for x in event.roles}
    assert shares == {
        "leader": pytest.approx((0.6, 0.2, 0.1, 0, 0.1)),
        "follower": pytest.approx((0.1, 0, 0.5, 0, 0.4)),
        "relay": pytest.approx((0.2, 0.1, 0, 0.3, 0.4)),
    }
    relays = event.roles[-1]
    assert (relays.processes, relays.since_s, relays.until_s) == pytest.approx((4, 0.25, 0.65))
    assert event.answer_limit.total_s == pytest.approx(4 * 0.01 + 0.1 + 0.1 * 0.4)
    assert (event.reach_limit_s, event.return_limit_s) == pytest.approx((0.2, 19))


def test_the_sampler_tells_computing_from_the_kernel_and_from_waiting(tmp_path):
    programs = {
        "computing": "while True: pass",
        "kernel": "import os\nwhile True: os.urandom(1 << 20)",
        "waiting": "input()",
    }

    async def sample(pids):
        helper = await Helper.start(SampleProcesses.__module__, tmp_path / "log", print)
        await helper.ask(SampleProcesses(pids, [], clock.now() + 1), Samples)  # While they start.
        samples = await helper.ask(SampleProcesses(pids, [], clock.now() + 1), Samples)
        await helper.close()
        return samples.counts

    running = {
        name: subprocess.Popen([sys.executable, "-Sc", code], stdin=subprocess.PIPE)
        for name, code in programs.items()
    }
    with subprocess.Popen(["true"]) as ended:
        pids = {name: [each.pid] for name, each in running.items()} | {"ended": [ended.pid]}
    try:
        counts = asyncio.run(sample(pids))
    finally:
        for each in running.values():
            each.kill()
            each.communicate()
    assert counts["computing"][-1].user_s > 2 * counts["computing"][-1].kernel_s
    assert counts["kernel"][-1].kernel_s > 2 * counts["kernel"][-1].user_s
    assert counts["kernel"][-1].on_core_s > counts["kernel"][0].on_core_s
    assert counts["waiting"][-1] == counts["waiting"][0] and counts["ended"][-1].on_core_s == 0
