"""When the format is raised, and what becomes of a daemon that is too old, in the simulator."""

from datetime import UTC, datetime
from random import Random

import pytest
from msgspec.structs import replace

from tests.control.simulated import Simulated
from tests.formats.rollout import DOWN_S, LATER, Rollout
from wattlease import raft
from wattlease.model import api
from wattlease.model.formats import FormatError, format_of
from wattlease.model.leases import Grant
from wattlease.model.release import THIS
from wattlease.persistence import backups
from wattlease_lab.backends.simulated.draw import draw_calm, draw_plan, finish
from wattlease_lab.backends.simulated.restores import Restorer
from wattlease_lab.backends.simulated.run import Run

SETTLE_S = 8
SEEDS = [1, 2, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(3, 21))]


class Upgrading(Simulated):
    def __init__(self):
        super().__init__()
        self.rollout = Rollout(self.cluster)

    def install(self, release, *names):
        for name in names:
            self.rollout.install(name, release)
            self.world.run_for(0.3 if name in self.cluster.site.index_of else 2)
        self.world.run_for(SETTLE_S)

    def upgrade(self, but=()):
        self.install(LATER, *(name for name in self.rollout.processes if name not in but))

    def versions(self):
        return self.ask(api.GetStatus())["versions"]

    def holding_back(self):
        groups = [group for group in self.versions()["daemons"] if group["holds_back"]]
        return {name: group["release"] for group in groups for name in group["names"]}

    def one(self, role):
        return self.follower if role == "controllers" else getattr(self.cluster, role)[1]


ROLES = ["controllers", "relays", "stores", "agents"]


def test_status_lists_every_daemon_and_a_silent_one_holds_nothing_back_between_upgrades():
    site = Upgrading()
    site.one("stores").kill()
    site.world.run_for(SETTLE_S)
    groups = [(it["role"], it["release"], it["count"]) for it in site.versions()["daemons"]]
    assert groups == [
        ("controller", THIS.version, 3),
        ("relay", THIS.version, 2),
        ("store", None, 1),
        ("store", THIS.version, 2),
        ("agent", THIS.version, 8),
    ]
    assert site.holding_back() == {}


@pytest.mark.parametrize("role", ROLES)
def test_the_last_daemon_holds_the_format_back_while_old_silent_or_rolled_back(role):
    site = Upgrading()
    last = site.one(role)
    other = site.cluster.agents[0].name
    site.upgrade(but=[last.name, other])
    assert site.holding_back() == {last.name: THIS.version, other: THIS.version}

    site.install(LATER, last.name)
    site.install(THIS, last.name)
    site.install(LATER, other)
    assert site.holding_back() == {last.name: THIS.version}

    site.install(THIS, other)
    site.install(LATER, last.name)
    last.kill()
    site.world.run_for(SETTLE_S)
    site.install(LATER, other)
    assert site.holding_back() == {last.name: None}
    assert site.rollout.raised_at is None

    last.revive()
    site.world.run_for(SETTLE_S)
    assert (site.versions()["format"], site.holding_back()) == (LATER.newest, {})
    assert site.audit().count("format raised") == 1 and not site.rollout.refusals


def test_a_drained_server_holds_the_format_back_only_while_it_reports():
    site = Upgrading()
    agent = site.one("agents")
    site.ask(api.DrainNode(agent.name))
    site.upgrade(but=[agent.name])
    assert site.holding_back() == {agent.name: THIS.version}
    agent.kill()
    site.world.run_for(SETTLE_S)
    assert site.versions()["format"] == LATER.newest


@pytest.mark.parametrize("role", ROLES)
def test_a_daemon_that_is_too_old_stops_and_costs_the_others_no_lease(role):
    site = Upgrading()
    site.upgrade()
    old = site.one(role)
    site.install(THIS, old.name)
    assert set(site.rollout.refusals) == {old.name}
    assert site.ask(api.GetStatus())["lapses"] == 0
    site.install(LATER, old.name)
    assert {group["release"] for group in site.versions()["daemons"]} == {LATER.version}


def test_a_new_leader_names_the_format_in_its_first_grant():
    site = Upgrading()
    site.upgrade()
    named, network = set(), site.cluster.network
    send = network.send

    def watch(sender, to, message):
        if isinstance(message, Grant):
            named.add(message.format)
        send(sender, to, message)

    network.send = watch
    site.install(LATER, site.leader.name)
    assert named == {LATER.newest}


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_controller_on_a_disk_from_before_catches_up_only_on_the_later_release(disk):
    site = Upgrading()
    image = site.leader.disk.copy() if disk == "old" else raft.Stored()
    site.upgrade()
    site.leader.core.compact_bytes = 0
    for drain in (True, False) * 20:
        site.ask(api.DrainNode(site.one("agents").name, drain))
    assert format_of(site.leader.disk.snapshot.data) == LATER.newest
    member = site.follower
    for release in (THIS, LATER):
        site.rollout.install(member.name, release)
        member.disk = image.copy()
        site.world.run_for(SETTLE_S)
        assert set(site.rollout.refusals) == {member.name}
    assert member.core.ledger.state == site.leader.core.ledger.state


