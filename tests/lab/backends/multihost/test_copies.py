"""Evidence from other machines' disks catches planted breaks of the copies promise."""

from pathlib import Path

from wattlease.model.jobs import ShardKey
from wattlease.shards import layout
from wattlease_lab.backends.multihost.copies import DiskMonitor, Holdings, defer
from wattlease_lab.backends.multihost.machine_log import Listed
from wattlease_lab.driver.shard_seeder import Seeder
from wattlease_lab.record import CheckpointAck, InstanceStop

RANKS = [(7, 2, 0), (7, 2, 1)]
EMPTY = Listed(-5, None, [], [])
WRITTEN = [EMPTY, Listed(9.1, 9.0, RANKS, [])]
ACK = CheckpointAck(10, "job", 1, 50.0, defer(7, 2, 2))


def holders(**looks: list[Listed]) -> list[str]:
    resolved = Holdings(looks).resolve(ACK)
    assert isinstance(resolved, CheckpointAck)
    return resolved.stores


def test_an_acknowledgement_names_the_machines_of_its_least_copied_shard() -> None:
    assert holders(a=WRITTEN, b=WRITTEN) == ["a", "b"]
    assert holders(a=WRITTEN, b=[EMPTY, Listed(9.1, 9.0, RANKS[:1], [])]) == ["a"]


def test_two_stores_on_one_machine_hold_one_copy() -> None:
    holdings = Holdings({"s0": WRITTEN, "s1": WRITTEN, "s2": []}, {"s0": "a", "s1": "a", "s2": "b"})
    assert holdings.holders(7, 2, 2, 10) == ["a"]


def test_a_copy_that_came_after_the_acknowledgement_does_not_count() -> None:
    assert holders(a=WRITTEN, b=[EMPTY, Listed(10.2, 10.1, RANKS, [])]) == ["a"]


def test_copies_that_a_power_loss_dropped_are_lost() -> None:
    kept, dropped = ([*WRITTEN, Listed(20, None, keys, [])] for keys in (RANKS, []))
    audits = [
        Holdings({"a": first, "b": second}).audit({}, [ACK], {}, 20)
        for first, second in ((kept, kept), (kept, dropped), (dropped, dropped))
    ]
    assert [(audit.lost, audit.single) for audit in audits] == [(0, 0), (0, 1), (1, 0)]


def test_only_an_acknowledged_checkpoint_stands_in_for_the_one_before() -> None:
    holdings, first = Holdings({"a": WRITTEN, "b": WRITTEN}), {"job": (7, 1, 2)}
    assert holdings.audit(first, [], {7: 1}, 9.5).lost == 1
    assert holdings.audit(first, [], {7: 2}, 9.5).lost == 0
    assert holdings.audit(first, [ACK], {}, 9.5).lost == 0


def test_a_finished_job_needs_no_copy() -> None:
    first = {"job": (7, 1, 2)}
    assert Holdings({}).audit(first, [], {}, 20).lost == 1
    assert Holdings({}).audit(first, [InstanceStop(12, "job", 1, 60.0, "done")], {}, 20).lost == 0


def test_a_watch_lists_only_intact_copies_and_sees_them_go(tmp_path: Path) -> None:
    seeder, keys = Seeder({"store": tmp_path}), [ShardKey(7, 2, 0), ShardKey(7, 2, 1)]
    shards = [seeder.put(key, {"state": bytes([key.rank])}, ("store",)) for key in keys]
    seeder.write()
    good, torn = (
        Path(layout.path_of(tmp_path, key, shard.digest))
        for key, shard in zip(keys, shards, strict=True)
    )
    torn.write_bytes(b"")
    watch = DiskMonitor(tmp_path)
    assert watch.look(1) == Listed(1, None, RANKS[:1], [])
    good.unlink()
    assert watch.look(2) == Listed(2, 1, [], RANKS[:1])
