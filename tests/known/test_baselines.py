import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.power.test_booked_drops import JOB_MW
from tests.known.marks import known, setting_up
from tests.lab.backends.simulated.sites import WORK
from wattlease.control.fleet.changes import FROZEN_S
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup


@known("a silent server is taken to go on with its job")
def test_a_baseline_is_right_though_a_job_has_ended_on_one_silent_server_of_twenty():
    live = LiveSite(20)
    silent = live.cluster.servers[3]
    live.cluster.network.cut.update([silent.name])
    live.wait(1)
    silent.agent.hardware.stop("done")
    live.wait(15)
    true_w = np.mean([x.site_w for x in live.cluster.samples if x.t_s > live.world.t_s - 10])
    assert live.event("e", 10, drop_mw=0.001).baseline_mw * 1e6 == pytest.approx(true_w, rel=0.01)


@known("it cannot be told from a coarse meter under a job that waits")
def test_a_baseline_is_right_though_one_meter_has_frozen_at_a_low_reading():
    live = LiveSite(4)
    live.cluster.servers[0].agent.hardware.read_w = lambda: 1300.0
    live.wait(FROZEN_S / 2)
    stated_mw = live.event("e", 10, drop_mw=0.001).baseline_mw
    assert stated_mw == pytest.approx(4 * WORK.busy_w / 1e6, rel=0.02)


@known("a job that has only ever been capped cannot show what it wants")
def test_a_job_that_starts_capped_in_an_earlier_event_makes_up_for_as_much_as_it_wants():
    odd = replace(WORK, name="odd", busy_w=3000, true_busy_w=WORK.busy_w)
    live = LiveSite(8, workloads=(WORK, odd), jobs=(JobGroup("work", 8),))
    live.wait(15)
    with setting_up():
        assert live.event("e", 5, notice_s=45, drop_mw=0.002).result == "accepted"
        assert live.event("first", 5, hold_s=60, drop_mw=0.001).result == "accepted"
        live.end_jobs(2)
        live.wait(5)
        live.ask(api.SubmitJob("new", JobSpec("odd", pause="freeze")))
        live.wait(45)
        assert live.status().jobs["running"] == 7
    assert live.ask(api.GetEvent("e")).fallen_mw == pytest.approx(JOB_MW, rel=0.1)
