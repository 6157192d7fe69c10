"""The speed that an agent reports teaches the leader what a cap costs, so it holds no stall."""

import pytest

from tests.agent.fakes import Bench
from wattlease.model.tasks import Release, Save


def work(bench, seconds):
    for _ in range(round(seconds * 10)):
        bench.grant(rise=True)
        bench.machine.rank.progress_s += 0.1
        bench.wait(0.1)


@pytest.mark.parametrize("before_s", [8.0, 8.2, 8.4, 8.6, 8.8])
def test_a_save_that_falls_between_two_readings_is_no_slowdown(before_s):
    bench = Bench()
    work(bench, before_s)
    bench.grant(tasks=[Save(7, 20, False, ("a", "b"))])
    bench.wait(0.5)
    bench.machine.transfers[0].finished = True
    bench.wait(0.1)
    bench.grant(tasks=[Release(7, 20, 20)])
    work(bench, 10)
    assert bench.report.speed == pytest.approx(1, abs=0.02)
