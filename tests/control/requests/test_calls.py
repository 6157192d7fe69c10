"""No copy of a change acts after its call was decided, or after it expired."""

from collections.abc import Callable
from datetime import timedelta
from itertools import count
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.simulated import SCENARIO, WARM_UP_S, Simulated
from wattlease.api.routes import ROUTES
from wattlease.cli.site import proposal
from wattlease.model import api, packing
from wattlease.model.api import Caller, Problem
from wattlease.model.calls import REMEMBERED_S, Call
from wattlease.model.jobs import JobSpec, Tenants
from wattlease.model.relay_pairs import pairs_of, with_relays
from wattlease.model.reserves import ReserveRequest
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest
from wattlease.model.site import Relay
from wattlease.model.site_changes import fixed_settings
from wattlease.model.standing import StandingLimitRequest
from wattlease.replication.calls import EXPIRED
from wattlease.replication.decided import SWEEP_S
from wattlease_lab.scenario.growth import addressed
from wattlease_lab.scenario.schema import JobGroup

LIFE_S = 300
KEYS = map(str, count())
SPEC = JobSpec("work", ("run",), servers=4, user="ann")
SECRET, OTHER_SECRET = "a" * 64, "b" * 64
BOOKING = api.EventRequest("e", 3600, 3600, limit_mw=1)


class Site(Simulated):
    def __init__(self):
        jobs = JobGroup("work", 2, pause="freeze", checkpoint_gb=1), JobGroup("rare", 1)
        layout = replace(SCENARIO.site, controllers=5, byte_scale=1e-8)
        # The first leader logs the inventory, so the addresses must be there before it.
        super().__init__(warm_up_s=0, jobs=jobs, site=layout)
        self.cluster.site = addressed(self.cluster.site)
        for controller in self.cluster.controllers:
            controller.kill()
            controller.revive()
        self.world.run_for(WARM_UP_S)
        self.cluster.begin()
        self.do(api.CreateToken("boss", "operator", "f" * 64))

    @property
    def spare(self):
        busy = self.leader.core.ledger.job_on
        return next(x.name for x in self.cluster.site.servers if x.name not in busy)

    def new_call(self, life_s=LIFE_S):
        return Call(next(KEYS), self.leader.core.calendar_s(self.leader.clock.read()) + life_s)

    def send_copy(self, request, call, to=None):
        outcomes, to = [], to or self.follower
        caller = Caller("ann", "operator", call=call)
        to.call(to.life, to.core.take, request, caller, outcomes.append, to.clock.read())
        return outcomes

    def copy(self, request, call):
        """As a client does, it asks until the call is decided."""
        for _ in range(100):
            outcome = self.wait(self.send_copy(request, call))
            if not isinstance(outcome, Problem) or outcome.code != "unavailable":
                return outcome
            self.world.run_for(0.1)
        raise RuntimeError(outcome)

    def do(self, *requests):
        for request in requests:
            self.until(lambda: self.leader)
            outcome = self.copy(request, self.new_call())
            if isinstance(outcome, Problem) or ("refusals" in outcome and not outcome["applied"]):
                raise RuntimeError(outcome)
            self.until(lambda: self.leader)  # A site change begins a new term.

    def until(self, condition):
        for _ in range(600):
            if condition():
                return
            self.world.run_for(0.1)
        raise RuntimeError(self.ask(api.ListJobs()))

    def fail_over(self):
        old = self.leader
        old.kill()
        self.until(lambda: self.leader not in (None, old))
        self.world.run_for(3)
        self.cluster.controllers.remove(old)

    def silence(self):
        """Switches a spare server off, and names it."""
        name = self.spare
        self.cluster.plant.crash(self.cluster.site.index_of[name], self.world.now)
        self.cluster.follow_plant()
        self.world.run_for(8)
        return name

    def job(self, name):
        return self.leader.core.ledger.job_named[name]

    def changed_site(self, revision, **changes):
        site = self.cluster.site
        changed = with_relays(replace(site, **changes), pairs_of(site))
        return api.ApplySite(revision, packing.pack(changed), fixed_settings(site))


def turned_away_event(site):
    late = replace(BOOKING, hall="later")
    yield api.SubmitEvent(late)
    servers = [
        replace(x, hall="later") if x.name == site.spare else x for x in site.cluster.site.servers
    ]
    site.do(site.changed_site(0, servers=tuple(servers)))


def early_amendment(site):
    yield api.AmendEvent("e", 1, hold_s=60)
    site.do(api.SubmitEvent(BOOKING))


def overtaken_amendment(site):
    site.do(api.SubmitEvent(BOOKING))
    yield api.AmendEvent("e", 1, hold_s=60)
    site.do(api.AmendEvent("e", 2, hold_s=90))


