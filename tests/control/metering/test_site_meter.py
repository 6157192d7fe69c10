"""Load that only the site meter sees must not be forgotten in a failover."""

from datetime import timedelta

import msgspec
import pytest
from msgspec.structs import replace

from tests.control.metering.test_reports import ask, report
from tests.control.settling import settle
from tests.control.test_small_sites import SITE
from tests.lab.backends.simulated.sites import offer, site
from wattlease.control.metering.history import History, MeterTrust, Second
from wattlease.control.metering.likely_overhead import Servers
from wattlease.control.metering.site_meter import UNREAD, SiteMeterValidator
from wattlease.control.servers.inventory import Inventory
from wattlease.model import api, views
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.plan import SimPlan, SiteMeterPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup

COOLING_W = 100e3


def metered_site():
    run = Run(SimPlan(replace(SITE, site=replace(SITE.site, ramp_mw_per_s=1.0))))
    world, cluster = run.world, run.cluster
    cluster.site = replace(cluster.site, sections={"devices": {"site_meter": {}}})

    def read(each):
        each.core.site_meter(cluster.samples[-1].values()[1] + COOLING_W, each.clock.read())

    def poll():
        for each in cluster.controllers:
            if each.alive:
                each.call(each.life, read, each)
        world.after(1, poll)

    world.after(2, poll)
    settle(world, cluster, 30)
    return world, cluster, Clients(cluster, lambda _: None)


def test_a_new_leader_refuses_what_the_rest_of_the_site_rules_out():
    world, cluster, clients = metered_site()
    answers = []
    for name in ("before", "after"):
        request = api.EventRequest(name, deadline_s=20, hold_s=20, limit_mw=0.13)
        clients.ask(api.SubmitEvent(request), answers.append)
        world.run_for(3)
        if name == "before":
            cluster.leader().kill()
    results = [msgspec.json.decode(each, type=views.EventView).result for each in answers]
    assert results == ["refused", "refused"]


def test_a_failover_leaves_the_baseline_alone():
    world, cluster, _ = metered_site()
    before_w = cluster.leader().core.leader.history.baseline_w(-1)
    cluster.leader().kill()
    world.run_for(5)
    after_w = cluster.leader().core.leader.history.baseline_w(-1)
    assert abs(after_w / before_w - 1) < 0.005


def test_nothing_is_promised_for_a_site_whose_meter_has_never_been_read():
    run = Run(SimPlan(SITE))
    run.cluster.site = replace(run.cluster.site, sections={"devices": {"site_meter": {}}})
    run.world.run_for(20)
    answers, request = [], api.EventRequest("e", deadline_s=20, hold_s=20, limit_mw=0.35)
    Clients(run.cluster, lambda _: None).ask(api.SubmitEvent(request), answers.append)
    run.world.run_for(1)
    view = msgspec.json.decode(answers[0], type=views.EventView)
    assert (view.result, view.feasible_mw) == ("refused", 0)
    assert "site meter" in view.reason


@pytest.mark.parametrize(("limit_mw", "held"), [(0.37, False), (0.12, True)])
def test_a_far_booking_holds_other_schedulers_starts_only_if_they_could_break_it(limit_mw, held):
    run = Run(SimPlan(replace(SITE, jobs=(replace(SITE.jobs[0], count=30),))))
    run.world.run_for(20)
    clients, answers = Clients(run.cluster, lambda _: None), []
    start = run.world.calendar() + timedelta(days=7)
    for request in (
        api.SubmitEvent(api.EventRequest("e", 20, 20, limit_mw=limit_mw, start=start)),
        api.GetStatus(),
    ):
        clients.ask(request, answers.append)
        run.world.run_for(2)
    status = msgspec.json.decode(answers[1], type=views.Status)
    assert (status.accepted_ids, status.holding_starts) == (["e"], held)


class Metered:
    """A site whose meter shows `shown(true_w)`, or nothing while that is None."""

    def __init__(self, shown=lambda true_w: true_w, **tables):
        self.run, self.shown = Run(SimPlan(site(40, **tables))), shown
        self.world, self.cluster = self.run.world, self.run.cluster
        self.cluster.site = replace(self.cluster.site, sections={"devices": {"site_meter": {}}})
        self.world.after(2, self._poll)
        settle(self.world, self.cluster, 25)

    def _poll(self):
        self.world.after(1, self._poll)
        if (power_w := self.shown(self.cluster.samples[-1].site_w)) is not None:
            for each in self.cluster.controllers:
                each.call(each.life, each.site_meter, power_w)

    def fault(self):
        return ask(self.run, api.GetStatus(), views.Status).site_meter_fault

    def submit(self, name="e", **terms):
        request = api.EventRequest(name, deadline_s=5, hold_s=15, drop_mw=0.04, **terms)
        return ask(self.run, api.SubmitEvent(request), views.EventView)


