"""Real daemons on simulated devices, from shadow mode to control, maintenance and off again."""

import os
import time

import pytest

from tests.daemons.installed import Rehearsal
from tests.daemons.test_installed import wait_for
from wattlease.daemons.assignments import AssignmentFile
from wattlease.model.api import SetControl

LAPSE_S = 7
"""Longer than a lease, and the guard's wait after it."""


@pytest.fixture
def site():
    with Rehearsal(shadow=True) as site:
        yield site


@pytest.mark.full
def test_shadow_mode_changes_no_cap_and_control_can_be_switched_on_and_off(site):
    for name in "ab":
        site.run_job(name, pause="never")
    time.sleep(11)  # For a baseline.
    terms = "--drop 300W --within 10s --hold 1h"
    refusal = site.say(f"event submit --id first {terms}", code=3)
    assert "shadow mode" in refusal and "Would be accepted" in refusal
    assert "simulated" in site.say("status") and "WOULD BE FIRM" in site.say("offer")
    site.stop("controller")
    site.stop("agent", "n1")
    time.sleep(LAPSE_S)
    site.start("controller")
    site.start("agent", "n1")
    wait_for(lambda: site.client.status().servers.leased == 2)
    assert site.caps() == [None, None] and not site.ever_capped()

    assert "whole site is under control" in site.say("control on")
    wait_for(lambda: site.client.offer().firm[2].firm_mw > 300e-6)
    assert site.caps() == [site.kind.peak_w] * 2
    site.say(f"event submit --id second {terms}")
    wait_for(lambda: any(cap_w and cap_w < 1300 for cap_w in site.caps()))
    assert "second" in site.say("control off", code=3)
    assert site.client.event("second").state != "cancelled"
    site.say("control off --break second")
    wait_for(lambda: site.caps() == [None, None])
    site.stop("controller")
    site.stop("agent")
    site.stop("guard", "n0")
    (site.folder / "n0/watchdog").unlink()  # As at a boot.
    site.start("guard", "n0")
    time.sleep(LAPSE_S)
    assert site.caps() == [None, None]


@pytest.mark.full
def test_maintenance_caps_nothing_until_it_is_over(site):
    site.say("control on")
    server = site.run_job("j").servers[0]
    wait_for(lambda: site.cap(server) == site.kind.peak_w)
    assert "can be stopped" in site.say("maintenance start --for 1h")
    site.stop("controller")
    site.stop("relay")
    until = time.monotonic() + 2 * LAPSE_S
    while time.monotonic() < until:
        assert site.cap(server) == site.kind.peak_w
        time.sleep(0.1)
    site.start("relay")
    site.start("controller")
    assert "planned maintenance" in site.say("offer")
    assert "no maintenance" in site.say("maintenance end")
    site.stop("controller")
    wait_for(lambda: site.cap(server) == site.kind.min_cap_w, 2 * LAPSE_S)


@pytest.mark.full
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can release a server")
def test_a_server_is_not_released_while_a_live_cluster_counts_on_its_cap(site):
    def release(name, code):
        site.stop("agent", name)
        site.stop("guard", name)
        files = f"--site site.toml --keys secrets/nodes/{name} --state {name}"
        return site.say(f"release {files} --spread 0s", code)

    site.say("control on")
    wait_for(lambda: site.client.status().steady)
    first, second = (AssignmentFile(site.folder / name) for name in ("n0", "n1"))
    wait_for(lambda: not (first.committed or first.read().shadow or second.read().shadow))
    assert "would go on counting" in release("n0", code=1)
    site.client.set_control(SetControl(False))
    wait_for(lambda: second.read().shadow and not second.committed)
    assert "is released" in release("n1", code=0)
    assert not first.read().shadow and "is released" in release("n0", code=0)