def early_event_cancel(site):
    yield api.CancelEvent("e")
    site.do(api.SubmitEvent(BOOKING))


def turned_away_job(site):
    yield api.SubmitJob("j", replace(SPEC, workload="new"))
    workloads = site.cluster.site.workloads
    site.do(site.changed_site(0, workloads=(*workloads, replace(workloads[0], name="new"))))


def early_job_cancel(site):
    yield api.CancelJob("j")
    site.do(api.SubmitJob("j", SPEC))


def needless_restart(site):
    yield api.RestartJob("job-1")
    site.do(api.CancelJob("job-1"))
    site.until(lambda: site.job("job-1").over)


def early_finish(site):
    yield api.FinishJob("j")
    site.do(api.SubmitJob("j", JobSpec("work", external="slurm:1"), (site.silence(),)))


def early_job_amendment(site):
    spec = JobSpec("work", external="slurm:@1", tenants=Tenants(("1",)))
    yield api.AmendJob("j", JobSpec("work", external="slurm:@1", tenants=Tenants(revision=1)))
    site.do(api.SubmitJob("j", spec, (site.silence(),)))


def checkpoint(site):
    yield api.CheckpointJob("job-1")


def move(site):
    token = site.job("job-1").token
    yield api.MoveJob("job-1")
    site.until(lambda: site.job("job-1").token != token)
    site.world.run_for(10)


def drain(site):
    yield api.DrainNode(name := site.spare)
    site.do(api.DrainNode(name, drain=False))


def team_terms(site):
    yield api.SetTeam("vision", weight=2)
    site.do(api.SetTeam("vision", weight=3))


def team_reset(site):
    yield api.ResetTeam("vision")
    site.do(api.SetTeam("vision", weight=3))


def declare_dead(site):
    yield api.DeclareDead(name := site.silence())
    site.do(api.DrainNode(name, drain=False))


def remove_member(site):
    member = next(x for x in reversed(site.leader.core.members) if x.name != site.leader.name)
    yield api.RemoveMember(member.name)
    site.do(api.AddMember(member.name, "again:1"))


def turned_away_member(site):
    member = next(x for x in reversed(site.leader.core.members) if x.name != site.leader.name)
    yield api.AddMember(member.name, "elsewhere:1")
    site.do(api.RemoveMember(member.name))


def early_site_change(site):
    yield site.changed_site(1, storage_gb_per_s=77.0)
    site.do(site.changed_site(0, storage_gb_per_s=66.0))


def turned_away_token(site):
    site.do(api.CreateToken("partner", "read", OTHER_SECRET))
    yield api.CreateToken("partner", "operator", SECRET)
    site.do(api.RevokeToken("partner"))


def revoke_token(site):
    site.do(api.CreateToken("partner", "read", OTHER_SECRET))
    yield api.RevokeToken("partner")
    site.do(api.CreateToken("partner", "read", SECRET))


def turned_away_enrolment(site):
    yield api.CreateEnrolment(SECRET, ("added",))
    site.do(site.changed_site(0, relays=(*site.cluster.site.relays, Relay("added", "added:1"))))


def early_enrolment_revocation(site):
    yield api.RevokeEnrolment(SECRET[:12])
    site.do(api.CreateEnrolment(SECRET, (site.spare,)))


def schedule(site, revision):
    interval = ScheduleInterval(site.world.calendar(3600), site.world.calendar(5400), limit_mw=1)
    return api.SubmitSchedule(ScheduleRequest("day", (interval,), revision))


def replaced_schedule(site):
    yield schedule(site, 0)
    site.do(schedule(site, 1))


def early_revision(site):
    yield schedule(site, 1)
    site.do(schedule(site, 0))


def early_schedule_cancel(site):
    yield api.CancelSchedule("day")
    site.do(schedule(site, 0))


def reserve(site, **terms):
    since = site.world.calendar(0)
    terms = {"id": "r", "mw": 0.002, "deadline_s": 10, "hold_s": 5} | terms
    return ReserveRequest(start=since, end=since + timedelta(hours=1), **terms)


def withdrawn_reserve(site):
    yield api.BookReserve(reserve(site))
    site.do(api.CancelReserve("r"))


def early_reserve_call(site):
    yield api.CallReserve("r", "first")
    site.do(api.BookReserve(reserve(site)))
    site.world.run_for(3)


def reserve_cancel(site):
    site.do(api.BookReserve(reserve(site)))
    yield api.CancelReserve("r")


BOOK_FEED = api.BookStandingLimit(StandingLimitRequest("feed", 1, 10))


