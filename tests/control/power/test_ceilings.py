"""Under `ramp_mw_per_min`, a new leader knows from the log what silent servers may hold."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    gentle_site,
    kill,
    largest_change_mw,
    revive,
    silence_hall,
)
from tests.control.ramp.sites import crash, first_servers, throttled_site
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.servers.ceilings import Ceilings
from wattlease_lab.scenario.schema import JobGroup

pytestmark = [pytest.mark.full, pytest.mark.virtual]


def logged_ceilings(live, history_step=0):
    state, inventory = live.leader.ledger.state, live.leader.inventory
    return Ceilings.logged(state.memory.ceilings, inventory, state.history + history_step)


@pytest.mark.parametrize(
    ("drop_mw", "deadline_s", "lost_s", "pause"),
    [
        (0.02, 100, 70, "freeze"),
        (0.02, 100, 110, "freeze"),
        (0.04, 200, 170, "freeze"),
        (0.04, 200, 190, "default"),
    ],
    ids=["in the glide", "in the window", "with jobs at a tenth", "with jobs throttled"],
)
def test_a_hall_that_is_lost_with_the_leader_counts_at_what_it_was_granted(
    drop_mw, deadline_s, lost_s, pause
):
    live = gentle_site(halls=2, jobs=(JobGroup("work", 20, pause=pause),))
    answer = live.event("e", deadline_s, hold_s=30, drop_mw=drop_mw)
    live.wait(lost_s)
    silence_hall(live, "0")
    kill([live.cluster.leader(), *live.cluster.relays])
    revive(live.cluster.relays)  # They have forgotten the hall's last reports.
    live.assert_kept(answer)
    assert largest_change_mw(live) <= LIMIT_MW


@pytest.mark.parametrize("key", ["workloads", "server_types"])
def test_a_site_change_sheds_nothing_for_a_silent_hall(key):
    live = gentle_site(halls=2, changeable=True)
    live.event("e", 200, hold_s=90, drop_mw=0.04)
    live.wait(205)
    silence_hall(live, "0")
    live.wait(12)
    [used] = getattr(live.site_in_force(), key)
    assert live.apply(**{key: (used, replace(used, name="unused"))}).applied
    live.wait(30)
    assert largest_change_mw(live) <= LIMIT_MW


def test_leases_that_ended_while_there_was_no_leader_count_as_ended():
    live = gentle_site(halls=2)
    # Until then, a lease from before the site's first leader could be left.
    live.wait(max(live.cluster.site.longest_grace_s + 10 - live.world.now, 0))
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
        cap_w = np.array([x.oracle.cap_w for x in live.cluster.servers])
        level_w = GPU.idle_w + live.cluster.plant.physics.throttle * (cap_w - GPU.idle_w)
        assert (level_w <= ceilings.cap_w + 0.01).all()
        assert (table.graces.extra_s <= ceilings.grace_s).all()
        assert (live.leader.view().running <= ceilings.run).all()
    assert live.power_mw() > 0.11
    live.wait(20)
    assert logged_ceilings(live) is None


@pytest.mark.parametrize("pause", ["freeze", "default"])
def test_the_log_counts_no_fall_that_is_under_way(pause):
    live = gentle_site(jobs=(JobGroup("work", 20, pause=pause),))
    live.event("first", 10, drop_mw=0.008)  # Deep enough for a meter to show an ignored cap.
    live.wait(4.5)  # So the next fall comes just before the ceilings are renewed.
    live.event("deep", 5, drop_mw=0.05)
    for _ in range(150):
        live.wait(0.1)
        ceilings, view = logged_ceilings(live), live.leader.view()
        most_w = np.where(ceilings.run, ceilings.cap_w, view.inventory.idle_w)
        assert (live.cluster.plant.draws() <= 1.02 * most_w).all()
        assert (ceilings.run | [x.agent.hardware.scan().paused for x in live.cluster.servers]).all()
    assert view.running.all() and ceilings.run.all()
    assert (ceilings.cap_w < GPU.min_cap_w).any()


def test_a_large_fall_is_logged_as_soon_as_it_has_settled():
    live = gentle_site()
    live.event("first", 10, drop_mw=0.002)
    live.wait(4.5)
    live.event("deep", 5, drop_mw=0.05)
    live.wait(0.5)
    held = live.leader.view().throttled
    live.wait(3.5)
    view = live.leader.view()
    held = held & view.throttled & (live.leader.ramp.waiting_w == 0)  # A wanted raise keeps room.
    assert held.any() and (logged_ceilings(live).cap_w <= np.ceil(view.cap_w))[held].all()


def test_the_log_is_never_wrong_about_a_throttle_and_a_new_leader_goes_by_it():
    live = throttled_site(100, mw_per_min=0.5)
    live.take_offer("e", 2, hold_s=60)
    live.wait(13)
    crash(live, first_servers(live, 8))
    for _ in range(500):
        live.wait(0.05)
        ceilings, held = logged_ceilings(live), live.cluster.plant.physics.throttle < 1
        assert (live.cluster.plant.draws() <= 1.02 * ceilings.cap_w)[held].all()
    lost = np.flatnonzero(held & (ceilings.cap_w < GPU.min_cap_w))[:4]
    assert len(lost) == 4
    live.cluster.network.cut.update(live.cluster.site.servers[at].name for at in lost)
    kill([live.cluster.leader(), *live.cluster.relays])
    revive(live.cluster.relays)
    live.wait(5)
    view = live.snapshot()
    assert view.silent[lost].all() and (view.top_cap_w <= ceilings.cap_w)[lost].all()
