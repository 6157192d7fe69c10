"""What may be taken as proved of power that nobody has just read."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.metering.outage import proved_w


def test_tallies_prove_the_lower_of_two_neighbours_and_nothing_across_a_gap():
    at, fresh_w = np.array([0.0, 0.5, 7.0, 7.5]), np.array([100.0, 90.0, 20.0, 20.0])
    least_w = proved_w(np.array([0.25, 1.0, 7.25]), at, fresh_w)
    assert least_w == pytest.approx([87.3, 0, 19.4])


@pytest.mark.parametrize("heard_by_this_leader", [True, False])
def test_a_silent_job_is_known_to_run_on_only_if_no_other_leader_could_have_paused_it(
    heard_by_this_leader,
):
    live = LiveSite()
    live.event("e", 1, limit_mw=1.0)
    live.wait(1)
    for server in live.cluster.servers[:5]:
        live.cluster.network.cut[server.name] += 1
    live.wait(4)
    live.leader.fleet.readings["term"][:5] -= not heard_by_this_leader
    live.wait(2)
    silent_w = live.leader.history.seconds[-1].least_w[-1] - 15 * 6100
    assert (silent_w > 2 * 5 * GPU.idle_w) == heard_by_this_leader