def cancelled_standing_limit(site):
    yield BOOK_FEED
    site.do(api.CancelStandingLimit("feed"))


def early_standing_cancel(site):
    yield api.CancelStandingLimit("feed")
    site.do(BOOK_FEED)


def early_plan(site):
    yield api.PlanLimits("planned", 1, ())
    site.do(api.BookStandingLimit(StandingLimitRequest("planned", 1, 10)))


def early_limit(site):
    yield api.SetLimit("feed", 1, 2)
    site.do(BOOK_FEED)


def control_off(site):
    site.cluster.log_oracle.shadow_asked = True
    yield api.SetControl(False, hall=site.cluster.site.halls[0])
    site.do(api.SetControl(True))
    site.world.run_for(30)


def maintenance(site):
    yield api.StartMaintenance(site.world.calendar(600))
    site.do(api.EndMaintenance())


def early_end_of_maintenance(site):
    yield api.EndMaintenance()
    site.do(api.StartMaintenance(site.world.calendar(600)))


def rotation(site):
    yield api.DeliverKeys({}, "done")


def fleet_bound(site):
    yield api.BoundFleet(lowest_mw=1)
    site.do(api.BoundFleet())


def share_withdrawal(site):
    yield api.WithdrawShare()


class Story(NamedTuple):
    """It gives a request, and then makes the state one in which a copy would act differently."""

    kind: type
    steps: Callable


STORIES = [
    Story(api.SubmitEvent, turned_away_event),
    Story(api.AmendEvent, early_amendment),
    Story(api.AmendEvent, overtaken_amendment),
    Story(api.CancelEvent, early_event_cancel),
    Story(api.SubmitJob, turned_away_job),
    Story(api.CancelJob, early_job_cancel),
    Story(api.RestartJob, needless_restart),
    Story(api.FinishJob, early_finish),
    Story(api.AmendJob, early_job_amendment),
    Story(api.CheckpointJob, checkpoint),
    Story(api.MoveJob, move),
    Story(api.DrainNode, drain),
    Story(api.SetTeam, team_terms),
    Story(api.ResetTeam, team_reset),
    Story(api.DeclareDead, declare_dead),
    Story(api.RemoveMember, remove_member),
    Story(api.AddMember, turned_away_member),
    Story(api.ApplySite, early_site_change),
    Story(api.CreateToken, turned_away_token),
    Story(api.RevokeToken, revoke_token),
    Story(api.CreateEnrolment, turned_away_enrolment),
    Story(api.RevokeEnrolment, early_enrolment_revocation),
    Story(api.SubmitSchedule, replaced_schedule),
    Story(api.SubmitSchedule, early_revision),
    Story(api.CancelSchedule, early_schedule_cancel),
    Story(api.BookReserve, withdrawn_reserve),
    Story(api.CallReserve, early_reserve_call),
    Story(api.CancelReserve, reserve_cancel),
    Story(api.BookStandingLimit, cancelled_standing_limit),
    Story(api.CancelStandingLimit, early_standing_cancel),
    Story(api.SetLimit, early_limit),
    Story(api.PlanLimits, early_plan),
    Story(api.SetControl, control_off),
    Story(api.StartMaintenance, maintenance),
    Story(api.EndMaintenance, early_end_of_maintenance),
    Story(api.DeliverKeys, rotation),
    Story(api.BoundFleet, fleet_bound),
    Story(api.WithdrawShare, share_withdrawal),
]
IN_A_FLEET = {api.JoinSite, api.LeaveSite, api.TieSite, api.SetShare, api.QuoteShare}
"""Their late copies are in tests/fleet/test_sites.py. A quote logs nothing."""
UNLOGGED = [api.ReserveStart("work", 1), api.ReportOccupancy(()), api.CheckIn("feed", "DSX")]


@pytest.fixture
def site():
    return Site()


def test_every_route_that_changes_anything_is_here():
    changing = {x.request for x in ROUTES if x.method != "GET"} - {
        api.PreviewEvent,
        api.PreviewReserve,
        api.PreviewSchedule,
        api.PreviewStandingLimit,
    }
    assert changing == {x.request for x in ROUTES if x.changes}
    assert changing == {story.kind for story in STORIES} | set(map(type, UNLOGGED)) | IN_A_FLEET


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.steps.__name__)
def test_a_late_copy_gets_the_first_answer_and_changes_nothing(site, story):
    steps, call = story.steps(site), site.new_call()
    request = next(steps)
    assert isinstance(request, story.kind)
    first = site.copy(request, call)
    next(steps, None)
    for after in (lambda: None, site.fail_over):
        after()
        before = site.audit(), site.leader.core.members
        again = site.copy(request, call)
        assert again == first if isinstance(first, Problem) else not isinstance(again, Problem)
        assert site.wait(site.send_copy(request, site.new_call(-0.5))) == EXPIRED
        site.world.run_for(1)
        assert (site.audit(), site.leader.core.members) == before


