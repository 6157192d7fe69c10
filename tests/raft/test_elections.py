import pytest

from tests.raft.cluster import ELECTION_S, Cluster
from tests.raft.failover import failover
from wattlease.raft import Message, NotLeaderError, Stored


def followers(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.running if node.role == "follower"]


def test_a_failover_message_by_message() -> None:
    cluster = Cluster("abc")
    cluster.run(2)
    old = cluster.elect().name
    cluster.crash(old)
    cluster.run(0.1)
    seen: list[tuple[str, str, str]] = []

    def record(sender: str, to: str, message: Message) -> list[float]:
        if to != old:
            seen.append((sender, type(message).__name__, f"term {message.head.term}"))
        return [0.001]

    cluster.delays = record
    new = cluster.elect().name
    assert [f"{'new' if who == new else 'other'}: {what}, {term}" for who, what, term in seen] == [
        "new: PreVote, term 2",
        "other: PreVoteGranted, term 2",
        "new: RequestVote, term 3",
        "other: Vote, term 3",
        "new: Append, term 3",  # a probe
        "other: Accepted, term 3",
        "new: Append, term 3",  # the term's first entry
        "other: Accepted, term 3",  # received
        "other: Accepted, term 3",  # durable
    ]


def test_one_member_is_a_cluster() -> None:
    cluster = Cluster("a")
    cluster.elect()
    cluster.propose("a", b"x")
    read = cluster.read("a")
    cluster.run(1)
    assert (cluster.committed, cluster.confirmed) == ([b"x"], [read])
    assert cluster["a"].quorum_sent_at > cluster.now - 0.06


def test_empty_disks_never_make_a_cluster() -> None:
    cluster = Cluster("abc")
    for name in "abc":
        cluster.start(name, Stored())
    cluster.run(10)
    assert [node.role for node in cluster.running] == ["recovering"] * 3


@pytest.mark.parametrize("seed", range(20))
def test_a_failover_takes_one_term(seed: int) -> None:
    cluster = Cluster("abcde", seed)
    cluster.run(2)
    old = cluster.elect()
    cluster.crash(old.name)
    assert cluster.elect(within_s=2 * ELECTION_S + 0.05).term == old.term + 1


def test_a_follower_refuses_and_names_the_leader() -> None:
    cluster = Cluster("abc")
    leader = cluster.elect()
    cluster.run(1)
    with pytest.raises(NotLeaderError, match=f"the leader is {leader.name}"):
        cluster.propose(followers(cluster)[0], b"x")


@pytest.mark.parametrize("fault", ["cut", "deaf", "frozen", "restarted"])
def test_a_troubled_follower_does_not_disturb_the_leader(fault: str) -> None:
    cluster = Cluster("abc")
    cluster.run(2)
    leader, term, victim = cluster.elect(), cluster.elect().term, followers(cluster)[0]
    {
        "cut": lambda: cluster.isolate(victim),
        "deaf": lambda: cluster.cut.add((leader.name, victim)),
        "frozen": lambda: cluster.freeze(victim, 3),
        "restarted": lambda: cluster.start(victim),
    }[fault]()
    cluster.run(3)
    cluster.cut.clear()
    cluster.run(1)
    assert (leader.role, leader.term) == ("leader", term)
    assert (cluster[victim].role, cluster[victim].leader) == ("follower", leader.name)


def test_a_stall_of_every_member_causes_no_election() -> None:
    cluster = Cluster("abcde")
    cluster.run(2)
    term = cluster.elect().term
    for name in "abcde":
        cluster.freeze(name, 2)
    cluster.run(4)
    assert cluster.elect().term == term


def test_a_leader_that_cannot_hear_steps_down_and_is_replaced() -> None:
    cluster = Cluster("abc")
    cluster.run(2)
    old = cluster.elect()
    cluster.cut = {(name, old.name) for name in followers(cluster)}
    cut_at = cluster.now
    cluster.run(0.4)
    assert cut_at - 0.06 < old.quorum_sent_at <= cut_at
    cluster.run(0.25)
    assert old.role != "leader"
    assert cluster.elect() is not old


def test_the_lease_time_is_when_the_heartbeat_was_sent() -> None:
    cluster = Cluster("abc")
    leader = cluster.elect()
    cluster.delays = lambda *_: [0.1]
    cluster.run(2)
    assert 0.2 <= round(cluster.now - leader.quorum_sent_at, 6) <= 0.25


def test_slow_disks_delay_commits_but_cause_no_election() -> None:
    cluster = Cluster("abc")
    cluster.run(2)
    leader, term = cluster.elect(), cluster.elect().term
    for machine in cluster.machines.values():
        machine.disk_s = 3.0
    cluster.propose(leader.name, b"x")
    cluster.run(2.9)
    assert cluster.committed == []
    assert leader.quorum_sent_at > cluster.now - 0.06
    cluster.run(0.2)
    assert (cluster.committed, leader.term) == ([b"x"], term)


def test_disks_slower_than_the_timeout_still_elect() -> None:
    cluster = Cluster("abcde")
    cluster.run(2)
    old = cluster.elect()
    for machine in cluster.machines.values():
        machine.disk_s = 1.0
    cluster.crash(old.name)
    assert cluster.elect(within_s=5).term == old.term + 1


@pytest.mark.parametrize("closed", [False, True])
def test_busy_slow_disks_cost_a_failover_one_term_and_three_writes(closed: bool) -> None:
    """The write that is under way, the vote, and the term's first entry."""
    results = [failover(seed, sync_s=(0.7, 1.0), busy=True, closed=closed) for seed in range(30)]
    assert {result.terms for result in results} == {1}
    assert max(result.seconds for result in results) < 2 * ELECTION_S + 3 * 1.0


@pytest.mark.parametrize("seed", range(10))
def test_nobody_waits_long_for_a_candidate_whose_disk_alone_has_hung(seed: int) -> None:
    cluster = Cluster("abcde", seed)
    cluster.run(2)
    cluster.crash(cluster.elect().name)
    assert cluster.run(1, until=lambda: any(node.role == "candidate" for node in cluster.running))
    first = next(node for node in cluster.running if node.role == "candidate")
    cluster.machines[first.name].disk_s = 60.0
    assert cluster.elect(within_s=3 * ELECTION_S) is not first


@pytest.mark.parametrize("seed", range(20))
def test_closed_connections_replace_a_dead_leader_before_any_timeout(seed: int) -> None:
    cluster = Cluster("abcde", seed)
    cluster.run(2)
    old = cluster.elect()
    cluster.crash(old.name)
    cluster.run(0.005)
    for name in followers(cluster):
        cluster.call(name, lambda node: node.suspect(old.name, cluster.now))
    assert cluster.elect(within_s=ELECTION_S * 0.75).term == old.term + 1


def test_a_minority_that_suspects_a_live_leader_does_not_depose_it() -> None:
    cluster = Cluster("abcde")
    cluster.run(2)
    leader = cluster.elect()
    term = leader.term
    for name in followers(cluster)[:2]:
        cluster.call(name, lambda node: node.suspect(leader.name, cluster.now))
    cluster.run(2)
    assert (leader.role, leader.term) == ("leader", term)
