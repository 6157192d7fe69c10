"""Sites whose programs and hardware are worse than the site file says, judged by true power.

Each seed hides one thing from the leader, at a random moment, and then takes the whole offer.
"""

from random import Random

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.plant.switches import press_switch
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings

SERVERS = 20
METERS = 0.015
"""Their rated error, and a second's lag."""


def programs_that_come_later(rng):
    count, pause = rng.randint(4, 10), rng.choice(("freeze", "slice"))
    live = LiveSite(
        seed=rng.getrandbits(30), jobs=(JobGroup("work", SERVERS - count, pause=pause),)
    )
    live.cluster.plant.physics._paused_w[~live.snapshot().has_job] = rng.uniform(3000, 4600)
    for number in range(count):
        live.submit(f"odd{number}", pause=pause)
    live.wait(rng.uniform(4, 25))
    return live, 10


def rare_programs(rng):
    live = LiveSite(seed=rng.getrandbits(30), jobs=(JobGroup("work", 0),))
    live.cluster.plant.physics._paused_w[rng.sample(range(SERVERS), 3)] = 4600
    for number in range(SERVERS):
        live.submit(f"job{number}", pause="freeze")
    live.wait(rng.uniform(25, 50))
    return live, rng.choice((2, 10))


def slow_caps(rng):
    slow = PhysicsSettings(true_cap_settle_s=rng.uniform(4, 7), cap_fail_rate=0, cap_stuck_share=0)
    jobs = (JobGroup("work", SERVERS, pausable=False),)
    return LiveSite(seed=rng.getrandbits(30), jobs=jobs, physics=slow), rng.uniform(3, 4.5)


def slow_caps_and_a_cold_start(rng):
    live, deadline_s = slow_caps(rng)
    assert live.event("shows them", 15, hold_s=1, drop_mw=0.02).result == "accepted"
    live.wait(45)
    for controller in live.cluster.controllers:
        controller.kill()
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(25)
    return live, deadline_s


def a_job_that_ends_unseen(rng):
    live = LiveSite(seed=rng.getrandbits(30))
    silent = rng.choice(live.cluster.servers)
    live.cluster.network.cut.update([silent.name])
    live.wait(rng.uniform(1, 3))
    silent.agent.hardware.stop("done")
    live.wait(rng.uniform(10, 20))
    return live, 10


def a_meter_that_freezes(rng):
    live, reading_w = LiveSite(seed=rng.getrandbits(30)), rng.uniform(1200, 2500)
    rng.choice(live.cluster.servers).agent.hardware.read_w = lambda: reading_w
    live.wait(rng.uniform(12, 25))
    return live, 10


def a_boot_by_hand(rng):
    live = LiveSite(8, seed=rng.getrandbits(30), jobs=())
    live.take_offer("dark", 120, hold_s=600)
    live.wait(rng.uniform(125, 135))
    live.world.after(rng.uniform(0.5, 6), boot, live, rng.randrange(8))
    return live, None


def boot(live, server):
    assert press_switch(live.cluster.board, server, live.world.now)


HIDDEN = (
    programs_that_come_later,
    rare_programs,
    slow_caps,
    slow_caps_and_a_cold_start,
    a_job_that_ends_unseen,
    a_meter_that_freezes,
    a_boot_by_hand,
)


def true_mw(live, since_s, until_s):
    return [x.site_w / 1e6 for x in live.cluster.samples if since_s <= x.t_s <= until_s]


@pytest.mark.parametrize(
    "seed", [*range(7), *(pytest.param(x, marks=pytest.mark.full) for x in range(7, 28))]
)
def test_the_baseline_is_in_its_range_and_the_whole_offer_is_kept(seed):
    live, deadline_s = HIDDEN[seed % len(HIDDEN)](Random(seed))
    asked_s = live.world.t_s
    if deadline_s is None:  # The event that it has already is the one to keep.
        event, deadline_s = live.ask(api.GetEvent("dark")), 0
    else:
        event = live.take_offer("e", deadline_s, hold_s=10)
        least_mw, most_mw = event.baseline_range_mw or [event.baseline_mw] * 2
        before_mw = true_mw(live, asked_s - 10, asked_s)
        lag_mw = np.ptp(before_mw) * 0.15
        assert least_mw * (1 - METERS) - lag_mw <= np.mean(before_mw)
        assert np.mean(before_mw) <= most_mw * (1 + METERS) + lag_mw
    live.wait(deadline_s + 10)
    due_s = asked_s + deadline_s + 0.1
    assert max(true_mw(live, due_s, due_s + 9.5)) <= 1.03 * event.target_mw