@pytest.mark.parametrize("factor", [1 / 3, 0.1, 0.9, 3, 10])
def test_a_meter_that_contradicts_the_servers_is_not_believed(factor):
    metered = Metered(lambda true_w: factor * true_w)
    refusal = metered.submit()
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
    assert "servers' own meters show" in refusal.reason
    assert refusal.baseline_mw == pytest.approx(0.244, rel=0.02)
    assert metered.submit("hall", hall="0").result == "accepted"


def test_a_successor_knows_that_the_meter_was_wrong_until_it_is_mended():
    metered = Metered(lambda true_w: true_w / 3)
    metered.shown = lambda _: None
    metered.cluster.leader().kill()
    metered.world.run_for(3)
    assert "servers' own meters show" in metered.fault()
    metered.shown = lambda true_w: true_w
    metered.world.run_for(15)
    assert metered.fault() is None


@pytest.mark.parametrize(("read", "fault"), [(True, None), (False, UNREAD)])
def test_a_successor_knows_whether_the_meter_was_read(read, fault):
    metered = Metered(lambda true_w: true_w if read else None)
    metered.shown = lambda _: None
    metered.cluster.leader().kill()
    metered.world.run_for(3)
    assert metered.fault() == fault


def test_nothing_is_promised_on_a_meter_that_has_gone_silent():
    metered = Metered()
    metered.shown = lambda _: None
    metered.world.run_for(12)
    assert "no usable reading" in metered.submit().reason


@pytest.mark.parametrize("fails", ["freezes", "loses two phases"])
def test_a_promise_is_held_but_not_called_kept_if_the_meter_fails(fails):
    metered = Metered(lambda true_w: true_w + 30e3)
    last_w = metered.cluster.samples[-1].site_w + 30e3
    target_w = metered.submit().target_mw * 1e6
    metered.shown = lambda true_w: last_w if fails == "freezes" else (true_w + 30e3) / 3
    metered.world.run_for(15)
    assert metered.cluster.samples[-1].site_w + 30e3 == pytest.approx(target_w, rel=0.03)
    assert metered.fault()
    metered.world.run_for(10)
    assert report(metered.run).trace.event.verdict == "unknown"


@pytest.mark.parametrize("pausable", [False, True])
def test_a_miss_that_only_the_site_meter_sees_is_called_one(pausable):
    """With pauses the leader soon makes up for it, and the miss is short."""
    metered = Metered(lambda true_w: true_w + 10e3, jobs=(JobGroup("work", 40, pausable=pausable),))
    metered.submit()
    metered.world.run_for(10)
    metered.shown = lambda true_w: true_w + 60e3
    metered.world.run_for(15)
    trace = report(metered.run).trace
    assert (trace.event.verdict, trace.site_meter) == ("missed", True)


def test_a_meter_that_sinks_until_it_is_contradicted_leaves_the_overhead_as_it_was():
    metered = Metered(lambda true_w: true_w + 30e3)
    for less_w in (20e3, 30e3, 100e3):
        metered.shown = lambda true_w, less_w=less_w: true_w + 30e3 - less_w
        metered.world.run_for(2)
    assert metered.fault()
    assert metered.cluster.leader().core.leader.site_meter.overhead_w > 28e3


def test_a_window_is_kept_by_the_site_meter_through_a_failover():
    metered = Metered(lambda true_w: true_w + 30e3)
    metered.submit()
    metered.world.run_for(8)
    metered.cluster.leader().kill()
    metered.world.run_for(20)
    own = report(metered.run)
    assert (own.trace.event.verdict, own.source) == ("kept", "the site meter")


@pytest.mark.parametrize(
    ("jobs", "off"), [(JobGroup("work", 10), 30), (JobGroup("work", 40, registered=False), 0)]
)
def test_servers_that_shut_down_or_are_capped_do_not_pass_for_a_fall_in_the_overhead(jobs, off):
    scenario = site(40, jobs=(jobs,), events=(offer("e", 10, 10, hold_s=60),))
    run = Run(finish(SimPlan(scenario, "budget", site_meter=SiteMeterPlan(overhead_mw=0.03))))
    overheads_w = []

    def look():
        if run.world.zero and (leader := run.cluster.leader()):
            overheads_w.append(leader.core.leader.site_meter.overhead_w)
        run.world.after(0.5, look)

    run.world.after(0, look)
    assert run.play().violations == []
    assert max(sample.off_servers for sample in run.cluster.samples) == off
    assert min(overheads_w) > 0.97 * 30e3


def test_a_meters_error_at_full_load_is_not_taken_for_room_at_a_low_one():
    metered = Metered(lambda true_w: 0.985 * true_w)
    metered.shown = lambda _: None
    request = api.EventRequest("e", deadline_s=5, hold_s=60, limit_mw=0.09)
    assert ask(metered.run, api.SubmitEvent(request), views.EventView).result == "accepted"
    metered.world.run_for(50)
    assert 0.985 * metered.cluster.samples[-1].site_w <= 90e3


