"""A restored leader promises nothing that it cannot know, rewinds nothing and revives nothing."""

import pytest
from msgspec.structs import astuple, replace

from tests.control.jobs.test_roll_call import SPEC, Site
from tests.control.jobs.test_roll_call_servers import Grown
from tests.control.live import LiveSite
from wattlease.ledger.records import RollCall
from wattlease.ledger.state import decode, encode
from wattlease.model import api
from wattlease.model.api import Caller
from wattlease.model.jobs import JobSpec
from wattlease.model.reserves import ReserveRequest
from wattlease.model.site import Workload
from wattlease.persistence import backups
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.restores import Restorer
from wattlease_lab.scenario.schema import JobGroup


class BackedUp(LiveSite):
    def __init__(self, servers=6, **tables):
        super().__init__(servers, changeable=True, **tables)
        faults = ScenarioFaults(self.cluster, DiskFaults(self.cluster, careful=True))
        self._restorer = Restorer(self.cluster, faults, Clients(self.cluster))
        self.back_up()

    def back_up(self):
        self._backup = self._restorer.back_up()

    def restore(self, wait_s=8, listed=()):
        self._restorer.restore(self._backup, listed)
        self.wait(wait_s)

    def change(self, **changes):
        assert (plan := self.apply(**changes)).applied, plan.refusals
        self.wait(4)


def test_nothing_is_promised_or_called_kept_while_the_inventory_lacks_servers():
    live = BackedUp()
    assert live.event("booked", 10, 5, notice_s=10, limit_mw=0.033).result == "accepted"
    live.back_up()
    live.restore(35, listed=[*live.cluster.site.index_of, "added-since"])
    refusal = live.event("new", 10, limit_mw=0.033)
    assert (refusal.result, live.ask(api.GetEvent("booked")).verdict) == ("refused", "unknown")
    assert "site apply" in refusal.reason
    assert live.ask(api.SetControl(False, "0", live.cluster.site.servers[0].rack)).applied
    live.wait(4)
    assert live.status().roll_call.unlisted
    live.change()
    assert live.event("later", 10, limit_mw=0.04).result == "accepted"


def test_a_lost_change_of_halls_closes_offers_until_it_is_applied_to_the_busy_server():
    live = BackedUp(2, jobs=())
    first, second = live.cluster.site.servers
    moved = first, replace(second, hall="1")
    live.change(servers=moved)
    for name in "ab":
        live.submit(name, pause="freeze")
    live.wait(8)
    live.restore()
    assert live.event("e", 10, limit_mw=0.014).result == "refused"
    live.change(servers=moved)
    assert (live.status().roll_call, live.state("a"), live.state("b")) == (None, *["running"] * 2)


def test_a_silent_server_is_not_counted_on_to_cap_itself():
    live = BackedUp(jobs=(JobGroup("work", 6, pausable=False),))
    live.ask(api.StartMaintenance(live.world.calendar(600)))
    live.wait(3)
    live.cluster.network.cut.update(live.cluster.site.column("name")[:3])
    live.restore(20)
    assert live.event("capped", 20, 5, limit_mw=0.032).result == "refused"
    assert live.event("loose", 20, 5, limit_mw=0.04).result == "accepted"


@pytest.mark.parametrize("in_the_backup", [False, True])
def test_a_job_keeps_what_it_had_left_of_its_time_limit(in_the_backup):
    live = BackedUp(2, jobs=())
    live.submit("job", pause="never", time_limit_s=80)
    live.wait(5)
    if in_the_backup:
        live.back_up()
    live.wait(60)
    live.restore(10)
    assert live.state("job") == "running"
    live.wait(40)
    assert live.state("job") == "failed"


def test_an_adopted_job_has_its_team_and_the_least_share_that_it_was_told():
    live = BackedUp(2, jobs=())
    live.ask(api.SubmitJob("job", replace(SPEC, pause="slice", least_run=0.4), team="ml"))
    live.wait(8)
    before = live.ask(api.GetJob("job"))
    live.restore()
    job = live.ask(api.GetJob("job"))
    assert (job.team, job.submitted_by) == ("ml", before.submitted_by)
    assert live.snapshot().allocations.least_share.min() == pytest.approx(0.4, rel=0.01)


