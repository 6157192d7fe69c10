"""`control off` and `maintenance start` do not return while the leader still holds a job down."""

from types import SimpleNamespace

from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.test_switching import switch, without_controllers
from wattlease.cli.control import _is_done, _is_let_go
from wattlease.cli.switching_text import control_line, maintenance_line
from wattlease.model import api


def test_control_off_names_a_silent_server_until_it_has_let_its_job_go():
    live = LiveSite(4, changeable=True)
    live.take_offer("e", 10, hold_s=600)
    live.wait(12)
    name = live.cluster.site.servers[live.snapshot().running.argmin()].name
    live.cluster.network.cut[name] += 1
    assert switch(live, on=False, breaking=("e",)).applied
    live.wait(15)
    assert name in control_line(live.status()) and not _is_let_go(live.status())
    live.cluster.network.cut.clear()
    live.wait(15)
    assert _is_let_go(live.status()) and live.snapshot().running.all()


def test_maintenance_waits_for_the_jobs_that_a_measurement_has_slowed():
    live = LiveSite(2, changeable=True, jobs=())
    live.submit("job", pause="freeze")
    while not live.leader.probes.caps.in_hand:
        live.wait(0.1)
    live.wait(0.5)
    live.ask(api.StartMaintenance(live.world.calendar(600)))
    for _ in range(300):
        if "can be stopped" in (said := maintenance_line(live.status())):
            break
        live.wait(0.05)
    without_controllers(live, 10)
    assert "can be stopped" in said and live.power_mw() > 0.007


def test_control_off_waits_only_for_the_silent_servers_of_its_own_place():
    live = LiveSite(4, changeable=True, jobs=())
    silent, *_, other = live.cluster.site.servers
    live.cluster.network.cut[silent.name] += 1
    assert switch(live, on=False).applied
    live.wait(10)
    client = SimpleNamespace(nodes=lambda **given: live.ask(api.ListNodes(**given)))
    assert _is_done(client, other.hall, other.rack, live.status())
    assert not _is_done(client, silent.hall, silent.rack, live.status())


def test_control_off_waits_for_a_device_to_take_its_limits_back_and_then_names_it():
    live = LiveSite(4, changeable=True)
    server, owed = live.cluster.servers[1], []
    agent = server.agent._core
    agent._ports = replace(
        agent._ports, give_back=lambda: owed.append(True), giving_back=lambda: bool(owed)
    )
    live.take_offer("e", 10, hold_s=600)
    live.wait(12)
    assert switch(live, on=False, breaking=("e",)).applied
    for _ in range(300):
        live.wait(0.1)
        assert not _is_let_go(live.status())
    assert server.name in control_line(live.status()) and not live.status().control.ramping
    owed.clear()
    live.wait(3)
    assert _is_let_go(live.status())


def test_maintenance_waits_for_frozen_jobs_whose_agents_have_restarted():
    live = LiveSite(6, changeable=True, jobs=(), layout={"ramp_mw_per_s": 0.007})
    for number in range(6):
        live.submit(f"job-{number}", pause="freeze")
    live.settle(at_least_s=30)
    full_mw = live.power_mw()
    live.take_offer("e", 10, hold_s=600)
    live.wait(12)
    for server in live.cluster.servers:
        server.agent.kill()
        server.agent.revive()
    live.wait(4)
    live.ask(api.CancelEvent("e"))
    live.ask(api.StartMaintenance(live.world.calendar(600)))
    for _ in range(600):
        if "can be stopped" in (said := maintenance_line(live.status())):
            break
        live.wait(0.1)
    without_controllers(live, 10)
    assert "can be stopped" in said and live.power_mw() > 0.98 * full_mw
