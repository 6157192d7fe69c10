"""Jobs that pause and checkpoint only at safe points, and load that belongs to no job."""

import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec, start
from wattlease_lab.plant.hardware import STEP_VARIABLE, Unregistered

IDLE_W, BUSY_W = 100, 900


def stepping(servers=1, pause="step"):
    """A gang that was launched a second ago, and has a safe point every ten."""
    rig, job = Rig(), spec(servers, pause=pause, pause_s=10, env={STEP_VARIABLE: "10"})
    rig.run(0)
    for rank in range(servers):
        rig.servers[rank].launch(start(3, job, rank))
    rig.run(1)
    return rig


def test_a_pause_waits_for_the_next_safe_point():
    rig = stepping()
    server = rig.servers[0]
    server.pause()
    assert (rig.draw_w(8.8), server.scan().pausing) == (BUSY_W, True)
    assert (rig.draw_w(0.5), server.scan().pausing) == (IDLE_W, False)
    assert server.scan().progress_s == approx(10, abs=0.1)


def test_a_resumed_job_needs_a_whole_step_to_pause_again():
    rig = stepping()
    rig.servers[0].pause()
    rig.run(15)
    rig.servers[0].resume()
    rig.run(0.5)
    rig.servers[0].pause()
    assert (rig.draw_w(9.3), rig.draw_w(0.6)) == (BUSY_W, IDLE_W)


def test_one_ranks_pause_holds_the_gang_at_its_safe_point():
    rig = stepping(2)
    rig.servers[0].pause()
    assert rig.run(12).work_rate == 0
    rig.servers[1].pause()
    assert rig.draw_w(0.25, server=1) == IDLE_W


@pytest.mark.parametrize("pause", ["step", "freeze"])
def test_a_checkpoint_waits_for_the_next_safe_point(pause):
    rig = stepping(pause=pause)
    server = rig.servers[0]
    server.save(2, hold=True)
    rig.run(8.8)
    assert (server.snapshot(2), server.scan().held) == (None, 0)
    assert rig.run(5).work_rate == 0
    assert (server.snapshot(2).progress_s, server.scan().held) == (approx(10, abs=0.1), 2)


def test_a_frozen_job_comes_no_nearer_to_its_safe_point():
    rig = stepping(pause="freeze")
    server = rig.servers[0]
    server.pause()
    assert (rig.draw_w(0.25), rig.draw_w(20)) == (IDLE_W, IDLE_W)
    server.resume()
    server.save(2, hold=False)
    rig.run(8.5)
    assert server.snapshot(2) is None
    rig.run(1)
    assert server.snapshot(2)


def test_unregistered_load_obeys_a_cap_and_no_pause():
    rig = Rig(unregistered=(Unregistered("flat", (0,), until_s=10),))
    server = rig.servers[0]
    server.pause()
    assert (server.scan(), rig.draw_w(1)) == (None, BUSY_W)
    server.set_cap(300)
    assert (rig.draw_w(3), rig.plant.unregistered()) == (300, {0})
    assert (rig.draw_w(7), rig.plant.unregistered()) == (IDLE_W, set())
