"""What status and lists say of a job or a server is the reason that is in force."""

from tests.control.live import LiveSite
from wattlease.cli.node import _row
from wattlease.model import api


def reasons(live):
    return {job.why for job in live.ask(api.ListJobs(affected=True)).items}


def test_no_job_is_said_to_keep_a_limit_that_is_far_over_the_load():
    live = LiveSite(layout={"ramp_mw_per_s": 0.012})
    live.wait(60)
    live.take_offer("drop", 10, hold_s=600)
    live.event("far", 5, hold_s=600, limit_mw=5)
    live.wait(15)
    assert reasons(live) == {"to keep event drop"}
    live.ask(api.CancelEvent("drop"))
    live.wait(2)
    assert reasons(live) == {"waiting its turn to ramp back"}


def test_a_parked_job_names_its_event_only_while_that_keeps_it_out():
    live = LiveSite(layout={"ramp_mw_per_s": 0.02})
    live.wait(30)
    live.take_offer("deep", 600, hold_s=600)
    live.wait(610)
    assert "parked at a checkpoint for event deep; it returns when that is over" in reasons(live)
    live.ask(api.CancelEvent("deep"))
    live.wait(1)
    parked = {why for why in reasons(live) if why.startswith("parked")}
    assert parked == {"parked at a checkpoint; waiting for servers, and for its turn to ramp back"}


def test_with_every_relay_frozen_the_leader_stays_and_says_how_long_servers_have_been_silent():
    live = LiveSite()
    term = live.status().term
    for relay in live.cluster.relays:
        relay.freeze()
    live.wait(25)
    assert (live.status().term, live.status().servers.silent) == (term, 20)
    assert all(24 < node.heard_s < 27 for node in live.ask(api.ListNodes()).items)
    live.cluster.leader().kill()
    live.wait(12)
    [node] = live.ask(api.ListNodes(limit=1)).items
    assert 10 < node.unheard_s < 12 and _row(node)[-1].startswith("not in this leader's 1")
    assert "paused" not in {job.action for job in live.ask(api.ListJobs()).items}


def test_with_the_relays_dead_there_is_no_election():
    live = LiveSite()
    term = live.status().term
    for relay in live.cluster.relays:
        relay.kill()
    live.wait(60)
    assert live.status().term == term
