"""Disks that hang, go away, fill up or rot, under real stores."""

import contextlib
import os
import shutil
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.shards.test_transfers import CONTENT, KEY, NAMES, NEXT, Cluster, eventually, finished
from wattlease.model.copies import Fence, Sync
from wattlease.model.spread import Spread
from wattlease.shards import health, layout, shipper, wire
from wattlease.shards.disk import RESERVE_BYTES
from wattlease.shards.fences import FenceFile
from wattlease.system.logs import Log


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path).start()
    cluster.thaw = threading.Event()
    yield cluster
    cluster.thaw.set()
    for name in list(cluster.servers):
        cluster.kill(name)
    for disk in cluster.disks.values():
        disk.close()


def hang(cluster, names):
    """Gives the stores whose fsync has begun."""
    hung = set()
    for name in names:
        cluster.disks[name].before_sync = lambda name=name: (hung.add(name), cluster.thaw.wait())
    return hung


def test_a_store_whose_fsync_hangs_is_passed_over_and_says_so(cluster, monkeypatch):
    monkeypatch.setattr(shipper, "LAG_S", 0.1)
    monkeypatch.setattr(health, "STALL_S", 0.1)
    hang(cluster, "a")
    assert cluster.upload().shard.stores == ("b", "c")
    assert eventually(lambda: cluster.ask("a", Sync(1, 1)).stalled)
    assert cluster.ask("a", Sync(1, 1)).has_room


@pytest.mark.parametrize("stores", [NAMES[:2], NAMES])
def test_stores_that_are_all_slow_still_take_a_shard(cluster, monkeypatch, stores):
    monkeypatch.setattr(shipper, "RECEIPT_S", 0.01)
    hung = hang(cluster, stores)
    upload = cluster.shipper.upload(KEY, 1, str(cluster.source), stores)
    assert eventually(lambda: hung == set(stores))
    assert not upload.wait(0.1)
    cluster.thaw.set()
    assert set(finished(upload).shard.stores) <= set(cluster.holders())


@pytest.mark.parametrize("then", ["nothing", "a copy of the folder"])
def test_a_store_whose_folder_has_gone_is_silent_until_it_is_back(cluster, then):
    folder, server = cluster.folders["a"], cluster.servers["a"]
    away = folder.rename(cluster.root / "away")
    if then != "nothing":
        shutil.copytree(away, folder)
    server.look_at_disk()
    server.receive("leader", Sync(1, 1))
    assert cluster.answers.empty()
    shutil.rmtree(folder, ignore_errors=True)
    away.rename(folder)
    server.look_at_disk()
    assert cluster.ask("a", Sync(1, 1)).missing == ()


def test_a_deleted_copy_is_missed_without_waiting_for_the_scrub(cluster):
    shard = cluster.upload().shard
    cluster.upload(NEXT)
    cluster.damage("a", shard, "deleted")
    cluster.servers["a"].look_at_disk()
    assert cluster.ask("a", Sync(1, 1)).missing == (KEY,)


def limit(cluster, name, shards):
    """Give a store's disk room for this many of the source's shards."""
    disk = cluster.disks[name]

    def free_bytes():
        paths = [*disk.drafts.iterdir(), *Path(layout.bucket(disk.folder, KEY.job)).iterdir()]
        used = 0
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                used += path.stat().st_size
        return RESERVE_BYTES + int(shards * len(CONTENT)) - used

    disk.free_bytes = free_bytes


def test_room_that_is_promised_to_one_upload_is_not_given_to_another(cluster):
    limit(cluster, "a", 1.5)
    with contextlib.closing(cluster.dial()) as channel:
        channel.greet("a", wire.Put(NEXT, 1, len(CONTENT)))
        channel.expect(wire.Ready)
        assert cluster.upload().shard.stores == ("b", "c")
    assert eventually(lambda: not os.listdir(cluster.disks["a"].drafts))
    assert cluster.upload().shard.stores == ("a", "b")


