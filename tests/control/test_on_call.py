"""Whoever is on call is told the cause of a trouble, and what to do about it."""

import pytest

from tests.control.live import LiveSite
from tests.control.simulated import Simulated
from wattlease.control.power.remedies import Remedy
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def test_silence_is_put_down_to_the_server_its_rack_or_its_relays():
    live = LiveSite(6)
    nodes = live.ask(api.ListNodes()).items
    first, second = (at for at, node in enumerate(nodes) if node.rack == nodes[0].rack)
    name = nodes[0].name
    assert live.ask(api.GetNode(name)).next_step == ""

    def once_frozen(*processes):
        for process in processes:
            process.freeze()
        live.wait(6)
        return live.ask(api.GetNode(name))

    alone = once_frozen(live.cluster.servers[first].agent)
    assert alone.why.startswith("its agent is not heard")
    assert f"declare-dead {name}" in alone.next_step
    assert f"rack {nodes[0].rack}" in once_frozen(live.cluster.servers[second].agent).why
    cut_off = once_frozen(*live.cluster.relays)
    assert all(relay in cut_off.next_step for relay in live.cluster.site.relays_of(first))
    assert live.ask(api.ListNodes(state="silent")).items[0].why == cut_off.why
    dead = live.ask(api.DeclareDead(name))
    assert "undrain" in dead.next_step and "declare-dead" not in dead.next_step
    assert live.ask(api.GetNode("nobody")).code == "not_found"


def test_a_stuck_server_and_a_capped_one_each_give_their_cause():
    jobs = (JobGroup("work", 10, pausable=False),)
    live = LiveSite(10, jobs=jobs, physics=PhysicsSettings(cap_stuck_share=0.2))
    live.take_offer("noon", 20, hold_s=60)
    live.wait(40)
    names = {node.state: node.name for node in live.ask(api.ListNodes()).items}
    stuck, capped = (live.ask(api.GetNode(names[state])) for state in ("stuck", "capped"))
    assert "did not take" in stuck.why and "wattlease doctor" in stuck.next_step
    assert "to keep event noon" in capped.why and capped.next_step == ""


def test_a_restarted_controller_names_the_one_that_it_waits_for():
    site = Simulated(warm_up_s=3)
    restarted, dead, _ = site.cluster.controllers
    dead.kill()
    restarted.kill()
    restarted.revive()
    assert site.ask(api.GetStatus(), to=restarted).message.endswith(f"hear from {dead.name}")


@pytest.mark.parametrize(
    ("pausable", "remedy"), [(False, Remedy.ALLOW_THROTTLES), (True, Remedy.GIVE_NOTICE)]
)
def test_offers_and_refusals_begin_with_what_to_change(pausable, remedy):
    live = LiveSite(6, jobs=(JobGroup("work", 6, pausable=pausable),))
    assert live.ask(api.GetOffer()).firm[2].limited_by.startswith(remedy.before(""))
    reason = live.event("all", 10, drop_mw=99).reason
    assert reason.startswith(remedy.before("within ")) and reason.count(remedy) == 1


def test_a_new_leader_gives_a_server_time_to_report_before_it_may_be_declared_dead():
    live = LiveSite(40)
    server, old = live.cluster.servers[0], live.cluster.leader()
    server.agent.freeze()
    old.kill()
    while live.cluster.leader() in (None, old) or not live.leader:
        live.wait(0.01)
    live.world.after(1.0, server.agent.thaw)
    assert "still reporting" in live.ask(api.DeclareDead(server.name)).message


def test_only_an_operators_word_lets_an_upgrade_go_on_without_a_silent_server():
    live = LiveSite(6)
    server = live.cluster.servers[0]
    server.agent.freeze()
    live.wait(10)
    for service, awaited in (("faulty", True), ("drained", False)):
        live.leader.ledger.state.service[server.name] = service
        groups = live.leader.upgrades.versions(live.snapshot().now).daemons
        assert any(group.release is None for group in groups) == awaited


def test_a_new_leader_does_not_call_a_log_unreadable_before_its_server_could_report():
    live = LiveSite(40)
    job, old = live.ask(api.ListJobs()).items[0], live.cluster.leader()
    server = next(each for each in live.cluster.servers if each.name == job.servers[0])
    server.agent.freeze()
    old.kill()
    while live.cluster.leader() in (None, old) or not live.leader:
        live.wait(0.01)
    live.world.after(1.0, server.agent.thaw)
    assert not isinstance(live.ask(api.GetLog(job.id, 0)), api.Problem)