def test_a_job_that_ended_with_no_checkpoint_does_not_run_again():
    live = BackedUp(1, jobs=())
    for name, work_s in (("running", 10), ("queued", 2), ("last", None), ("waiting", None)):
        live.submit(name, work_s, pause="never")
    live.wait(5)
    live.back_up()
    live.wait(40)
    assert live.state("last") == "running"
    live.restore(15)
    states = [live.state(name) for name in ("running", "queued", "last", "waiting")]
    assert states == ["failed", "failed", "running", "queued"]


def test_a_revoked_token_works_at_no_time_after_a_restore():
    site, hashes = Site(), {"kept": "a" * 64, "stolen": "b" * 64}
    for name, sha256 in hashes.items():
        site.do(api.CreateToken(name=name, role="operator", sha256=sha256), 0)
    site.back_up()
    site.ask(api.RevokeToken("stolen"))
    site.world.run_for(3)
    site.restore(0.1)
    admitted = set()
    for _ in range(120):
        site.world.run_for(0.05)
        for name, sha256 in hashes.items() if (to := site.leader) else ():

            def note(outcome, name=name):
                admitted.update([name] * isinstance(outcome, bytes))

            request = api.ListTokens(), Caller(name, "operator", sha256), note, to.clock.read()
            to.call(to.life, to.core.take, *request)
    assert admitted == {"kept"}


def test_one_reading_of_off_does_not_account_for_a_server():
    site = Site()
    site.do(api.MoveJob(site.old))
    [name] = site.job(site.old)["servers"]
    site.cluster.network.cut[name] += 1
    site.restore(10)
    sleep, server = site.leader.core.leader.jobs.sleep, site.cluster.site.index_of[name]
    now = site.leader.clock.read()
    sleep._reading[server] = now, 0
    sleep.switch_read(server, False, now)
    site.world.run_for(8)
    assert site.job(site.old)["state"] == "queued"


def test_servers_obey_a_firing_whose_number_the_lost_log_had_used():
    live = BackedUp(8)
    period = {"start": live.world.calendar(), "end": live.world.calendar(3600)}
    terms = ReserveRequest(id="r", mw=0.02, deadline_s=1, hold_s=5, **period)
    assert live.ask(api.BookReserve(terms)).result == "accepted"
    live.wait(3)
    live.back_up()
    live.ask(api.CallReserve("r", "monday"))
    live.wait(35)
    live.restore(30)
    before_mw = live.power_mw()
    survivor, *others = live.cluster.controllers
    for controller in others:
        controller.kill()
    call = api.CallReserve("r", "tuesday"), "grid", lambda _: None
    live.wait(0.7)
    survivor.call(survivor.life, survivor.core.request, *call, survivor.clock.read(), "grid")
    live.wait(1)
    assert sum(live.cluster.plant.draws()) / 1e6 <= before_mw - terms.mw


def test_a_firing_is_held_on_though_the_backup_lacks_the_one_before_it():
    live = BackedUp(8)
    period = {"start": live.world.calendar(), "end": live.world.calendar(3600)}
    terms = ReserveRequest(id="r", mw=0.02, deadline_s=1, hold_s=30, **period)
    assert live.ask(api.BookReserve(terms)).result == "accepted"
    live.wait(3)
    live.back_up()
    live.ask(api.CallReserve("r", "monday"))
    live.wait(70)
    before_mw = live.power_mw()
    live.ask(api.CallReserve("r", "tuesday"))
    live.wait(5)
    live.restore(22)
    assert live.power_mw() <= before_mw - terms.mw
    assert len(live.ask(api.GetReserve("r")).firings) == 1


