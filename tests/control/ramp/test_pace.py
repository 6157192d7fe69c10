"""Power comes back at most of the ramp limit, where caps have been timed and jobs do not swing."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest
from msgspec import structs

from tests.control.live import LiveSite
from tests.control.power.test_ramp import SITE, STEP_S, quiet_book, steepest_w
from wattlease.control.ramp.claims import Cause, Course, RiseClaims
from wattlease_lab.scenario.schema import JobGroup

SECOND = round(1 / STEP_S)


class Recovery:
    """A book, and servers that take what it grants and acknowledge it 10 ms later."""

    def __init__(self):
        self._book, self._unanswered = quiet_book(), []
        self._times = np.arange(0, 40, STEP_S)
        self.power_w = np.zeros(len(self._times))

    def ask(self, now, servers, course, late_s, takes_s):
        for claims, heard in (each for each in self._unanswered if each[1] <= now):
            self._book.narrow(claims, np.full(len(claims), heard))
        self._unanswered = [each for each in self._unanswered if each[1] > now]
        watts = np.outer(np.arange(len(Course)) == course, np.full(servers, 2000.0))
        claims = RiseClaims(Cause.RAISE, watts, now, now + SITE.timing.raise_s)
        if count := self._book.grant(claims, now):
            self._unanswered.append((replace(claims, watts=watts[:, :count]), now + late_s + 0.01))
            self.power_w += count * 2000 * np.clip((self._times - now - late_s) / takes_s, 0, 1)

    @property
    def steepest_w(self):
        return (self.power_w[SECOND:] - self.power_w[:-SECOND]).max()


@pytest.mark.parametrize("takes_s", [STEP_S, 0.3, 0.7, 1.3, 2.0, 2.5, 5.0])
def test_timed_caps_return_at_four_fifths_of_the_limit_whatever_speed_they_share(takes_s):
    recovery = Recovery()
    for now in np.arange(4, 34, 0.2):
        recovery.ask(now, 2000, Course.TIMED_CAP, 0.005, takes_s)
    assert recovery.steepest_w <= 1e6 + 1
    assert recovery.power_w[-1] > 0.8 * 30e6


@pytest.mark.parametrize("seed", range(20))
def test_no_mix_of_acknowledged_rises_passes_the_limit(seed):
    rng, recovery, now = Random(seed), Recovery(), 0.0
    shared_s = rng.choice((STEP_S, rng.uniform(0, 2.5)))
    ordered = Course.STEP, Course.CAP, Course.TIMED_CAP
    while now < 30:
        course, late_s = rng.choice(ordered), rng.choice((0, 0.1, SITE.timing.raise_s))
        takes_s = rng.choice((STEP_S, 0.2)), rng.choice((STEP_S, 2.0)), shared_s
        recovery.ask(now, rng.choice((20, 2000)), course, late_s, takes_s[course])
        now += rng.uniform(0.05, 0.5)
    assert recovery.steepest_w <= 1e6 + 1


@pytest.mark.parametrize("true_s", [2.0, 0.01])
def test_caps_count_as_alike_only_if_they_were_seen_to_fall_gradually(true_s):
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    physics = live.cluster.plant.physics
    physics._ratings = structs.replace(physics._ratings, cap_settle_s=true_s)
    live.wait(20)
    live.take_offer("e", 10, hold_s=2)
    live.wait(9)
    live.cluster.leader().kill()
    live.wait(20)
    assert live.snapshot().inventory.timed_alike.tolist() == [true_s > 1]


def test_a_capped_site_comes_back_at_four_fifths_of_the_limit():
    jobs, limit_w = (JobGroup("work", 150, pausable=False, checkpoint_every_s=1e6),), 30_000
    live = LiveSite(150, jobs=jobs, layout={"ramp_mw_per_s": limit_w / 1e6})
    end_s = live.seconds(live.take_offer("e", 10, hold_s=2).end)
    live.wait(30)
    t_s, power_w = np.array([(x.t_s, x.site_w) for x in live.cluster.samples if x.t_s > end_s]).T
    rise_w = power_w[-1] - power_w[0]
    from_s, to_s = np.interp((0.1, 0.9), (power_w - power_w[0]) / rise_w, t_s)
    assert rise_w > 5 * limit_w
    assert 0.8 * rise_w / (to_s - from_s) >= 0.8 * limit_w
    assert steepest_w(live, 0) <= limit_w
