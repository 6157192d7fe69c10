"""Shutdowns take time, can fail, and are not for servers that someone is working on."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.ports import DeviceError
from wattlease_lab.scenario.schema import JobGroup

SLOW_S = 90


def half_empty(**tables):
    return LiveSite(10, jobs=(JobGroup("work", 5, pausable=False),), changeable=True, **tables)


def slow_down(live):
    """As systemd is, behind a unit that will not stop. The agent runs on meanwhile."""
    for server in live.cluster.servers:
        hardware, begun = server.agent.hardware, []

        def shut_down(at_last=hardware.shut_down, begun=begun):
            if not begun:
                begun.append(live.world.after(SLOW_S, at_last))

        hardware.shut_down = shut_down
    assert live.apply(power_off_s=120.0).applied
    live.wait(3)


def empty_servers(live):
    return [node.name for node in live.ask(api.ListNodes()).items if node.job is None]


@pytest.mark.parametrize(("deadline_s", "off"), [(60, 0), (200, 5)])
def test_servers_are_offered_only_if_there_is_time_for_them_to_power_off(deadline_s, off):
    live = half_empty()
    slow_down(live)
    event = live.take_offer("e", deadline_s)
    for _ in range(deadline_s // 10):
        live.wait(10)
        assert all(slot.holds for slot in live.agenda().slots)
    assert live.power_mw() < event.target_mw
    assert live.status().servers.off == off


def test_a_cap_that_fails_within_its_cover_makes_no_parking_late():
    live = half_empty()
    event = live.take_offer("e", 60)
    busy = live.snapshot().has_job
    live.cluster.plant.physics.stuck[busy.argmax()] = True
    live.wait(59)
    [slot] = live.agenda().slots
    assert slot.late_s > 0 and slot.holds
    live.assert_kept(event)


def test_no_job_is_put_on_a_server_whose_shutdown_is_still_under_way():
    live = half_empty()
    slow_down(live)
    live.take_offer("e", 160)
    live.wait(10)
    live.ask(api.CancelEvent("e"))
    live.submit("job", servers=5)
    live.wait(200)
    job = live.ask(api.GetJob("job"))
    assert (job.state, job.restarts) == ("running", 0)


def test_a_drained_server_is_neither_offered_nor_switched_off():
    live = half_empty()
    in_repair = empty_servers(live)[0]
    whole_mw = live.event("?", 60, drop_mw=99).feasible_mw
    live.ask(api.DrainNode(in_repair))
    event = live.take_offer("e", 60, hold_s=600)
    assert whole_mw - event.request.drop_mw == pytest.approx(0.001135, abs=2e-4)
    live.wait(70)
    assert [x.name for x in live.ask(api.ListNodes(state="off")).items] == empty_servers(live)[1:]


def test_a_server_that_a_booking_needs_to_be_off_cannot_be_drained():
    live = half_empty()
    live.take_floor("e", 10, notice_s=5000)
    refusal = live.ask(api.DrainNode(empty_servers(live)[0]))
    assert (refusal.code, "'e'" in refusal.message) == ("conflict", True)
    live.ask(api.CancelEvent("e"))
    assert live.ask(api.DrainNode(empty_servers(live)[0])).service == "drained"


@pytest.mark.parametrize("cause", ["systemctl exited with 1", "still on after power_off_s"])
def test_a_shutdown_that_fails_says_so_and_is_tried_again(cause):
    live = half_empty()
    name = empty_servers(live)[0]
    hardware = live.cluster.servers[live.cluster.site.index_of[name]].agent.hardware

    def fail():
        if "exited" in cause:
            raise DeviceError(cause)

    working, hardware.shut_down = hardware.shut_down, fail
    live.event("e", 10, hold_s=600, drop_mw=0.005)
    live.wait(6 if "exited" in cause else 20)
    [failed] = live.status().failed_shutdowns
    assert failed.startswith(f"{name}: {cause}")
    hardware.shut_down = working
    live.wait(10)
    status = live.status()
    assert (status.failed_shutdowns, status.servers.off) == ([], 5)


def test_a_server_drained_while_off_stays_off_while_a_booking_is_near():
    live = half_empty()
    in_repair = empty_servers(live)[0]
    live.event("now", 10, hold_s=600, drop_mw=0.005)
    live.wait(20)
    assert live.ask(api.DrainNode(in_repair)).service == "drained"
    live.event("later", 10, hold_s=20, notice_s=300, limit_mw=1)
    live.ask(api.CancelEvent("now"))
    live.wait(60)
    assert [x.name for x in live.ask(api.ListNodes(state="off")).items] == [in_repair]
    live.wait(330)
    assert live.status().servers.off == 0