def test_a_booking_makes_room_for_the_servers_that_the_backup_lacks():
    site = Grown()
    limit = api.EventRequest("e", 10, 15, limit_mw=0.07, start=site.world.calendar(70))
    event = site.ask(api.SubmitEvent(limit))
    assert event.result == "accepted"
    site._backup = site._restorer.back_up()
    servers = tuple(replace(server, relays=None) for server in site.after.servers)
    workloads = *site.after.workloads, Workload("fresh", "new", 6100, 0.45)
    grown = replace(site.after, servers=servers, relays=site.before.relays, workloads=workloads)
    site.grow(grown)
    site.ask(api.SubmitJob("job", replace(SPEC, workload="fresh")))
    site.wait(20)
    assert site.ask(api.GetJob("job")).state == "running"
    site.restore()
    site.wait((event.due - site.world.calendar()).total_seconds() + 8)
    assert sum(site.cluster.plant.draws()) <= 70_000
    assert site.apply(grown).applied


def test_a_revocation_during_a_roll_call_outlasts_the_next_restore():
    live = BackedUp(2)
    for name in "ab":
        live.ask(api.CreateToken(name=name, role="operator", sha256=name * 64))
    live.back_up()
    live.cluster.network.cut[live.cluster.site.servers[0].name] += 1
    live.restore()
    live.ask(api.RevokeToken("b"))
    live.wait(3)
    assert live.status().roll_call
    live.restore()
    assert [token.name for token in live.ask(api.ListTokens())] == ["a"]


def test_a_job_that_only_the_stores_know_keeps_its_team():
    site = Site()
    site.do(api.SubmitJob("job", SPEC, team="ml"))
    assert site.saves("job")
    [server] = site.job("job")["servers"]
    site.restore(0.1)
    site.crash(server)
    site.world.run_for(25)
    assert (site.job("job")["team"], site.audit().count("job found")) == ("ml", 1)


def as_if_from_format_5(monkeypatch):
    """As if 0.5.0 had restored the log, and the upgrade had come before the roll call ended."""
    refound = backups.refound

    def without_doubts(*given, **named):
        stored = refound(*given, **named)
        state = decode(stored.snapshot.data)
        state.roll_call = RollCall(*astuple(state.roll_call)[:5])
        state.format, state.access.doubted = 5, []
        return replace(stored, snapshot=replace(stored.snapshot, data=encode(state)))

    monkeypatch.setattr(backups, "refound", without_doubts)


@pytest.mark.parametrize(
    "test",
    [
        test_a_lost_change_of_halls_closes_offers_until_it_is_applied_to_the_busy_server,
        test_a_revoked_token_works_at_no_time_after_a_restore,
    ],
)
def test_a_backup_from_before_the_upgrade_is_doubted_as_much(test, monkeypatch):
    as_if_from_format_5(monkeypatch)
    test()


def test_the_file_that_was_in_force_is_accepted_though_an_ended_job_had_another_workload():
    live = BackedUp(2, jobs=())
    work, site = live.cluster.site.workloads[0], live.cluster.site
    live.change(workloads=(work, replace(work, name="old")))
    live.ask(api.SubmitJob("job", JobSpec("old", pause="freeze")))
    live.wait(5)
    live.back_up()
    live.ask(api.CancelJob("job"))
    live.wait(20)
    last = {"workloads": (work,), "ramp_mw_per_s": site.ramp_mw_per_s / 2}
    live.change(**last)
    live.restore(12)
    assert live.apply(**last).refusals == []


@pytest.mark.parametrize("old_format", [False, True])
def test_a_token_in_doubt_fires_no_reserve(old_format, monkeypatch):
    if old_format:
        as_if_from_format_5(monkeypatch)
    live, outcomes = BackedUp(), []
    live.ask(api.CreateToken(name="grid", role="grid", sha256="b" * 64))
    period = live.world.calendar(), live.world.calendar(600)
    live.ask(api.BookReserve(ReserveRequest("r", 0.002, *period, 10, 20)))
    live.back_up()
    live.ask(api.RevokeToken("grid"))
    live.wait(3)
    for store in live.cluster.stores:
        store.kill()
    live.restore(3)
    to, caller = live.cluster.leader(), Caller("grid", "grid", "b" * 64)
    assert old_format or to.core.ledger.state.access.doubted
    request = api.CallReserve("r", "c"), caller, outcomes.append, to.clock.read()
    to.call(to.life, to.core.take, *request)
    live.wait(1)
    assert [getattr(each, "code", each) for each in outcomes] == ["unavailable"]


