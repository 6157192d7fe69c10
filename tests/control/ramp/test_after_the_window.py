"""Once a window has ended, no rise passes the ramp limit though sliced servers are cut off.

The five servers of each fault have neighbouring phases, and slices of 0.28 of the limit each.
"""

import numpy as np
import pytest

from tests.control.power.test_gaps import RAMP_W, by_phase
from tests.control.power.test_spare_gangs import site_of_gangs

pytestmark = pytest.mark.full


def steepest_after_w(live, since_s):
    """Between any two samples that are at most a second apart."""
    power_w = np.array([each.site_w for each in live.cluster.samples if each.t_s > since_s])
    return max((power_w[apart:] - power_w[:-apart]).max() for apart in range(1, 21))


def of_one_phase(live):
    return [job.servers[0] for job in by_phase(live)[:5]]


def take_whole_offer(live):
    """The event, and the time of its end."""
    event = live.take_offer("e", 2, hold_s=12)
    return event, live.seconds(event.end)


def wait_until(live, t_s):
    live.wait(t_s - live.world.t_s)


@pytest.mark.parametrize("after_s", [-1, 6])
def test_servers_that_missed_their_pauses_come_back(after_s):
    live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W)
    live.cluster.network.cut.update(of_one_phase(live))
    event, end_s = take_whole_offer(live)
    wait_until(live, end_s + after_s)
    live.cluster.network.cut.clear()
    wait_until(live, end_s + 14)
    assert not live.snapshot().silent.any()
    assert steepest_after_w(live, end_s) <= RAMP_W
    live.assert_kept(event)


@pytest.mark.parametrize(("cut_s", "killed_s"), [(-5, -0.2), (-1, 0.5), (0.5, -0.2)])
def test_sliced_servers_are_cut_off_and_the_leader_is_killed(cut_s, killed_s):
    live = site_of_gangs(pairs=0, lone=100, ramp_w=RAMP_W)
    _, end_s = take_whole_offer(live)
    cut = live.cluster.network.cut
    faults = {cut_s: lambda: cut.update(of_one_phase(live))}
    faults[killed_s] = lambda: live.cluster.leader().kill()
    for after_s in sorted(faults):
        wait_until(live, end_s + after_s)
        faults[after_s]()
    wait_until(live, end_s + 14)
    cut.clear()
    live.wait(8)
    assert steepest_after_w(live, end_s) <= RAMP_W


def test_other_jobs_stay_sliced_for_as_long_as_silent_servers_need_them():
    live = site_of_gangs(pairs=0, lone=30, ramp_w=RAMP_W)
    _, end_s = take_whole_offer(live)
    wait_until(live, end_s - 1)
    live.cluster.network.cut.update(of_one_phase(live))
    live.wait(200)
    assert steepest_after_w(live, end_s) <= RAMP_W
    assert 5 < (~live.snapshot().run).sum() <= 15
    live.cluster.network.cut.clear()
    live.wait(90)
    assert live.snapshot().run.all()
    assert steepest_after_w(live, end_s) <= RAMP_W
