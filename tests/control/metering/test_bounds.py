"""What may be taken as proved of power that nobody has just read."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.bounds.readings import ReadTerms
from wattlease.control.bounds.tallied import proved_w


def test_tallies_prove_the_lower_of_two_neighbours_and_nothing_across_a_gap():
    at, fresh_w = np.array([0.0, 0.5, 7.0, 7.5]), np.array([100.0, 90.0, 20.0, 20.0])
    least_w = proved_w(np.array([0.25, 1.0, 7.25]), at, fresh_w)
    assert least_w == pytest.approx([87.3, 0, 19.4])


@pytest.mark.parametrize(("reachable", "least_w"), [(True, GPU.idle_w), (False, GPU.off_w)])
def test_a_silent_server_is_known_to_draw_only_what_its_switch_shows(reachable, least_w):
    live = LiveSite()
    for server in live.cluster.servers[:5]:
        live.cluster.network.cut[server.name] += 1
        live.cluster.plant.set_cut(server.index, not reachable)
    live.wait(12)
    terms = ReadTerms(live.snapshot(), ())
    low_w, high_w = terms.low_w(), terms.level_w
    assert low_w[:5] == pytest.approx(least_w)
    assert high_w[:5] == pytest.approx(GPU.min_cap_w, rel=0.01)
