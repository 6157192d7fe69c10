"""Restarts on good, old and empty disks. Three stories are also told with a weaker rule."""

from collections.abc import Callable

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.raft.cluster import Cluster, Violation, member
from tests.raft.schedules import FewestAnswers, NoCrashVectors, PlainRaft, WaitForAll
from wattlease.raft import DivergedError, Entry, HardState, Node, Stored, refound


def cast(cluster: Cluster) -> list[str]:
    """The leader, then the other members."""
    cluster.run(2)
    leader = cluster.elect()
    return [leader.name, *(voter.name for voter in leader.members if voter.name != leader.name)]


def old_disk_while_the_other_holder_is_down(kind: type[Node]) -> Cluster:
    cluster = Cluster("abc", kind=kind)
    leader, holder, behind = cast(cluster)
    old_disk = cluster.machines[holder].disk.copy()
    cluster.isolate(behind)
    cluster.propose(leader, b"acknowledged")
    cluster.run(0.1)
    cluster.crash(leader)
    cluster.start(holder, old_disk)
    cluster.cut.clear()
    cluster.run(3)
    cluster.start(leader)
    return cluster


def acknowledgement_from_the_last_boot(kind: type[Node]) -> Cluster:
    cluster = Cluster("abcde", kind=kind)
    leader, wiped, late, *rest = cast(cluster)
    # The entry reaches one follower at once, one late, and the others never.
    cluster.cut = {(leader, name) for name in rest}
    cluster.delays = lambda sender, to, _: [0.2 if (sender, to) == (leader, late) else 0.001]
    cluster.propose(leader, b"acknowledged")
    cluster.run(0.01)
    # The first follower loses it, and recovers from three that do not have it.
    cluster.cut |= {(leader, wiped), (wiped, leader)}
    cluster.start(wiped, Stored())
    # The late acknowledgement arrives. With the void one, it would make a quorum.
    cluster.run(0.25)
    cluster.isolate(leader, late)
    cluster.run(3)
    cluster.cut.clear()
    return cluster


def old_disk_from_before_a_member_was_added(kind: type[Node]) -> Cluster:
    cluster = Cluster("abcd", spares="e", kind=kind)
    leader, holder, *behind = cast(cluster)
    old_disk = cluster.machines[holder].disk.copy()
    cluster.isolate(*behind)
    cluster.call(leader, lambda node: node.add_member(member("e"), cluster.now))
    cluster.run(0.2)
    cluster.propose(leader, b"acknowledged")
    cluster.run(0.1)
    cluster.cut.clear()
    cluster.isolate(leader, "e")
    cluster.start(holder, old_disk)
    cluster.run(3)
    cluster.cut.clear()
    return cluster


STORIES = [
    (old_disk_while_the_other_holder_is_down, PlainRaft),
    (acknowledgement_from_the_last_boot, NoCrashVectors),
    (old_disk_from_before_a_member_was_added, FewestAnswers),
]


@pytest.mark.parametrize(("story", "weaker"), STORIES)
def test_the_rule_keeps_what_a_weaker_one_loses(
    story: Callable[[type[Node]], Cluster], weaker: type[Node]
) -> None:
    cluster = story(Node)
    cluster.run(3)
    assert {machine.applied for machine in cluster.machines.values()} == {len(cluster.states)}
    assert cluster.leader
    with pytest.raises((Violation, DivergedError)):
        story(weaker).run(3)


@pytest.mark.parametrize("wiped", [False, True])
def test_five_come_back_from_a_power_loss_with_one_dead(wiped: bool) -> None:
    cluster = Cluster("abcde")
    leader, holder, other_holder, *behind = cast(cluster)
    cluster.isolate(*behind)
    cluster.propose(leader, b"acknowledged")
    cluster.run(0.1)
    cluster.crash(*"abcde")
    cluster.cut.clear()
    cluster.start(holder, Stored() if wiped else None)
    for name in (other_holder, *behind):
        cluster.start(name)
    cluster.elect()
    cluster.run(1)
    for name in (holder, *behind):
        assert b"acknowledged" in [entry.data for entry in cluster.machines[name].disk.entries]


