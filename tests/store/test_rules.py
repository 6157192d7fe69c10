import pytest

from wattlease.model.copies import Fence, Fetched, FetchShard, HeldCopy, Sync
from wattlease.model.jobs import ShardKey
from wattlease.store.core import MAX_FETCHES, SPOILED_PER_ANSWER, StoreCore
from wattlease.store.memory import MemoryDisk

KEY = ShardKey(1, 5, 0)


class Rig:
    def __init__(self, disk=None, told_of=(1,)):
        self.disk = disk or MemoryDisk()
        self.answers, self.orders = [], []
        self.store = StoreCore(
            self.disk, 7, lambda _, m: self.answers.append(m), self.orders.append
        )
        if told_of:
            self.tell(*(Fence(job, 0, 0) for job in told_of))
            self.answers.clear()

    def tell(self, *fences, **rest):
        self.store.receive("leader", Sync(1, 1, fences, **rest))
        return self.answers[-1]

    def write(self, key, token, digest=b"d"):
        self.disk.blobs[key, digest] = True
        return self.store.commit(key, token, digest)


def test_a_fence_only_rises_and_survives_a_restart():
    rig = Rig()
    rig.tell(Fence(1, 9, 0))
    rig.tell(Fence(1, 3, 0))
    store = Rig(rig.disk).store
    assert [store.admit_write(KEY, token) for token in (8, 9, 10)] == ["stale", None, None]
    assert store.admit_read(KEY, 8, b"d") == "stale"


@pytest.mark.parametrize("saved", [{}, {1: Fence(1, 1, 0)}], ids=["empty disk", "old disk"])
def test_no_write_is_taken_until_a_leader_has_given_that_jobs_fence(saved):
    rig = Rig(MemoryDisk(saved=saved), told_of=())
    assert rig.store.admit_write(KEY, 1) == "unfenced"
    rig.tell(Fence(2, 1, 0))
    assert (rig.write(KEY, 1), rig.disk.blobs) == ("unfenced", {})
    rig.tell(Fence(1, 2, 0))
    assert [rig.store.admit_write(KEY, token) for token in (1, 2)] == ["stale", None]


def test_a_new_history_voids_the_old_ones_facts_and_keeps_its_copies():
    rig = Rig()
    rig.write(KEY, 9)
    rig.tell(Fence(1, 9, 5, void=(6, 100)), ended=(2,))
    answer = rig.tell(Fence(1, 1, 3), Fence(2, 1, 0), history=7, survey=True)
    assert (answer.history, answer.held) == (7, (HeldCopy(KEY, 1, b"d"),))
    assert [rig.store.admit_write(ShardKey(job, 6, 0), 1) for job in (1, 2)] == [None, None]
    assert rig.disk.saved == {1: Fence(1, 1, 3), 2: Fence(2, 1, 0)}


@pytest.mark.parametrize("was_full", [False, True])
def test_a_replaced_history_is_ignored_even_after_a_restart(was_full):
    rig = Rig()
    rig.write(KEY, 1)
    rig.disk.full = was_full
    rig.tell(history=7)
    rig.disk.full = False
    rig.tell(history=7)
    restarted = Rig(rig.disk, told_of=())
    restarted.store.receive("old leader", Sync(99, 1, ended=(1,), history=6))
    assert (restarted.answers, restarted.store.copies()) == ([], [(KEY, b"d")])


def test_a_write_cannot_raise_the_fence():
    rig = Rig()
    rig.write(KEY, 1000)
    assert rig.store.admit_write(KEY, 1) is None


def test_the_token_is_checked_again_at_commit():
    rig = Rig()
    assert rig.store.admit_write(KEY, 1) is None
    rig.tell(Fence(1, 2, 0))
    assert (rig.write(KEY, 1), rig.disk.blobs) == ("stale", {})


def test_a_late_write_does_no_harm_to_the_acknowledged_copy():
    rig = Rig()
    rig.write(KEY, 1)
    rig.write(KEY, 1, b"other")
    rig.tell(Fence(1, 2, 5))
    assert rig.write(KEY, 1) == "stale"
    assert rig.store.holds(KEY, b"d") and (KEY, b"d") in rig.disk.blobs


def test_superseded_and_ended_shards_do_not_come_back():
    rig = Rig()
    rig.tell(Fence(1, 1, 6), ended=(2,))
    rig.tell(Fence(2, 1, 0))
    assert (rig.write(KEY, 1), rig.write(ShardKey(2, 1, 0), 1)) == ("superseded", "stale")
    assert rig.disk.blobs == {}


def test_a_span_ends_only_the_unlisted_jobs_inside_it():
    rig = Rig(told_of=(1, 2, 3, 4))
    for job in (1, 2, 3, 4):
        rig.write(ShardKey(job, 1, 0), 1)
    rig.tell(Fence(2, 1, 1), span=(2, 3))
    assert [key.job for key, _ in rig.disk.blobs] == [1, 2, 4]


def test_a_copy_with_another_digest_counts_as_missing():
    rig = Rig()
    rig.write(KEY, 1)
    assert rig.tell(Fence(1, 1, 5, ((0, b"d"),))).missing == ()
    assert rig.tell(Fence(1, 1, 5, ((0, b"other"),))).missing == (KEY,)


def test_a_full_disk_still_fences_and_saves_later():
    rig = Rig(MemoryDisk(full=True))
    assert not rig.tell(Fence(1, 2, 0)).has_room
    assert rig.store.is_stale(1, 1)
    rig.disk.full = False
    rig.tell()
    assert Rig(rig.disk).store.is_stale(1, 1)


def test_every_corrupt_copy_is_reported_in_turn():
    rig = Rig()
    keys = {ShardKey(1, 1, rank) for rank in range(SPOILED_PER_ANSWER + 5)}
    for key in keys:
        rig.write(key, 1)
        rig.store.checked(key, b"d", intact=False)
    assert {*rig.tell().missing, *rig.tell().missing} == keys


def test_a_repeated_order_is_carried_out_once():
    rig, order = Rig(), FetchShard(KEY, 1, b"d", ("peer",))
    rig.store.receive("leader", order)
    rig.store.receive("leader", order)
    rig.store.fetched(order, durable=True)
    rig.store.receive("leader", order)
    assert (rig.orders, rig.answers) == ([order], [Fetched(7, KEY, True)] * 2)


def test_orders_past_the_limit_are_declined():
    rig = Rig()
    for rank in range(MAX_FETCHES + 1):
        rig.store.receive("leader", FetchShard(ShardKey(1, 1, rank), 1, b"d", ()))
    assert (len(rig.orders), [answer.held for answer in rig.answers]) == (MAX_FETCHES, [False])
