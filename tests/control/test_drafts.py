"""A large site's controllers take up a changed inventory in pieces, between their other steps."""

import numpy as np
import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.control.replica import Replica
from wattlease.control.servers.allocations import Allocations
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.scenario.schema import JobGroup

JOB_S = 0.1
"""So these 30 jobs take as long as the 42,000 of a site of 150,000 servers."""


class Large(Replica):
    def __init__(self, *given):
        super().__init__(*given)
        self.site_reader.servers_at_once = 0

    @property
    def allocations_type(self):
        process = self._host

        class Slow(Allocations):
            jobs_at_once = jobs_a_piece = 1

            def read_on(self, jobs):
                if process.world.zero and self.unfinished:
                    process.compute(JOB_S * min(jobs, len(self._unread)))
                super().read_on(jobs)

        return Slow


@pytest.fixture
def live():
    return LiveSite(36, parts=Parts(replica=Large), changeable=True, jobs=(JobGroup("work", 30),))


def assert_as_if_made_afresh(core):
    fresh = Allocations(core._allocations.inventory, core.ledger)
    assert core._allocations.servers_of == fresh.servers_of
    assert core._allocations.waiting == fresh.waiting
    for name in ("head", "number", "token", "withdrawn", "checkpoint_due"):
        assert np.array_equal(getattr(core._allocations, name), getattr(fresh, name))


def test_a_change_takes_one_election_and_lapses_no_lease_while_jobs_come_and_go(live):
    assert live.event("far", 10, notice_s=DAY_S, drop_mw=0.01).result == "accepted"
    before = live.status()
    running = live.cluster.genesis.running
    for request in (
        *(api.CancelJob(job.id) for job in (running[0], running[1], running[-1])),
        api.SubmitJob("late", JobSpec("work", servers=7)),
        api.DrainNode(live.cluster.site.servers[10].name),
    ):
        live.world.after(0.5, live.send, request)  # While the leader's draft is half made.
    assert live.apply(ramp_mw_per_s=0.06).applied
    live.wait(10)
    after = live.status()
    assert (after.term, after.lapses) == (before.term + 1, before.lapses)
    for controller in live.cluster.controllers:
        assert controller.core.site.ramp_mw_per_s == 0.06
        assert_as_if_made_afresh(controller.core)


def test_a_follower_that_is_elected_part_of_the_way_leads_with_the_new_inventory(live):
    assert live.apply(ramp_mw_per_s=0.06).applied
    live.wait(2)
    assert sum(bool(each.core._following) for each in live.cluster.controllers) == 2
    live.cluster.leader().kill()
    live.wait(8)
    assert live.leader.inventory.site.ramp_mw_per_s == 0.06
    assert_as_if_made_afresh(live.cluster.leader().core)


def test_control_goes_off_and_on_with_one_election_for_each_change_of_the_inventory(live):
    before = live.status()
    for on in (False, True):
        assert live.ask(api.SetControl(on)).applied
        live.wait(15)
    assert live.leader.inventory.site.control is None
    assert live.status().term == before.term + 3


def test_the_leader_waits_for_followers_that_stall_as_they_take_the_change_up(live):
    term = live.status().term
    assert live.apply(ramp_mw_per_s=0.06).applied
    live.wait(0.5)
    for controller in live.cluster.controllers:
        if controller is not live.cluster.leader():
            controller.compute(1.0)
    live.wait(8)
    assert live.status().term == term + 1