@pytest.mark.parametrize("request_", UNLOGGED)
def test_what_is_not_logged_still_expires(site, request_):
    assert site.wait(site.send_copy(request_, site.new_call(-0.5))) == EXPIRED


def test_copies_that_come_together_are_carried_out_once(site):
    call, request = site.new_call(), api.CheckpointJob("job-1")
    sent = [site.send_copy(request, call, to) for to in site.cluster.controllers]
    assert {site.wait(outcomes)["id"] for outcomes in sent} == {"job-1"}
    assert site.audit().count("checkpoint asked") == 1


def test_a_repeated_refusal_of_an_amendment_states_the_same_amount(site):
    site.do(api.SubmitEvent(BOOKING))
    call, request = site.new_call(), api.AmendEvent("e", 1, limit_mw=1e-6)
    first = site.copy(request, call)
    site.fail_over()
    again = site.copy(request, call)
    assert not first["accepted"] and first["feasible_mw"] > 0
    assert (again["feasible_mw"], again["reason"]) == (first["feasible_mw"], first["reason"])


def test_a_move_to_another_hall_than_the_one_under_way_is_a_conflict(site):
    first, second = site.cluster.site.halls
    sent = [site.send_copy(api.MoveJob("job-1", x), site.new_call()) for x in (first, second)]
    if isinstance(site.wait(sent[0]), Problem):  # The network may deliver either one first.
        first, second, sent = second, first, sent[::-1]
    assert site.wait(sent[0])["state"] == "leaving"
    assert site.wait(sent[1]).code == "conflict"
    assert site.ask(api.MoveJob("job-1", second)).code == "conflict"
    assert site.ask(api.MoveJob("job-1", first))["id"] == "job-1"


def test_another_schedulers_job_on_other_servers_is_a_conflict(site):
    spec, name = JobSpec("work", external="slurm:1"), site.silence()
    site.do(api.SubmitJob("j", spec, (name,)))
    assert site.ask(api.SubmitJob("j", spec, (name,)))["id"] == "j"
    assert site.ask(api.SubmitJob("j", spec, (site.job("job-1").servers[0],))).code == "conflict"


def test_a_call_is_forgotten_once_no_copy_can_come(site):
    site.copy(api.CancelJob("j"), call := site.new_call(1))
    decided = site.leader.core.ledger.state.calls
    assert call.key in decided.by_key
    decided.add(site.new_call(), None, call.expires_s + REMEMBERED_S + SWEEP_S)
    assert call.key not in decided.by_key


def test_a_repeat_of_a_tokens_creation_gets_its_first_answer_though_it_has_been_revoked(site):
    create, call = api.CreateToken("partner", "read", SECRET), site.new_call()
    first = site.copy(create, call)
    site.do(api.RevokeToken("partner"), api.CreateToken("partner", "read", OTHER_SECRET))
    assert site.copy(create, call) == first
    assert SECRET not in site.leader.core.ledger.state.access.tokens
    assert site.copy(create, site.new_call()).code == "conflict"


def test_a_repeat_of_a_site_change_is_told_that_it_was_applied_though_another_has_followed():
    live = LiveSite(8, changeable=True)
    in_force, site = live.ask(api.GetSite()), live.site_in_force()
    change, other = (
        replace(proposal(replace(site, storage_gb_per_s=rate), in_force)[1], attempt="first")
        for rate in (77.0, 55.0)
    )
    assert live.ask(change).applied
    live.wait(10)
    assert live.apply(storage_gb_per_s=66.0).applied
    live.wait(10)
    again = live.ask(change)
    assert (again.applied, again.revision, live.ask(api.GetSite()).number) == (True, 1, 2)
    for request in (other, replace(change, attempt="second"), replace(change, dry_run=True)):
        assert live.ask(request).code == "conflict"


def test_an_expired_call_fires_no_reserve_and_a_repeat_fires_it_once(site):
    site.do(api.BookReserve(reserve(site)))
    site.world.run_for(3)
    record, request = site.leader.core.ledger.state.reserves["r"], api.CallReserve("r", "first")
    for controller in site.cluster.controllers:
        assert site.wait(site.send_copy(request, site.new_call(-0.5), controller)) == EXPIRED
    site.world.run_for(3)
    assert record.firings == []

    first = site.copy(request, call := site.new_call())
    site.until(lambda: record.firings and record.firing is None)
    assert site.copy(request, call) == first
    site.world.run_for(3)
    assert len(record.firings) == 1