@pytest.mark.parametrize(("kind", "role"), [(Node, "follower"), (WaitForAll, "recovering")])
def test_a_restart_does_not_wait_for_a_dead_member(kind: type[Node], role: str) -> None:
    cluster = Cluster("abcde", kind=kind)
    _, dead, restarted, *_ = cast(cluster)
    cluster.crash(dead)
    cluster.start(restarted)
    cluster.run(0.4)
    assert cluster[restarted].role == role


def test_with_three_a_restart_waits_for_both_others() -> None:
    cluster = Cluster("abc")
    _, dead, restarted = cast(cluster)
    cluster.crash(dead)
    cluster.start(restarted)
    cluster.run(5)
    assert (cluster[restarted].role, cluster[restarted].waiting_for) == ("recovering", [dead])


@pytest.mark.parametrize("again_after_s", [0.002, 0.005, 0.01, 5])
def test_two_empty_disks_of_three_stop_the_cluster_through_restarts(again_after_s: float) -> None:
    cluster = Cluster("abc")
    leader, holder, _ = cast(cluster)
    cluster.start(leader, Stored())
    cluster.start(holder, Stored())
    for _ in range(3):
        assert not cluster.run(again_after_s, until=lambda: cluster.leader)
        cluster.start(leader)
        cluster.start(holder)
    assert not cluster.run(5, until=lambda: cluster.leader)


def test_a_refilled_disk_vouches_again() -> None:
    cluster = Cluster("abc")
    _, first, second = cast(cluster)
    cluster.start(first, Stored())
    cluster.run(2)
    cluster.start(first)
    cluster.start(second, Stored())
    cluster.run(2)
    assert "recovering" not in {node.role for node in cluster.running}


def test_a_restart_catches_up_while_the_log_keeps_growing() -> None:
    cluster = Cluster("abc")
    leader, restarted, _ = cast(cluster)
    cluster.start(restarted, Stored())
    for _ in range(500):
        cluster.propose(leader, b"x")
        cluster.run(0.001)
    assert cluster[restarted].role == "follower"


@pytest.mark.parametrize("compacted", [False, True])
def test_a_log_on_a_branch_that_lost_is_not_copied(compacted: bool) -> None:
    cluster = Cluster("abc")
    cluster.crash("c")
    first = cluster.machines["c"].disk
    # Term 4 committed the entries of term 2, and "a" had been sent those but not yet its own.
    won = [Entry(2, 2, b"kept"), Entry(3, 2, b"kept")]
    cluster.start("a", replace(first, hard_state=HardState(term=4), commit_index=3, entries=won))
    cluster.start("b", replace(first, hard_state=HardState(term=4), entries=[Entry(2, 3, b"lost")]))
    if compacted:
        cluster.compact("a")
        cluster.run(0.01)
        cluster.start("a")
    cluster.run(1)
    cluster.start("c", replace(first, hard_state=HardState(term=4), entries=[*won, Entry(4, 4)]))
    cluster.isolate("c")
    cluster.run(1)
    assert cluster["a"].waiting_for == ["c"]
    cluster.cut.clear()
    cluster.run(2)
    assert cluster.committed == [b"kept"] * 2
    assert {machine.applied for machine in cluster.machines.values()} == {5}


def test_a_member_that_stood_and_lost_answers_the_new_leader() -> None:
    cluster = Cluster("abcde")
    old, loser, *rest = cast(cluster)
    cluster.crash(old)
    # Only the loser's pre-votes get through, and then nothing of its own.
    cluster.delays = lambda sender, _, message: (
        [0.001] * (type(message).__name__ == ("PreVote" if sender == loser else "PreVoteGranted"))
    )
    assert cluster.run(2, until=lambda: cluster[loser].term > cluster[rest[0]].term)
    cluster.delays = lambda *_: [0.001]
    cluster.isolate(loser)
    leader = cluster.elect()
    assert leader.term == cluster[loser].term
    cluster.cut.clear()
    cluster.run(1)
    assert cluster.machines[loser].applied == leader.commit_index


