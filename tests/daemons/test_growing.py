"""`wattlease site apply` during a held event, on real daemons."""

import asyncio

import pytest

from tests.lab.backends.simulated.sites import site
from wattlease.model.site import TARGET_SLACK
from wattlease_lab.backends.local.growing import grow
from wattlease_lab.scenario.growth import Growth


@pytest.mark.full
def test_servers_and_a_relay_are_added_and_a_server_removed_with_no_lapse(tmp_path):
    scenario = site(48, layout={"ramp_mw_per_s": 1})
    grown = asyncio.run(grow(Growth(scenario, 2, 1), 0.06, 25, tmp_path))
    assert "applied as revision 2" in grown.printed
    assert (grown.lapses, grown.verdict, grown.servers_after) == (0, "kept", 50)
    assert grown.held_after_s > 0
    assert grown.mean_w <= grown.target_w
    assert grown.most_w <= grown.target_w * (1 + TARGET_SLACK)
