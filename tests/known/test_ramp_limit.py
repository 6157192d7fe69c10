"""Rises that the ramp's budget does not hold. Those of ended slices are in test_events.py."""

import pytest

from tests.control.live import LiveSite
from tests.known.marks import known, setting_up
from tests.known.test_events import RAMP_W, steepest_w
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.full
@known("a cut-off server does not slice, and at the whole offer no job can fill its gap")
def test_the_limit_holds_when_servers_of_one_phase_are_cut_off_as_slices_begin():
    sliced = (JobGroup("work", 100, pause="default"),)
    live = LiveSite(100, jobs=sliced, layout={"ramp_mw_per_s": RAMP_W / 1e6})
    while not live.status().steady:
        live.wait(1)
    jobs = sorted(live.leader.ledger.state.jobs.values(), key=lambda job: job.phase_s)
    live.cluster.network.cut.update(job.servers[0] for job in jobs[:5])
    with setting_up():
        live.take_offer("e", 2, hold_s=12)
    live.wait(3)
    since_s = live.world.t_s
    live.wait(10)
    assert steepest_w(live, since_s) <= RAMP_W