@pytest.mark.parametrize("founders", ["a", "ab"])
def test_an_override_replaces_the_old_history_everywhere(founders: str) -> None:
    cluster = Cluster("abcde")
    cluster.propose(cast(cluster)[0], b"x")
    cluster.run(1)
    cluster.crash(*"abcde")
    state = (len(cluster.states) + 1).to_bytes(8) + b"a new history"
    cluster.states[len(cluster.states) + 1] = state
    for epoch, name in enumerate(founders, 1):
        disk = cluster.machines[name].disk
        cluster.start(name, refound(disk, member(name), state, epoch, 50_000))
    leader = cluster.elect()
    for name in sorted(set("abcde") - set(founders)):
        cluster.start(name)
    for name in sorted(set("abcde") - {leader.name}):
        cluster.call(leader.name, lambda node, new=name: node.add_member(member(new), cluster.now))
        cluster.run(1)
    assert leader.term > 50_000
    assert {(node.leader, len(node.members)) for node in cluster.running} == {(leader.name, 5)}


@pytest.mark.parametrize("members", ["a", "ab"])
def test_an_empty_disk_is_not_refilled_from_a_log_of_under_three_members(members: str) -> None:
    """Whoever has that log may have missed every later member, and all that those committed."""
    cluster = Cluster(members, spares="x")
    cluster.elect()
    cluster.run(2)
    cluster.start("x", cluster.machines["a"].disk.copy())
    cluster.start("a", Stored())
    cluster.run(5)
    assert cluster["a"].role == "recovering"


@pytest.mark.parametrize("compacted", [False, True])
def test_an_empty_disk_is_refilled_over_a_slow_link_with_few_repeats(compacted: bool) -> None:
    cluster, bytes_per_s, size = Cluster("abc"), 1e6, 4_000_000
    leader, emptied, _ = cast(cluster)
    for _ in range(20):
        cluster.propose(leader, bytes(size // 20))
        cluster.run(0.02)
    cluster.run(1)
    for name in "abc" * compacted:
        machine = cluster.machines[name]
        machine.state = cluster.states[machine.applied] = machine.state + bytes(size)
        cluster.compact(name)
    free_at = 0.0

    def queued(sender: str, to: str, message: object) -> list[float]:
        nonlocal free_at
        if to != emptied:
            return [0.001]
        free_at = max(free_at, cluster.now) + len(msgpack.encode(message)) / bytes_per_s
        return [free_at - cluster.now]

    cluster.delays = queued
    cluster.start(emptied, Stored())
    assert cluster.run(3 * size / bytes_per_s, until=lambda: cluster[emptied].role == "follower")


def power_loss_with_old_disks(count: int) -> Cluster:
    """Three of five hold an entry. The leader stays down, and `count` of the others forget it."""
    cluster = Cluster("abcde")
    leader, *holders, one_behind, other_behind = cast(cluster)
    old_disks = {name: cluster.machines[name].disk.copy() for name in holders[:count]}
    cluster.isolate(one_behind, other_behind)
    cluster.propose(leader, b"acknowledged")
    cluster.run(0.1)
    assert b"acknowledged" in cluster.committed
    cluster.crash(*"abcde")
    cluster.cut.clear()
    for name in (*holders, one_behind, other_behind):
        cluster.start(name, old_disks.get(name))
    return cluster


def test_an_entry_outlives_one_old_disk_while_another_holder_is_down():
    cluster = power_loss_with_old_disks(1)
    cluster.propose(cluster.elect().name, b"next")
    cluster.run(3)
    assert cluster.committed[-2:] == [b"acknowledged", b"next"]


def test_two_old_disks_at_once_are_a_limit_and_forget_what_no_running_member_holds():
    """The four look like those that have survived a power loss, which must be able to go on."""
    cluster = power_loss_with_old_disks(2)
    with pytest.raises(Violation, match=r"committed entry \d+ was lost"):
        cluster.run(3)
