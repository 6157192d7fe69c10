"""`site apply` on real replicas, relays and agents, in the simulator."""

import zlib
from random import Random

import pytest
from msgspec.structs import replace

from tests.control.growing import GrowingSite
from tests.lab.backends.simulated.sites import WORK
from wattlease.model import api, packing
from wattlease.model.jobs import JobSpec
from wattlease.model.relay_pairs import pairs_of
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timing import Ratings, Timing
from wattlease.raft import Stored
from wattlease_lab.scenario.growth import NEW_RELAY

DROP_MW = 0.06


@pytest.fixture
def site():
    return GrowingSite()


@pytest.fixture(scope="module")
def unchanged():
    """For the tests in which every change is refused."""
    return GrowingSite(servers=8)


def without(site, *names):
    return replace(site, servers=tuple(each for each in site.servers if each.name not in names))


def with_type(site, **changes):
    kinds = (replace(x, **changes) if x.name == "gpu" else x for x in site.server_types)
    return replace(site, server_types=tuple(kinds))


def with_last_server(site, **changes):
    return replace(site, servers=(*site.servers[:-1], replace(site.servers[-1], **changes)))


def kill_leader(site, back_s=3):
    if leader := site.cluster.leader():
        leader.kill()
        site.world.after(back_s, leader.revive)


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(
    ("servers", "added", "removed", "verdicts"),
    # New servers are silent while they boot, and past the fault budget readings prove nothing.
    [(48, 2, 1, {"kept"}), (40, 4, 2, {"kept", "unknown"})],
    ids=["4% more", "10% more"],
)
def test_a_change_through_a_failover_lapses_no_lease_and_keeps_a_held_event(
    servers, added, removed, verdicts, seed
):
    site = GrowingSite(seed, servers, added, removed)
    due_at = site.world.now + 10
    event = site.event(DROP_MW)
    site.wait(11)
    site.retire()
    request = site.propose(site.after)
    # From before the request arrives, through the commit, to the new term's first rounds.
    site.world.after(Random(seed).random() * 0.004 * 1.6**seed, kill_leader, site)
    plan = site.ask(request)
    assert (plan.revision, plan.refusals) == (1, [])
    site.wait(1)
    site.switch(site.added, on=True)
    site.wait(45)
    status = site.status()
    assert (status.lapses, status.servers.silent) == (0, 0)
    assert site.followed() == [set(site.after.index_of)] * 3
    assert site.ask(api.GetEvent("e")).verdict in verdicts
    held_w = [x.site_w for x in site.cluster.samples if due_at <= x.t_s <= due_at + 40]
    assert sum(held_w) / len(held_w) <= event.target_mw * 1e6
    assert max(held_w) <= event.target_mw * 1e6 * (1 + TARGET_SLACK)


def test_the_file_is_adopted_as_it_is_with_each_server_on_its_relays(site):
    logged = site.cluster.leader().core.ledger.state.inventory
    assert logged.number == 0
    assert all(each.core.site is site.before for each in site.cluster.controllers)
    assert pairs_of(packing.unpack(logged.packed, site.before)) == pairs_of(site.before)


def test_servers_keep_their_relays_and_new_ones_get_the_new_relay_and_jobs():
    site = GrowingSite(workloads=(WORK, replace(WORK, name="fresh", server_type="new")))
    bare = tuple(replace(server, relays=None) for server in reversed(site.after.servers))
    pairs = pairs_of(
        packing.unpack(site.propose(replace(site.after, servers=bare)).packed, site.after)
    )
    kept = {name: pair for name, pair in pairs_of(site.before).items() if name in pairs}
    assert kept.items() <= pairs.items()
    assert all(NEW_RELAY in pairs[name] for name in site.added)
    assert site.apply(site.after).applied
    site.switch(site.added, on=True)
    site.ask(api.SubmitJob("first", JobSpec("fresh")))
    site.wait(15)
    assert site.ask(api.GetJob("first")).state == "running"


def test_it_is_idempotent_and_does_not_go_over_another_change(site):
    mine, theirs = site.propose(site.after), site.propose(replace(site.before, ramp_mw_per_s=1))
    assert not site.ask(replace(mine, dry_run=True)).applied
    assert site.ask(mine).changes[:2] == [
        "add 4 servers: new-00000, new-00001, new-00002, new-00003",
        "remove 2 servers: old-00000, old-00001",
    ]
    again = site.ask(mine)
    assert (again.revision, again.changes, again.applied) == (1, [], False)
    assert site.ask(theirs).code == "conflict"
    assert [line.action for line in site.ask(api.ListAudit()).items] == ["site changed"]


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        (lambda x: without(x, "gpu-00003"), "strand the jobs on gpu-00003"),
        (lambda x: replace(x, workloads=(replace(x.workloads[0], name="other"),)), "strand job-"),
        (lambda x: with_last_server(x, relays=("relay-0", "relay-1")), "the relays of gpu-00007"),
        (lambda x: with_last_server(x, type="old"), "the type of gpu-00007"),
        (lambda x: with_type(x, min_cap_w=4000), "cannot go under 4650 W"),
        (lambda x: replace(x, timing=Timing(lease_s=4.6)), "[timing] cannot be changed"),
        (lambda x: replace(x, stores=x.stores[:2]), "[[stores]] cannot be changed"),
        (
            lambda x: replace(x, relays=tuple(replace(r, address=f"{r.name}:9") for r in x.relays)),
            "one address at a time",
        ),
    ],
)
def test_a_refusal_says_why_and_changes_nothing(unchanged, change, reason):
    plan = unchanged.apply(change(unchanged.before))
    assert any(reason in refusal for refusal in plan.refusals), plan
    assert (plan.applied, unchanged.ask(api.GetSite()).number) == (False, 0)


