"""A site with Slurm on some servers, and Kubernetes on the others."""

import numpy as np
import pytest

from tests.control.jobs.test_scheduler_gate import request_for, send
from tests.control.live import DAY_S, LiveSite
from tests.lab.backends.simulated.sites import site
from wattlease.model import api
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import JobGroup

NAMES = tuple(server.name for server in Genesis(site(20)).site.servers)
OWN = {"slurm": NAMES[:14], "kubernetes": NAMES[14:]}
BOTH = {"slurm": {}, "kubernetes": {"servers": ",".join(OWN["kubernetes"])}}


def report(live, scheduler, busy=(), left_s=None, **terms):
    occupied = (api.Occupied(busy, left_s),) if busy else ()
    return live.ask(api.ReportOccupancy(occupied, scheduler=scheduler, **terms))


@pytest.fixture
def live():
    """All of Slurm's servers are busy, and those of Kubernetes are free."""
    live = LiveSite(sections=BOTH, jobs=(JobGroup("work", 14),))
    for scheduler in OWN:
        report(live, scheduler)
    return live


@pytest.mark.parametrize(("alive", "dead"), [tuple(OWN), tuple(OWN)[::-1]])
def test_one_adapters_reports_do_not_hide_the_others_silence(live, alive, dead):
    for _ in range(6):
        live.wait(1)
        report(live, alive)
    assert live.status().silent_schedulers == [dead]
    assert "adapter is silent" in live.event("e", 10, notice_s=15, drop_mw=0.02).reason


def test_status_says_whose_fault_it_is_until_that_adapter_recovers(live):
    report(live, "slurm", fault="no hold")
    report(live, "kubernetes")
    assert live.status().scheduler_fault == "slurm: no hold"
    report(live, "slurm")
    live.wait(1)
    assert live.status().scheduler_fault is None


def test_each_report_replaces_only_its_own_schedulers_servers(live):
    report(live, "slurm", NAMES[:2], left_s=600)
    report(live, "kubernetes", NAMES[-3:])
    report(live, "slurm", (NAMES[0], NAMES[-4]), left_s=600)
    assert np.flatnonzero(live.snapshot().allocations.unregistered).tolist() == [17, 18, 19]
    report(live, "kubernetes")
    seen = live.snapshot()
    assert np.flatnonzero(np.isfinite(seen.ends_at)).tolist() == [0]
    assert not seen.allocations.unregistered.any()


def test_slurms_report_does_not_close_the_gate_of_kubernetes(live):
    report(live, "kubernetes", gate_open=True)
    answers = send(live, request_for(live, "booking"))
    report(live, "slurm")
    live.wait(0.3)
    assert not answers
    report(live, "kubernetes")
    live.wait(0.3)
    assert [each["result"] for each in answers] == ["accepted"]


def test_a_start_counts_only_on_its_own_schedulers_servers(live):
    assert live.take_floor("far", 10, notice_s=DAY_S).result == "accepted"
    granted = {x: live.ask(api.ReserveStart("work", 1, scheduler=x)).granted for x in OWN}
    assert granted == {"slurm": True, "kubernetes": False}


@pytest.mark.parametrize("request_", [api.ReportOccupancy(()), api.ReserveStart("work", 1)])
def test_a_request_must_say_which_scheduler_it_is_from(live, request_):
    assert "give `scheduler`" in live.ask(request_).message