def test_a_predecessors_reading_does_not_pass_a_successors_guess_as_measured():
    history = History(halls=1)
    history.meter = MeterTrust(overhead_w=5e3, unread_s=0.5)
    fitted = replace(Run(SimPlan(SITE)).cluster.site, sections={"devices": {"site_meter": {}}})
    validator = SiteMeterValidator(Inventory(fitted, has_switches=False), history)
    validator.take_over(now=100.0)
    validator.compare_with(Servers(100.0, 20e3, power_w=90e3, most_w=90e3, unread_w=70e3))
    sample = Second(0.0, [90e3] * 2, [70e3] * 2, 1.0, [20e3] * 2, [90e3] * 2)
    validator.correct(sample, now=100.0)
    assert (sample.least_w[-1], sample.power_w[-1]) == (20e3, 95e3)


def test_a_lagging_meter_proves_nothing_to_a_leader_that_did_not_see_the_load_fall():
    metered = Metered()
    leader, now = metered.cluster.leader().core.leader, metered.cluster.leader().clock.read()
    validator = SiteMeterValidator(leader.inventory, History(halls=1))
    validator.take_over(now)
    validator.compare_with(Servers(now, 99e3, power_w=100e3, most_w=100e3, unread_w=0))
    validator.read(150e3, leader.observe(now), now)
    sample = Second(0.0, [100e3] * 2, [0.0] * 2, 1.0, [99e3] * 2, [100e3] * 2)
    validator.correct(sample, now)
    assert (sample.least_w[-1], sample.power_w[-1]) == (99e3, 150e3)


def test_a_meter_that_lost_two_phases_is_not_cleared_by_the_low_load_of_an_event():
    metered = Metered(lambda true_w: true_w + 110e3)
    request = api.EventRequest("e", deadline_s=20, hold_s=60, limit_mw=0.187)
    assert ask(metered.run, api.SubmitEvent(request), views.EventView).result == "accepted"
    metered.shown = lambda true_w: (true_w + 110e3) * 0.4
    metered.world.run_for(70)
    assert max(each.site_w for each in metered.cluster.samples[-100:]) + 110e3 <= 187e3
    assert metered.fault()


def test_a_meter_that_froze_does_not_hide_a_small_rise_in_the_load():
    metered = Metered(lambda true_w: true_w + 30e3)
    leader = metered.cluster.leader().core.leader
    ask(metered.run, api.CancelJob(metered.cluster.genesis.running[0].id), views.JobView)
    metered.world.run_for(20)
    frozen_w = metered.cluster.samples[-1].site_w + 30e3
    metered.shown = lambda _: frozen_w
    ask(metered.run, api.SubmitJob("more", JobSpec("work")), views.JobView)
    metered.world.run_for(30)
    assert metered.cluster.samples[-1].site_w + 30e3 > frozen_w + 4e3
    assert leader.site_meter.overhead_w > 29e3


def test_a_reading_that_was_taken_as_the_load_fell_proves_no_more_as_it_ages():
    metered = Metered()
    leader, now = metered.cluster.leader().core.leader, metered.cluster.leader().clock.read()
    validator = SiteMeterValidator(leader.inventory, History(halls=1))
    for at_s, power_w in enumerate([150e3] * 3 + [100e3] * 5):
        validator.compare_with(Servers(now + at_s, power_w, power_w, power_w, unread_w=0))
        if at_s == 2:
            validator.read(150.1e3, leader.observe(now), now + at_s)
        if at_s == 5:
            validator.read(150e3, leader.observe(now), now + at_s)
    sample = Second(0.0, [100e3] * 2, [0.0] * 2, 1.0, [99e3] * 2, [100e3] * 2)
    validator.correct(sample, now + 7)
    assert (sample.least_w[-1], sample.power_w[-1]) == (pytest.approx(99.5e3), 150e3)


def test_a_new_leader_does_not_believe_the_value_at_which_the_meter_was_given_up():
    _, cluster, _ = metered_site()
    trust, leader = cluster.leader().core.leader.history.meter, cluster.leader().core.leader
    history = History(leader.inventory.halls)
    history.meter = replace(trust, unread_s=60.0)
    successor, now = SiteMeterValidator(leader.inventory, history), 1e6
    successor.take_over(now)
    load_w = trust.load_w
    for reading_w, believed in ((trust.reading_w, False), (trust.reading_w + 1, True)):
        successor.compare_with(Servers(now := now + 1, load_w, load_w, load_w, 0.0))
        successor.read(reading_w, leader.latest, now)
        assert (successor.fault(now) is None) == believed


def test_a_fall_that_the_meter_shows_first_refuses_nothing():
    metered = Metered()
    leader = metered.cluster.leader()
    leader.call(leader.life, leader.site_meter, 0.8 * metered.cluster.samples[-1].site_w)
    metered.world.run_for(0.3)
    assert metered.cluster.leader().core.leader.history.meter.contradiction
    assert metered.submit().result == "accepted"


def test_a_fall_that_the_servers_do_not_bear_out_refuses_after_that():
    metered = Metered()
    metered.shown = lambda true_w: 0.8 * true_w
    metered.world.run_for(4)
    assert "servers' own meters show" in metered.submit().reason