@pytest.mark.parametrize(
    ("shards", "claimed", "stores", "kept"),
    [(3.5, False, "ab", "ab"), (2.5, False, "ab", "b"), (2.5, True, "bc", "ab")],
)
def test_a_previous_checkpoint_gives_way_to_a_new_one(cluster, shards, claimed, stores, kept):
    limit(cluster, "a", shards)
    cluster.upload()
    cluster.upload(NEXT)
    fence = Fence(1, 1, NEXT.number, previous=KEY.number, claimed=claimed)
    room = cluster.ask("a", Sync(1, 2, (fence,))).room
    assert room.free_gb * 1e9 == pytest.approx((shards - 1 - claimed) * len(CONTENT), rel=0.01)
    assert cluster.upload(replace(NEXT, number=3)).shard.stores == tuple(stores)
    assert (cluster.holders(KEY), cluster.holders(NEXT)) == (tuple(kept), ("a", "b"))


@pytest.mark.parametrize(
    ("hosts", "halls", "stores"),
    [("112", "xxx", ("a", "c")), ("123", "xxy", ("a", "c")), ("111", "xxx", ("a", "b"))],
)
def test_an_agent_keeps_the_copies_apart(cluster, hosts, halls, stores):
    places = zip(cluster.site.stores, hosts, halls, strict=True)
    cluster.shipper.spread = Spread(
        tuple(replace(store, address=f"host{host}:1", hall=hall) for store, host, hall in places)
    )
    assert cluster.upload().shard.stores == stores
    cluster.kill("c")
    assert (cluster.upload(NEXT).shard is None) == (hosts == "112")


def test_no_flipped_bit_in_the_fences_is_believed_or_stops_the_store(tmp_path):
    fences, path = [Fence(1, 5, 9), Fence(2, 300, 1 << 33)], tmp_path / "fences.db"
    with contextlib.closing(FenceFile(tmp_path, Log("a"))) as file:
        file.save(fences, [], 77)
    whole = path.read_bytes()
    for at in (at for at, byte in enumerate(whole) if byte):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :])
        with contextlib.closing(FenceFile(tmp_path, Log("a"))) as file:
            assert set(file.fences()) <= set(fences) and file.history() in (0, 77), at
            assert file.save(fences, [], 77), at


def test_previous_checkpoints_do_not_crowd_a_disk(cluster):
    cluster.upload()
    cluster.upload(NEXT)
    limit(cluster, "a", 3)
    cluster.ask("a", Sync(1, 2, (Fence(1, 1, NEXT.number, previous=KEY.number),)))
    cluster.servers["a"].look_at_disk()
    assert (cluster.holders(KEY), cluster.holders(NEXT)) == (("b",), ("a", "b"))


def test_a_disk_that_takes_no_writes_offers_no_room_until_it_does(cluster, monkeypatch):
    disk = cluster.disks["a"]
    disk.drafts.rmdir()
    disk.try_writing()
    assert not cluster.ask("a", Sync(1, 1)).has_room
    disk.drafts.mkdir()
    disk.try_writing()
    monkeypatch.setattr(health, "DISTRUST_S", 0)
    assert cluster.ask("a", Sync(1, 1)).has_room and not os.listdir(disk.drafts)


def slow_down(cluster, monkeypatch, stores):
    """Every frame to or from these stores is as late as a trickle's. Gives those that are asked."""
    asked = []

    class Slow(wire.Channel):
        def greet(self, store, request):
            asked.append(store)
            super().greet(store, request)

        def _pace(self, size, began):
            super()._pace(size, began - 9 * (self.peer in stores))

    monkeypatch.setattr(cluster.shipper, "open_channel", Slow)
    return asked


@pytest.mark.parametrize(
    ("slow", "choices", "stores"), [("a", "abc", "bc"), ("a", "ab", "ab"), ("abc", "abc", "ac")]
)
def test_a_store_that_trickles_takes_a_shard_only_if_no_other_will(
    cluster, monkeypatch, slow, choices, stores
):
    slow_down(cluster, monkeypatch, slow)
    assert cluster.upload(stores=tuple(choices)).shard.stores == tuple(stores)


def test_a_restore_leaves_a_store_that_trickles_and_comes_back_if_it_must(cluster, monkeypatch):
    shard = cluster.upload().shard
    cluster.kill("b")
    asked = slow_down(cluster, monkeypatch, "a")
    assert cluster.download(shard).shard == shard
    assert asked == ["a", "c", "a"]
