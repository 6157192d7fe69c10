"""A raise whose answer comes late is withdrawn. With no event, that slows nothing."""

import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


def hold_back_the_answer_to_a_raise(live):
    """The leader hears no digest for a second, from the moment at which it orders the raise."""
    table, world = live.leader.server_table, live.world
    while not table.raise_from.any():
        world.run_for(0.001)
    hear, table.hear = table.hear, lambda *_: None
    world.run_for(1.2)
    assert not table.raise_from.any()
    table.hear = hear


@pytest.mark.parametrize("servers", [1, 4])
@pytest.mark.parametrize("pause", ["slice", "freeze"])
def test_a_job_whose_launch_is_answered_late_is_neither_throttled_nor_frozen(pause, servers):
    live = LiveSite(jobs=(JobGroup("work", 10),))
    live.submit("new", servers=servers, pause=pause)
    hold_back_the_answer_to_a_raise(live)
    for _ in range(50):
        assert (live.cluster.plant.throttles() == 1).all()
        assert not live.cluster.samples[-1].paused_servers
        live.wait(0.1)
    assert live.state("new") == "running"


def test_a_server_whose_raise_is_answered_late_keeps_it():
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),))
    event = live.take_offer("e", 10, hold_s=10)
    live.wait(live.seconds(event.end) - live.world.t_s - 0.5)
    before_w = live.cluster.plant.physics.cap_w.copy()
    hold_back_the_answer_to_a_raise(live)
    assert (live.leader.server_table.cap_w > before_w + 100).any()
    live.wait(1)
    assert (live.cluster.plant.physics.cap_w > before_w + 100).any()
