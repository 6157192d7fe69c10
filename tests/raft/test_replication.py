import pytest
from msgspec import ValidationError, msgpack

from tests.raft.cluster import Cluster, member
from tests.raft.schedules import TINY, Schedule
from wattlease.raft import BusyError, Message, RaftLimits, Stored
from wattlease.raft.messages import Append, Head, Notice


def others(cluster: Cluster, name: str) -> list[str]:
    return [voter.name for voter in cluster[name].members if voter.name != name]


def settled(names: str, spares: str = "", limits: RaftLimits | None = None) -> tuple[Cluster, str]:
    cluster = Cluster(names, spares=spares, limits=limits)
    cluster.run(2)
    return cluster, cluster.elect().name


def test_a_burst_is_one_write_and_bounded_messages() -> None:
    cluster, name = settled("abc")
    for _ in range(1000):
        cluster[name].propose(bytes(600), cluster.now)
    effects = cluster[name].drain(cluster.now)
    assert [len(write.entries) for write in effects.writes] == [1000]
    assert len(effects.sends) == 2 * 3
    assert max(len(msgpack.encode(message)) for _, message in effects.sends) <= 256 << 10


def test_entries_are_pipelined_over_a_slow_network() -> None:
    cluster, name = settled("abc")
    cluster.delays = lambda *_: [0.05]
    for number in range(500):
        cluster.propose(name, b"%d" % number)
        cluster.run(0.001)
    cluster.run(0.11)
    assert cluster.committed == [b"%d" % number for number in range(500)]


def test_the_backlog_and_an_entry_are_bounded() -> None:
    cluster, name = settled("abc")
    with pytest.raises(ValueError, match="at most"):
        cluster.propose(name, bytes(5 << 20))
    cluster.isolate(name)
    for _ in range(8):
        cluster.propose(name, bytes(1 << 20))
    with pytest.raises(BusyError):
        cluster.propose(name, b"x")


def test_a_leader_with_a_hung_disk_gives_way_before_memory_runs_out() -> None:
    cluster, name = settled("abc", limits=RaftLimits(unwritten_bytes=1000))
    cluster.machines[name].disk_s = 1000
    cluster.propose(name, bytes(600))
    cluster.run(1)
    assert (len(cluster.committed), cluster[name].role) == (1, "leader")
    cluster.propose(name, bytes(600))
    assert cluster.elect().name != name


def test_a_deposed_leaders_entries_are_overwritten() -> None:
    cluster, old = settled("abc")
    cluster.isolate(old)
    cluster.propose(old, b"lost")
    cluster.run(1)
    cluster.propose(cluster.elect().name, b"kept")
    cluster.cut.clear()
    cluster.run(1)
    assert [entry.data for entry in cluster.machines[old].disk.entries if entry.data] == [b"kept"]


def test_reads_share_one_round_and_need_a_quorum() -> None:
    cluster, name = settled("abc")
    cluster.reads |= dict.fromkeys(range(-100, 0), 0)
    rounds: list[Message] = []
    cluster.delays = lambda _, __, message: rounds.append(message) or [0.001]
    cluster.call(name, lambda node: [node.read(n, cluster.now) for n in range(-100, 0)])
    assert [type(message) for message in rounds] == [Append, Append]
    cluster.run(0.003)
    assert cluster.confirmed == list(range(-100, 0))
    cluster.isolate(name)
    stranded = cluster.read(name)
    cluster.run(2)
    assert stranded not in cluster.confirmed


def test_a_follower_far_behind_gets_a_snapshot_in_chunks_despite_loss() -> None:
    cluster, name = settled("abc", limits=TINY)
    behind = others(cluster, name)[0]
    cluster.isolate(behind)
    for number in range(20):
        cluster.propose(name, b"%d" % number)
        cluster.run(0.01)
    cluster.compact(name)
    cluster.cut.clear()
    cluster.delays = lambda *_: [0.001] * (cluster.rng.random() > 0.2)
    cluster.run(3)
    assert cluster.machines[behind].disk.snapshot == cluster.machines[name].disk.snapshot
    assert cluster.machines[behind].state == cluster.machines[name].state


def test_only_applied_entries_can_be_compacted() -> None:
    cluster, name = settled("abc")
    with pytest.raises(ValueError, match="not been applied"):
        cluster[name].compact(cluster[name].commit_index + 1, b"")


def test_a_new_member_counts_only_once_it_has_caught_up() -> None:
    cluster, name = settled("abc", spares="d")
    cluster.crash("d", others(cluster, name)[0])
    cluster.call(name, lambda node: node.add_member(member("d"), cluster.now))
    cluster.propose(name, b"two of three is still a quorum")
    cluster.run(2)
    assert len(cluster.committed) == 1
    assert (cluster[name].joining, len(cluster[name].members)) == (member("d"), 3)
    with pytest.raises(BusyError, match="in progress"):
        cluster[name].remove_member(name, cluster.now)
    cluster.start("d", Stored())
    cluster.run(2)
    assert cluster["d"].members == cluster[name].members == tuple(map(member, "abcd"))


def test_a_member_that_never_comes_is_given_up() -> None:
    cluster, name = settled("abc", spares="d", limits=TINY)
    cluster.crash("d")
    cluster.call(name, lambda node: node.add_member(member("d"), cluster.now))
    cluster.run(TINY.join_s + 0.1)
    assert (cluster[name].joining, len(cluster[name].contacts)) == (None, 3)


def test_the_leader_removes_itself_and_keeps_quiet() -> None:
    cluster, old = settled("abc")
    cluster.call(old, lambda node: node.remove_member(old, cluster.now))
    cluster.run(1)
    leader, term = cluster.elect(), cluster.elect().term
    cluster.run(5)
    assert member(old) not in leader.members
    assert (cluster[old].role, leader.role, leader.term) == ("follower", "leader", term)


def test_changes_that_make_no_sense_or_lose_the_quorum_are_refused() -> None:
    cluster, name = settled("abc")
    dead, alive = others(cluster, name)
    cluster.crash(dead)
    cluster.run(1)
    with pytest.raises(BusyError, match="too few"):
        cluster[name].remove_member(alive, cluster.now)
    with pytest.raises(ValueError, match="no member named"):
        cluster[name].remove_member("z", cluster.now)
    with pytest.raises(ValueError, match="already a member"):
        cluster[name].add_member(member(dead), cluster.now)
    alone, _ = settled("a")
    with pytest.raises(ValueError, match="not 0"):
        alone["a"].remove_member("a", alone.now)


def test_every_kind_of_message_survives_the_wire() -> None:
    decoder, kinds = msgpack.Decoder(Message), set()
    for seed in range(8):
        schedule = Schedule(seed)

        def check(sender: str, to: str, message: Message, of: Schedule = schedule) -> list[float]:
            assert decoder.decode(msgpack.encode(message)) == message
            kinds.add(type(message))
            return of.delays(sender, to, message)

        schedule.cluster.delays = check
        schedule.run()
    assert kinds == set(Message.__args__)
    with pytest.raises(ValidationError):
        decoder.decode(msgpack.encode(Notice(Head(0, 2**32, {}))))
