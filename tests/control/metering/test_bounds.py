"""What may be taken as proved of power that nobody has just read."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.bounds.readings import ReadTerms
from wattlease.control.bounds.tallied import Told, proved_by_any_w, proved_w


def test_tallies_prove_the_lower_of_two_neighbours_and_nothing_across_a_gap():
    at, fresh_w = np.array([0.0, 0.5, 7.0, 7.5]), np.array([100.0, 90.0, 20.0, 20.0])
    least_w = proved_w(np.array([0.25, 1.0, 7.25]), at, fresh_w)
    assert least_w == pytest.approx([87.3, 0, 19.4])


def told(at):
    power_w = np.full(len(at), 100.0)
    return Told(np.array(at), power_w, power_w, power_w)


def test_one_relay_proves_what_the_other_missed_but_nothing_beyond_its_own_tallies():
    series = [told([0, 1.1, 5]), told([0.3, 0.8, 1.3])]
    least_w = proved_by_any_w(np.array([0.1, 0.5, 1, 3]), series)
    assert least_w == pytest.approx([0, 97, 97, 0])


@pytest.mark.parametrize(("reachable", "least_w"), [(True, GPU.idle_w), (False, GPU.off_w)])
def test_a_silent_server_is_known_to_draw_only_what_its_switch_shows(reachable, least_w):
    live = LiveSite()
    for server in live.cluster.servers[:5]:
        live.cluster.network.cut[server.name] += 1
        live.cluster.plant.set_cut(server.index, not reachable)
    live.wait(12)
    terms = ReadTerms(live.snapshot())
    low_w, high_w = terms.low_w(), terms.level_w
    assert low_w[:5] == pytest.approx(least_w)
    assert high_w[:5] == pytest.approx(GPU.min_cap_w, rel=0.01)
