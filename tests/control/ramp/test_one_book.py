"""Every rise asks the one book, and nothing else reads the limit."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_ramp import quiet_book, steepest_w, take
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease import control
from wattlease.control.ramp.claims import Cause, Priority, RiseClaims
from wattlease.control.swing_sums import Swings
from wattlease.model import api
from wattlease.model.tasks import Save
from wattlease_lab.scenario.schema import JobGroup


def test_one_file_of_the_leader_reads_the_ramp_limit():
    sources = Path(control.__file__).parent.rglob("*.py")
    assert [path.name for path in sources if ".ramp_mw_per_" in path.read_text()] == [
        "ramp_limit.py"
    ]


def test_a_promised_claim_that_waits_keeps_the_others_out_until_it_is_granted():
    book, each_w = quiet_book(), np.full(5, 1e5)

    def write(now):
        claims = RiseClaims.steps(Cause.WRITE, np.array([6e5]), now, now, Priority.PROMISED)
        return book.grant(claims, now)

    assert take(book, each_w, 10.0) == 5
    assert write(10.2) == 0
    assert take(book, each_w, 10.4) == 0
    assert write(11.6) == 1
    assert take(book, each_w, 11.8) == 3


def test_a_claim_for_a_later_time_takes_room_only_from_then():
    book, each_w = quiet_book(), np.full(9, 1e5)
    assert book.grant(RiseClaims.steps(Cause.BOOT, each_w, 15.0, 16.0), 10.0) == 9
    assert [take(book, each_w, now) for now in (10.2, 14.0, 16.9, 17.3)] == [9, 0, 1, 8]


def test_a_raise_needs_room_for_the_swing_that_it_frees():
    freed_w = np.cumsum(np.full(9, 1e5))
    assert take(quiet_book(), np.full(9, 1e5), 10.0, swings=Swings(freed_w, freed_w)) == 4


@pytest.mark.parametrize("limit_w", [17_600, 18_500, 19_500])
def test_gangs_whose_ranks_wait_for_each_other_are_launched_within_the_limit(limit_w):
    """Each gang is launched in parts, and rises by 17.5 kW once its last rank has joined."""
    at_lowest_cap, idle = (replace(WORK, busy_w=x) for x in (GPU.min_cap_w, GPU.idle_w))
    live = LiveSite(24, jobs=(JobGroup("work", 1),), layout={"ramp_mw_per_s": limit_w / 1e6})
    for number, servers in enumerate((5, 1, 1, 5, 1, 1, 5, 1, 1)):
        live.submit(f"job{number}", servers=servers, pause="never")
    physics, step = live.cluster.plant.physics, live.cluster.plant.physics.evaluate

    def with_waiting_ranks(*given):
        for gang in list(live.leader.allocations.servers_of.values())[1:]:
            for column in gang:
                physics.load(column, at_lowest_cap if physics.running[gang].all() else idle, 0.0)
        return step(*given)

    physics.evaluate = with_waiting_ranks
    live.wait(40)
    assert physics.running.sum() == 22
    assert steepest_w(live, 0) <= limit_w


def test_a_large_gang_that_keeps_the_pace_of_its_slowest_server_is_uncapped_within_the_limit():
    jobs = (JobGroup("work", 1, nodes=20, pausable=False, checkpoint_every_s=1e6),)
    live = LiveSite(20, jobs=jobs, layout={"ramp_mw_per_s": 0.01})
    physics, step = live.cluster.plant.physics, live.cluster.plant.physics.evaluate
    end_s = live.seconds(live.take_offer("e", 10, hold_s=2).end)
    live.wait(11)

    def in_step(*given):
        draw_w, speed = step(*given)
        return np.full_like(draw_w, draw_w.min()), speed

    physics.evaluate = in_step
    live.wait(30)
    assert live.power_mw() * 1e6 == pytest.approx(20 * WORK.busy_w)
    assert steepest_w(live, end_s) <= 10_000


def test_a_gang_that_was_frozen_comes_back_within_the_limit():
    live = LiveSite(6, jobs=(JobGroup("work", 1),), layout={"ramp_mw_per_s": 0.0125})
    live.submit("gang", servers=3, pause="freeze")
    physics, step, froze = live.cluster.plant.physics, live.cluster.plant.physics.evaluate, []
    while physics.running.sum() < 4:
        live.wait(0.05)
    gang = live.leader.allocations.servers_of[2]

    def with_waiting_ranks(*given):
        draw_w, speed = step(*given)
        draw_w[gang] = draw_w[gang].min()
        froze.append(not physics.running[gang].any())
        return draw_w, speed

    physics.evaluate = with_waiting_ranks
    live.wait(20)
    assert not any(froze)
    live.take_offer("e", 10, hold_s=5)
    live.settle(at_least_s=30)
    assert any(froze) and physics.running[gang].all()
    assert steepest_w(live, 0) <= 12_500


def test_a_save_that_is_asked_for_again_has_room_for_its_writes_again():
    live = LiveSite(4, jobs=(JobGroup("work", 4, checkpoint_every_s=1e6),))
    leader, clock, give = live.leader, live.cluster.leader().clock, live.leader.grants.give
    booked_w = []

    def lose_saves(server, task):
        if isinstance(task, Save):
            booked_w.append(leader.ramp.book.most_ordered_w(clock.read() + 0.5))
        else:
            give(server, task)

    leader.grants.give = lose_saves
    live.ask(api.CheckpointJob(live.cluster.genesis.running[0].id))
    live.wait(4)
    assert len(booked_w) > 4 and min(booked_w) >= GPU.checkpoint_w
