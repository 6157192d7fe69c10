import pytest

from wattlease_lab.backends.local.panel import LONGEST_DELAY_S, Panel
from wattlease_lab.backends.local.sandbox import small_scenario
from wattlease_lab.scenario.genesis import site_of

SITE = site_of(small_scenario())


@pytest.fixture
def ends(tmp_path) -> tuple[Panel, Panel]:
    """The fault injector's view, and a daemon's."""
    (tmp_path / "panel").touch()
    return Panel(SITE, str(tmp_path / "panel")), Panel(SITE, str(tmp_path / "panel"))


def test_a_cut_drops_a_nodes_traffic_both_ways_and_no_other(ends):
    injector, gate = ends
    injector.set_cut("gpu-00001", True)
    injector.set_cut("gpu-00001", True)
    assert gate.send("gpu-00001", "relay-0") is None
    assert gate.send("relay-0", "gpu-00001") is None
    assert not gate.receive("relay-0", "gpu-00001")
    assert gate.send("gpu-00002", "relay-0") == 0
    injector.set_cut("gpu-00001", False)
    assert gate.send("gpu-00001", "relay-0") == 0


def test_loss_drops_its_share_and_delays_the_rest(ends):
    injector, gate = ends
    gate.reseed("test")
    injector.set_loss(0.2)
    delays_s = [gate.send("relay-0", "controller-0") for _ in range(5000)]
    assert delays_s.count(None) == pytest.approx(1000, abs=100)
    assert 0.9 * LONGEST_DELAY_S < max(filter(None, delays_s)) <= LONGEST_DELAY_S
    injector.set_loss(None)
    assert gate.send("relay-0", "controller-0") == 0


def test_a_restart_between_two_looks_still_shows(ends):
    injector, pack = ends
    before = pack.lives["agent"][3]
    injector.set_alive("agent", 3, False)
    injector.set_alive("agent", 3, True)
    assert pack.lives["agent"][3] == before + 2