def test_a_controller_that_is_too_old_cannot_be_added():
    site = Upgrading()
    site.upgrade()
    member = site.follower

    def members_after(request):
        for _ in range(SETTLE_S * 2):
            site.ask(request)
            site.world.run_for(0.5)
        return [each.name for each in site.leader.core.node.members]

    assert member.name not in members_after(api.RemoveMember(member.name))
    for release, added in ((THIS, False), (LATER, True)):
        site.rollout.install(member.name, release)
        member.disk = raft.Stored()
        assert (member.name in members_after(api.AddMember(member.name, "c:7400"))) == added


def test_a_backup_is_restored_only_by_a_release_that_reads_all_of_it():
    site = Upgrading()
    now, founder = datetime(2031, 1, 1, tzinfo=UTC), raft.Member("c", "127.0.0.1:7400")
    site.upgrade(but=[site.one("stores").name])
    during = backups.Backup("cluster", now, site.leader.disk.copy())
    assert format_of(backups.refound(during, founder, now).snapshot.data) == THIS.newest
    site.install(LATER, site.one("stores").name)
    with pytest.raises(FormatError, match=f"the log has format {LATER.newest}"):
        backups.refound(replace(during, stored=site.leader.disk), founder, now)


class RunWithUpgrade(Run):
    def __init__(self, plan, steps):
        """`steps` gives each install's time, daemon and release."""
        super().__init__(plan)
        self.rollout, self._steps = Rollout(self.cluster), steps

    def _schedule(self):
        super()._schedule()
        for at_s, name, release in self._steps(list(self.rollout.processes)):
            self.world.at(at_s, self._install, name, release)

    def _install(self, name, release):
        if self.rollout.processes[name] is self.cluster.leader():
            # The checker allows an election only after a fault that is in the record.
            self._faults.strike("kill", "leader", [name], DOWN_S)
        self.rollout.install(name, release)


def lengthened(plan, to_s):
    return replace(
        plan, scenario=replace(plan.scenario, duration_s=max(plan.scenario.duration_s, to_s))
    )


def check(run):
    assert run.play().violations == []
    run.world.run_for(SETTLE_S)
    state = run.cluster.leader().core.ledger.state
    assert state.format == LATER.newest
    return run.rollout


@pytest.mark.parametrize("seed", SEEDS)
def test_an_upgrade_in_any_order_keeps_every_event(seed):
    rng = Random(seed)
    plan = finish(draw_calm(seed, rng, servers=20))

    def steps(names):
        at_s = plan.scenario.events[0].at_s - 5
        for name in rng.sample(names, len(names)):
            yield at_s, name, LATER
            at_s += 2.5

    rollout = check(RunWithUpgrade(lengthened(plan, plan.scenario.events[0].at_s + 90), steps))
    assert not rollout.unready and not rollout.refusals


@pytest.mark.parametrize("seed", SEEDS)
def test_an_upgrade_amid_faults_and_rollbacks_is_safe_and_ends(seed, monkeypatch):
    monkeypatch.setattr(Restorer, "release", LATER)
    rng, plan = Random(seed), draw_plan(seed)
    # An ambush reads entries for itself, and knows only today's format.
    faults = tuple(each for each in plan.sim_faults if each.kind != "ambush")
    plan = lengthened(replace(plan, standard="wild", sim_faults=faults, orders=()), 60)

    def steps(names):
        for name in names:
            yield rng.uniform(0, 30), name, LATER
        for name in rng.sample(names, 5):
            yield (at_s := rng.uniform(20, 45)), name, THIS
            yield at_s + rng.uniform(10, 14), name, LATER

    assert not check(RunWithUpgrade(plan, steps)).unready


def test_a_daemon_that_is_rolled_back_before_the_last_is_upgraded_holds_the_format_back():
    site = Upgrading()
    rolled_back, last = site.one("stores"), site.one("relays").name
    for name in site.rollout.processes:
        site.rollout.install(name, THIS if name == last else LATER)
    site.world.run_for(SETTLE_S)
    assert site.rollout.raised_at is None
    rolled_back.kill()
    site.rollout.installed[rolled_back.name] = THIS
    site.world.after(3, rolled_back.revive)
    site.install(LATER, last)
    assert (site.rollout.raised_at, list(site.rollout.refusals)) == (None, [])
