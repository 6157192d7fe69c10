"""A job whose slices have moved runs in its former ones too, which says nothing about its stop."""

import pytest

from tests.agent.fakes import Bench
from tests.agent.test_slices import PHASES, SlicedMachine, hold
from wattlease.model.slices import PERIOD_S, Pattern
from wattlease.model.tasks import MeasureStop, StopMeasured

MOVE_S = 1.1


class MovedMachine(SlicedMachine):
    moved_at, tells = float("inf"), True

    def _former_for_s(self, at):
        return self.rank.pattern.doubled_for_s(at - self.moved_at) if at >= self.moved_at else 0.0

    def runs_at(self, at):
        in_former = self.rank.pattern.runs_at(at + self.offset_s - MOVE_S)
        return super().runs_at(at) or (in_former and self._former_for_s(at) > 0)

    def pause(self):
        super().pause()
        self.resumed_at = float("inf")

    def scan(self):
        self.rank.former_for_s = self._former_for_s(self.clock()) * self.tells * self.rank.paused
        return self.rank


def resume_briefly(bench):
    bench.grant(400, rise=True)
    bench.wait(0.1)
    return bench


def restart_the_agent(bench):
    machine, now = bench.machine, bench.now
    restarted = Bench(machine, seed=2, now=now, first_s=0)
    machine.clock = lambda: restarted.now
    while not restarted.reports:
        restarted.wait(0.05)
    return restarted


def step_the_calendar(bench):
    bench.machine.offset_s += MOVE_S
    bench.machine.tells = False
    return bench


@pytest.mark.parametrize("upset", [resume_briefly, restart_the_agent, step_the_calendar])
def test_a_former_slice_is_not_measured_as_a_late_stop(upset):
    for phase_s in PHASES[::2]:
        machine = MovedMachine(Pattern(PERIOD_S, 0.62, phase_s))
        first = Bench(machine)
        machine.clock = lambda first=first: first.now
        hold(first, 6)
        machine.moved_at = first.now
        bench = upset(first)
        bench.grant(400, False, tasks=(MeasureStop(machine.rank.token, 1, 900, 900),))
        hold(bench, 10)
        answer = next(x for x in bench.replies if isinstance(x, StopMeasured))
        assert answer.measure.overrun_s == pytest.approx(0, abs=0.05)