def test_a_job_keeps_its_time_limit_though_its_agent_restarts_in_the_outage():
    live = BackedUp(1, jobs=())
    live.submit("job", pause="never", time_limit_s=80)
    live.wait(65)
    live.restore(0.5)
    live.cluster.servers[0].agent.kill()
    live.cluster.servers[0].agent.revive()
    live.wait(50)
    assert live.state("job") == "failed"


def test_an_ended_job_does_not_run_again_however_many_have_ended_since(monkeypatch):
    monkeypatch.setattr("wattlease.store.witness.ENDED_KEPT", 1)
    live = BackedUp(1, jobs=())
    names = "first", "second", "third", "fourth"
    for name in names:
        live.submit(name, 5, pause="never")
    live.back_up()
    live.wait(80)
    for store in live.cluster.stores:
        store.kill()
        store.revive()
    live.restore(40)
    assert [live.state(name) for name in names] == ["failed"] * len(names)


def test_nothing_is_promised_while_no_store_has_shown_its_inventory():
    live = BackedUp()
    for store in live.cluster.stores:
        store.kill()
    live.restore(20)
    assert "the stores have yet" in live.event("blind", 10, limit_mw=0.04).reason
    for store in live.cluster.stores:
        store.revive()
    live.wait(5)
    assert live.event("later", 10, limit_mw=0.04).result == "accepted"


def test_a_change_is_missed_though_the_backup_has_had_more_of_them_in_an_earlier_history():
    live = BackedUp(2, jobs=())
    site, oldest = live.cluster.site, live._backup
    for share in (0.9, 0.8, 0.7):
        live.change(ramp_mw_per_s=site.ramp_mw_per_s * share)
    live.back_up()
    later, live._backup = live._backup, oldest
    live.restore()
    first, second = site.servers
    live.change(servers=(moved := (first, replace(second, hall="1"))))
    live.wait(4)
    live._backup = later
    live.restore()
    assert live.event("e", 10, limit_mw=0.014).result == "refused"
    live.change(servers=moved)
    assert live.status().roll_call is None


@pytest.mark.parametrize("saved_since", [False, True])
def test_a_found_checkpoint_is_an_instances_own_only_if_it_did_not_begin_with_it(saved_since):
    site = Site()
    site.do(api.SubmitJob("job", SPEC))
    site.do(api.MoveJob("job"), 12)
    assert not saved_since or site.saves("job")
    site.restore()
    job = site.leader.core.ledger.job_named["job"]
    assert (job.state, job.checkpoint.token == job.token) == ("running", saved_since)


@pytest.mark.parametrize("down_s", [0.01, 5])
def test_a_firing_is_held_on_though_both_relays_restart_during_the_restore(down_s):
    live = BackedUp(8)
    period = {"start": live.world.calendar(), "end": live.world.calendar(3600)}
    terms = ReserveRequest(id="r", mw=0.02, deadline_s=1, hold_s=60, **period)
    assert live.ask(api.BookReserve(terms)).result == "accepted"
    live.wait(3)
    live.back_up()
    before_mw = live.power_mw()
    live.ask(api.CallReserve("r", "tuesday"))
    live.wait(5)
    live.restore(0.2)
    for relay in live.cluster.relays:
        relay.kill()
    live.wait(down_s)
    for relay in live.cluster.relays:
        relay.revive()
    live.wait(30)
    assert live.power_mw() <= before_mw - terms.mw
    assert len(live.ask(api.GetReserve("r")).firings) == 1