@pytest.mark.parametrize(
    "packed",
    [
        lambda _: b"",
        lambda _: zlib.compress(b"\x80"),
        lambda x: packing.pack(x)[:-20],
        lambda x: packing.pack(replace(x, servers=())),
        lambda x: packing.pack(replace(x, servers=x.servers * 2)),
        lambda x: packing.pack(replace(x, ramp_mw_per_s=float("nan"))),
        lambda x: packing.pack(with_last_server(x, type="none")),
        lambda x: packing.pack(with_last_server(x, name="../up")),
        lambda x: packing.pack(with_last_server(x, relays=("relay-0", "relay-0"))),
    ],
)
def test_a_bad_inventory_never_reaches_the_log(unchanged, packed):
    request = replace(unchanged.propose(unchanged.before), packed=packed(unchanged.before))
    assert unchanged.ask(request).code == "invalid"


@pytest.mark.parametrize("notice_s", [0, 7200])
def test_idle_power_that_an_event_has_no_room_for_is_refused(site, notice_s):
    terms = {"notice_s": notice_s, "baseline_mw": site.ask(api.GetOffer()).baseline_mw}
    offered_mw = site.event(99, name="too much", **terms).feasible_mw
    assert site.event(offered_mw, **terms).result == "accepted"
    site.wait(11)
    site.retire()
    # They could otherwise be switched off for the event that is far off.
    kinds = (replace(x, off_w=x.idle_w) if x.name == "new" else x for x in site.after.server_types)
    (refusal,) = site.apply(replace(site.after, server_types=tuple(kinds))).refusals
    assert "would break event 'e'" in refusal
    site.ask(api.CancelEvent("e"))
    site.wait(1)
    assert site.apply(site.after).applied


def test_a_server_that_still_draws_cannot_leave_an_event(site):
    site.event(DROP_MW, notice_s=600)
    (refusal,) = site.apply(site.after).refusals
    assert "counts the power of old-00000, old-00001" in refusal


def test_a_removed_server_is_no_part_of_the_next_baseline(site):
    first_mw = site.status().baseline_mw
    site.apply(without(site.before, *site.removed))
    assert site.status().baseline_mw == pytest.approx(first_mw - 2 * 0.00115, abs=0.0006)


def test_a_halls_event_is_kept_when_halls_are_renumbered():
    site = GrowingSite(layout={"halls": 2})
    event = site.event(DROP_MW / 2, hold_s=20, hall="1")
    site.wait(11)
    since = len(site.cluster.samples)
    reordered = replace(site.before, servers=site.before.servers[::-1], ramp_mw_per_s=1)
    assert site.apply(reordered).applied
    site.wait(18)
    free_w, held_w = zip(*(x.halls_w for x in site.cluster.samples[since:]), strict=True)
    assert min(free_w) == pytest.approx(free_w[0], rel=0.001)
    assert max(held_w) <= event.target_mw * 1e6 * (1 + TARGET_SLACK)
    site.wait(12)
    assert site.ask(api.GetEvent(event.id)).verdict == "kept"


def test_an_agent_learns_its_safe_cap_and_ratings_through_its_lease(site):
    server = site.cluster.servers[-1]
    changed = replace(with_type(site.before, safe_cap_w=5000), ratings=Ratings(cap_settle_s=1.9))
    assert site.apply(changed).applied
    for each in site.cluster.servers:
        each.oracle._kind = replace(each.kind, safe_cap_w=5000)
    site.wait(2)
    site.cluster.network.cut[server.name] += 1
    site.wait(6)
    assert server.oracle.cap_w == 5000
    (refusal,) = site.apply(site.before).refusals
    assert refusal == f"{server.name} cannot be told of a lower safe cap while silent"


def test_a_safe_cap_is_not_lowered_under_a_job_whose_server_may_just_have_been_cut_off(site):
    assert site.apply(with_type(site.before, safe_cap_w=7400)).applied
    site.wait(4)
    (refusal,) = site.apply(site.before).refusals
    assert refusal.endswith("cannot be lowered under a job: drain each")


def test_no_change_restarts_the_checkpoints_that_an_event_is_waiting_for(site):
    offer_mw = site.ask(api.SubmitEvent(api.EventRequest("all", 200, 20, drop_mw=9))).feasible_mw
    event = site.ask(api.SubmitEvent(api.EventRequest("e", 200, 20, drop_mw=offer_mw)))
    assert event.result == "accepted"
    (refusal,) = site.apply(with_last_server(site.before, rack="other")).refusals
    assert refusal.startswith("jobs are being parked for event 'e'")


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_daemons_that_start_from_another_file_or_disk_follow_the_log(site, disk):
    old_disks = {each.name: each.disk.copy() for each in site.cluster.controllers}
    assert site.apply(site.after).applied
    site.switch(site.added, on=True)
    site.filed = replace(site.before, servers=site.before.servers[::-1])
    for each in (*site.cluster.controllers, *site.cluster.relays):
        site.wait(4)
        each.kill()
        if each.name in old_disks:
            each.disk = {"kept": each.disk, "old": old_disks[each.name], "empty": Stored()}[disk]
        each.revive()
    site.wait(5)
    status = site.status()
    assert site.followed() == [set(site.after.index_of)] * 3
    assert (status.lapses, status.servers.silent) == (0, 0)
