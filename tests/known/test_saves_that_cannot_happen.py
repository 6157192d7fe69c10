"""Faults that still keep a job from saving, or from going on."""

import pytest

from tests.control.jobs.test_failures import afflict
from tests.control.jobs.test_troubled_saves import firm_mw, held_by_a_silent_agent
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only an agent can tell a rank that its move is off")
def test_a_job_goes_on_when_its_only_agent_falls_silent_during_a_move():
    _, agent = held_by_a_silent_agent()
    assert not agent.hardware.scan().held


@known("a server does not say that its disk is full until a save is tried")
def test_a_job_on_a_full_disk_backs_no_offer_before_it_has_tried_to_save():
    live = LiveSite(6, jobs=(JobGroup("work", 6, checkpoint_every_s=1e6),))
    whole_mw = firm_mw(live)
    afflict(live, "full_disk", range(3))
    live.wait(10)
    assert firm_mw(live) < whole_mw - 0.002


@known("a leader resigns when it loses its relays, but not its stores")
def test_checkpoints_go_on_when_the_leader_alone_is_cut_off_from_the_stores():
    live = LiveSite(2, jobs=(JobGroup("work", 1, checkpoint_every_s=5),))
    for store in live.cluster.stores:
        live.cluster.network.blocked[live.cluster.leader().name, store.name] = 1
    live.wait(5)
    before = live.ask(api.GetJob("job-1")).checkpoint.number
    live.wait(40)
    assert live.ask(api.GetJob("job-1")).checkpoint.number > before
