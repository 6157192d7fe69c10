"""Under `ramp_mw_per_min`, a new leader knows from the log what silent servers may hold."""

import numpy as np
import pytest

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    gentle_site,
    kill,
    largest_change_mw,
    revive,
    silence_hall,
)
from wattlease.control.servers.ceilings import Ceilings
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def logged_ceilings(live, history_step=0):
    state, site = live.leader.ledger.state, live.leader.inventory.site
    return Ceilings.logged(state.memory.ceilings, site.digest, state.history + history_step)


@pytest.mark.parametrize(
    ("drop_mw", "deadline_s", "lost_s"),
    [(0.02, 100, 70), (0.02, 100, 110), (0.04, 200, 170)],
    ids=["in the glide", "in the window", "with jobs paused"],
)
def test_a_hall_that_is_lost_with_the_leader_counts_at_what_it_was_granted(
    drop_mw, deadline_s, lost_s
):
    live = gentle_site(halls=2)
    answer = live.event("e", deadline_s, hold_s=30, drop_mw=drop_mw)
    live.wait(lost_s)
    silence_hall(live, "0")
    kill([live.cluster.leader(), *live.cluster.relays])
    revive(live.cluster.relays)  # They have forgotten the hall's last reports.
    live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


def test_leases_that_ended_while_there_was_no_leader_count_as_ended():
    live = gentle_site(halls=2)
    answer = live.event("e", 100, hold_s=10, drop_mw=0.02)
    live.wait(10)
    silence_hall(live, "0")
    live.wait(10)
    kill(live.cluster.controllers)
    live.wait(40)
    revive(live.cluster.controllers)
    live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


def test_no_server_is_ever_above_the_log_and_a_free_site_logs_nothing():
    live = gentle_site(halls=2)
    live.event("long", 10, hold_s=70, drop_mw=0.005)
    live.event("deep", 10, hold_s=5, hall="1", drop_mw=0.02)
    live.wait(1)
    assert logged_ceilings(live, history_step=1) is None
    for _ in range(700):
        live.wait(0.1)
        ceilings, table = logged_ceilings(live), live.leader.server_table
        assert (np.array([x.oracle.cap_w for x in live.cluster.servers]) <= ceilings.cap_w).all()
        assert (table.graces.extra_s <= ceilings.grace_s).all()
        assert (live.leader.view().running <= ceilings.run).all()
    assert live.power_mw() > 0.11
    live.wait(20)
    assert logged_ceilings(live) is None


@pytest.mark.parametrize("pause", ["freeze", "default"])
def test_the_log_counts_no_fall_that_is_under_way_and_no_slices(pause):
    live = gentle_site(jobs=(JobGroup("work", 20, pause=pause),))
    live.event("first", 10, drop_mw=0.002)
    live.wait(4.5)  # So the next fall comes just before the ceilings are renewed.
    live.event("deep", 5, drop_mw=0.05)
    for _ in range(150):
        live.wait(0.1)
        ceilings, view = logged_ceilings(live), live.leader.view()
        most_w = np.where(ceilings.run, ceilings.cap_w, view.inventory.idle_w)
        assert (live.cluster.plant.draws() <= 1.02 * most_w).all()
    assert not view.running.all()
    assert ceilings.run.all() == (pause == "default")
