"""Real sockets and disks, with the leader played by the test."""

import contextlib
import errno
import os
import queue
import socket
import stat
import threading
import time
from pathlib import Path

import pytest
from blake3 import blake3

from wattlease.model.copies import Fence, FetchShard, Sync
from wattlease.model.jobs import ShardKey
from wattlease.model.site import Relay, Server, Site, Store
from wattlease.security.keys import ClusterKey
from wattlease.shards import layout, pack, wire
from wattlease.shards.bandwidth import Bandwidth
from wattlease.shards.disk import ShardDisk, StoreFolderError
from wattlease.shards.scrub import StoreSettings, scrub
from wattlease.shards.server import RETRIES, ShardServer
from wattlease.shards.shipper import StoreShipper
from wattlease.system.logs import Log
from wattlease.transport.frames import MAGIC
from wattlease_lab.driver import shard_survey
from wattlease_lab.driver.shard_seeder import Seeder
from wattlease_lab.faults.network import behind

NAMES = ("a", "b", "c")
KEY, NEXT = ShardKey(1, 1, 0), ShardKey(1, 2, 0)
CONTENT = os.urandom(3 * pack.CHUNK_BYTES + 17)


class FaultyDisk(ShardDisk):
    fault = None
    before_sync = None
    open_errno = 0

    def open_copy(self, key, digest):
        if self.open_errno:
            raise OSError(self.open_errno, os.strerror(self.open_errno))
        if self.fault == "read":
            return os.open(layout.path_of(self.folder, key, digest), os.O_WRONLY)
        return super().open_copy(key, digest)

    def free_bytes(self):
        if self.fault == "statfs":
            raise OSError(errno.EIO, "Input/output error")
        return 0 if self.fault == "no room" else super().free_bytes()

    def write(self, file, data):
        if self.fault == "fills up" and os.fstat(file).st_size:
            raise OSError(errno.ENOSPC, "No space left on device")
        return super().write(file, data[:300_000])

    def sync(self, descriptor):
        if self.before_sync:
            self.before_sync()
        is_folder = stat.S_ISDIR(os.fstat(descriptor).st_mode)
        if self.fault == ("folder fsync" if is_folder else "file fsync"):
            raise OSError(errno.EIO, "Input/output error")


class Cluster:
    def __init__(self, root):
        self.root = root
        self.listeners = {name: socket.create_server(("127.0.0.1", 0)) for name in NAMES}
        stores = [Store(n, f"127.0.0.1:{s.getsockname()[1]}") for n, s in self.listeners.items()]
        servers = tuple(Server(name, "t", "h", "r", "") for name in ("gpu", "other"))
        self.site = Site("test", (), (), servers, (), (Relay("relay", ""),), tuple(stores))
        self.key = ClusterKey.new("test")
        self.folders = {name: root / name for name in NAMES}
        self.disks, self.servers, self.stale = {}, {}, []
        self.answers = queue.Queue()
        self.keys = self.key.issue(self.site, "agent", "gpu")
        self.shipper = StoreShipper(
            self.site, self.keys, on_stale=lambda *what: self.stale.append(what)
        )
        self.source = root / "source"
        self.source.mkdir()
        (self.source / "state").write_bytes(CONTENT)

    def start(self, throttle=lambda: None):
        for name in NAMES:
            disk = self.disks[name] = FaultyDisk(self.folders[name], "test", Log(name))
            keys = self.key.issue(self.site, "store", name)
            self.servers[name] = ShardServer(
                self.site, keys, disk, lambda _, m: self.answers.put(m), throttle=throttle()
            )
            self.servers[name].listen(self.listeners[name])
            self.ask(name, Sync(1, 1, (Fence(KEY.job, 0, 0),)))
        return self

    def kill(self, name):
        self.servers.pop(name).close()

    def ask(self, name, message):
        self.servers[name].receive("leader", message)
        return self.answers.get(timeout=30)

    def upload(self, key=KEY, token=1, stores=NAMES, shipper=None):
        return finished((shipper or self.shipper).upload(key, token, str(self.source), stores))

    def download(self, shard, key=KEY, token=1):
        self.restored = self.root / f"restored-{time.monotonic_ns()}"
        self.restored.mkdir()
        return finished(self.shipper.download(key, token, shard, str(self.restored)))

    def holders(self, key=KEY):
        return shard_survey.holders(self.folders, key.job, key.number, 1)

    def damage(self, name, shard, how):
        path = Path(layout.path_of(self.folders[name], KEY, shard.digest))
        data = path.read_bytes()
        path.unlink()
        if how != "deleted":
            damaged = {"head": b"X" + data[1:], "body": data[:99] + bytes(9) + data[108:]}
            path.write_bytes(damaged.get(how, data[:-1]))

    def dial(self, keys=None):
        return wire.dial(self.site.stores[0].address, keys or self.keys)


def finished(transfer):
    assert transfer.wait(60)
    return transfer


def eventually(condition):
    deadline = time.monotonic() + 30
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.01)
    return condition()


@pytest.fixture
def unstarted(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    for name in list(cluster.servers):
        cluster.kill(name)
    for disk in cluster.disks.values():
        disk.close()


@pytest.fixture
def cluster(unstarted):
    return unstarted.start()


def test_a_shard_goes_to_the_first_two_stores_and_comes_back(cluster):
    upload = cluster.upload()
    assert upload.shard.stores == cluster.holders() == ("a", "b")
    assert upload.boots == tuple(cluster.ask(name, Sync(1, 1)).boot for name in "ab")
    assert cluster.download(upload.shard).shard == upload.shard
    assert (cluster.restored / "state").read_bytes() == CONTENT


def test_a_dead_store_is_passed_over(cluster):
    cluster.kill("a")
    assert cluster.upload().shard.stores == cluster.holders() == ("b", "c")


def test_one_store_named_twice_is_not_two_copies(cluster):
    assert cluster.upload(stores=("a", "a")).shard is None


@pytest.mark.parametrize("fault", ["no room", "fills up", "file fsync", "folder fsync"])
def test_a_failing_disk_gives_no_receipt_and_keeps_the_last_checkpoint(cluster, fault):
    cluster.upload()
    cluster.disks["a"].fault = fault
    assert cluster.upload(NEXT, stores=("a", "b")).shard is None
    shard = cluster.upload(NEXT).shard
    assert shard.stores == ("b", "c")
    answer = cluster.ask("a", Sync(1, 1, (Fence(1, 1, 1),)))
    assert not answer.has_room
    assert (NEXT, shard.digest) not in cluster.servers["a"].copies()
    assert cluster.holders(KEY) == ("a", "b")
    assert eventually(lambda: not os.listdir(cluster.folders["a"] / "incoming"))


def test_a_stale_token_is_rejected_and_reported_once(cluster):
    shard = cluster.upload().shard
    for name in NAMES:
        cluster.ask(name, Sync(1, 1, (Fence(1, 2, 1),)))
    upload = cluster.upload(NEXT)
    assert (upload.shard, upload.fenced, cluster.stale) == (None, True, [(NEXT, 1)])
    assert cluster.holders(NEXT) == ()
    assert cluster.download(shard, token=1).shard is None
    assert cluster.download(shard, token=2).shard == shard


def test_a_fence_that_arrives_during_the_write_rejects_it(cluster):
    fence = Sync(1, 1, (Fence(1, 2, 0),))
    cluster.disks["a"].before_sync = lambda: cluster.servers["a"].receive("leader", fence)
    upload = cluster.upload()
    assert (upload.shard, upload.fenced) == (None, True)
    assert not shard_survey.holds_intact(cluster.folders["a"], KEY)


def test_superseded_files_are_deleted(cluster):
    cluster.upload()
    cluster.upload(NEXT)
    cluster.ask("a", Sync(1, 1, (Fence(1, 1, 2),)))
    assert (cluster.holders(KEY), cluster.holders(NEXT)) == (("b",), ("a", "b"))


@pytest.mark.parametrize("how", ["head", "body", "short", "deleted"])
def test_a_corrupt_copy_is_never_restored(cluster, how):
    shard = cluster.upload().shard
    cluster.damage("a", shard, how)
    assert cluster.holders() == ("b",)
    assert cluster.download(shard).shard == shard
    assert (cluster.restored / "state").read_bytes() == CONTENT
    cluster.damage("b", shard, how)
    assert cluster.download(shard).shard is None
    assert os.listdir(cluster.restored) == []
    assert eventually(lambda: cluster.ask("b", Sync(1, 1)).missing == (KEY,))


def test_the_scrub_finds_rot_and_a_fetch_heals_it(cluster):
    shard = cluster.upload().shard
    cluster.damage("a", shard, "body")
    stop = threading.Event()
    thread = threading.Thread(target=scrub, args=(cluster.servers["a"], StoreSettings(), stop))
    thread.start()
    found = eventually(lambda: cluster.ask("a", Sync(1, 1)).missing == (KEY,))
    stop.set()
    thread.join()
    assert found
    assert not cluster.ask("c", FetchShard(KEY, shard.size, shard.digest, ("a",))).held
    assert cluster.ask("a", FetchShard(KEY, shard.size, shard.digest, ("c", "b"))).held
    assert cluster.holders() == ("a", "b")
    assert cluster.ask("a", Sync(1, 1)).missing == ()


def read_back(server, copies):
    for copy in copies:
        with contextlib.suppress(OSError):
            list(server.read_copy(*copy))


@pytest.mark.parametrize("code", [errno.EMFILE, errno.EACCES, errno.EIO, errno.ESTALE, 0])
def test_a_passing_error_does_not_disown_a_good_copy(cluster, code):
    shard, server, disk = cluster.upload().shard, cluster.servers["a"], cluster.disks["a"]
    cluster.kill("b")
    disk.open_errno, disk.fault = code, "read"
    for _ in range(2 * RETRIES):
        assert cluster.download(shard).shard is None
    read_back(server, server.copies())
    read_back(server, server.take_suspects())
    assert cluster.ask("a", Sync(1, 1)).missing == ()
    disk.open_errno, disk.fault = 0, None
    read_back(server, server.take_suspects())
    assert server.take_suspects() == []
    assert cluster.download(shard).shard == shard
    assert cluster.ask("a", Sync(1, 1)).missing == ()


@pytest.mark.parametrize(("code", "missing"), [(errno.EIO, (KEY,)), (errno.EMFILE, ())])
def test_a_copy_that_stays_unreadable_is_reported_but_kept(cluster, code, missing):
    cluster.upload()
    server = cluster.servers["a"]
    cluster.disks["a"].open_errno = code
    for _ in range(RETRIES + 1):
        assert cluster.ask("a", Sync(1, 1)).missing == ()
        read_back(server, server.copies())
        server.take_suspects()
    assert cluster.ask("a", Sync(1, 1)).missing == missing
    cluster.disks["a"].open_errno = 0
    read_back(server, server.copies())
    assert cluster.ask("a", Sync(1, 1)).missing == ()


def test_a_store_that_cannot_tell_its_free_space_still_answers_the_leader(cluster):
    cluster.disks["a"].fault = "statfs"
    assert not cluster.ask("a", Sync(1, 1)).has_room


def test_a_copy_is_found_on_a_store_that_the_shard_does_not_name(cluster):
    shard = cluster.upload().shard
    assert cluster.ask("c", FetchShard(KEY, shard.size, shard.digest, ("a",))).held
    cluster.kill("a")
    cluster.kill("b")
    assert cluster.download(shard).shard == shard


def test_a_hostile_archive_with_the_right_digest_is_not_restored(unstarted):
    seeder = Seeder(unstarted.folders)
    shard = seeder.put(KEY, {"!": b"", "../out": b"x"}, ("a", "b"))
    seeder.write()
    download = unstarted.start().download(shard)
    assert download.shard is None and "plain name" in download.error
    assert not (unstarted.root / "out").exists() and os.listdir(unstarted.restored) == []


def test_seeded_shards_are_served(unstarted):
    seeder = Seeder(unstarted.folders)
    shards = [seeder.put(ShardKey(1, 1, rank), {"state": b"x"}, ("a", "c")) for rank in range(3)]
    seeder.write()
    assert shard_survey.holders(unstarted.folders, 1, 1, 3) == ("a", "c")
    assert shard_survey.holders(unstarted.folders, 1, 1, 4) == ()
    assert unstarted.start().download(shards[2], ShardKey(1, 1, 2)).shard
    assert (unstarted.restored / "state").read_bytes() == b"x"


def test_another_clusters_key_stores_nothing(cluster):
    keys = ClusterKey.new("test").issue(cluster.site, "agent", "gpu")
    assert cluster.upload(shipper=StoreShipper(cluster.site, keys)).shard is None
    assert cluster.holders() == ()


def test_one_servers_key_cannot_speak_for_another(cluster):
    cluster.keys.name = "other"
    assert cluster.upload().shard is None


def test_a_recorded_session_is_of_no_use(cluster):
    class Recorder(socket.socket):
        def sendall(self, data):
            recorded.append(data)
            super().sendall(data)

    recorded, address, digest = [], cluster.listeners["a"].getsockname(), blake3(b"x").digest()
    connection, syncs = Recorder(), []
    cluster.disks["a"].before_sync = lambda: syncs.append(1)
    connection.connect(address)
    with contextlib.closing(wire.Channel(connection, cluster.keys)) as channel:
        channel.greet("a", wire.Put(KEY, 1, 1))
        channel.expect(wire.Ready)
        channel.write(b"x")
        channel.send(wire.ShardDigest(digest))
        channel.expect(wire.Receipt)
    assert recorded and syncs
    syncs.clear()
    with socket.create_connection(address, 30) as replay, contextlib.suppress(ConnectionError):
        replay.sendall(b"".join(recorded))
        while replay.recv(4096):
            pass
    assert syncs == [], "it hangs up, and writes nothing"


def test_a_store_may_not_put_a_shard(cluster):
    with contextlib.closing(cluster.dial(cluster.key.issue(cluster.site, "store", "b"))) as channel:
        channel.greet("a", wire.Put(KEY, 1, 1))
        with pytest.raises(ConnectionError):
            channel.expect(wire.Ready)


def test_bytes_changed_on_the_way_are_not_kept(cluster):
    channel = cluster.dial()
    channel.greet("a", wire.Put(KEY, 1, 3))
    channel.expect(wire.Ready)
    channel.write(b"bad")
    channel.send(wire.ShardDigest(blake3(b"own").digest()))
    with pytest.raises(wire.StoreRefusedError, match="digest"):
        channel.expect(wire.Receipt)
    channel.close()
    assert cluster.servers["a"].copies() == []


@pytest.mark.parametrize(
    "junk", [b"GET / HTTP/1.1\r\n", MAGIC + b"\xff\xff", MAGIC + b"\0\2\xc1\xc1"]
)
def test_junk_and_oversized_requests_do_not_stop_a_store(cluster, junk):
    with socket.create_connection(cluster.listeners["a"].getsockname()) as connection:
        connection.sendall(junk)
    channel = cluster.dial()
    channel.greet("a", wire.Put(KEY, 1, wire.MAX_SHARD_BYTES + 1))
    with pytest.raises(ConnectionError):
        channel.expect(wire.Ready)
    channel.close()
    assert cluster.upload().shard.stores == ("a", "b")


def test_idle_strangers_give_way_to_agents_and_agents_are_turned_away_at_the_limit(cluster):
    cluster.servers["a"].max_connections = 1
    with socket.create_connection(cluster.listeners["a"].getsockname()):
        channel = cluster.dial()
        channel.greet("a", wire.Put(KEY, 1, 1))
        channel.expect(wire.Ready)
    assert cluster.upload().shard.stores == ("b", "c")
    channel.close()


def test_a_cut_store_is_passed_over(cluster):
    class Cut:
        def send(self, node, peer):
            return None if peer == "a" else 0.0

        def receive(self, node, peer):
            return peer != "a"

    shipper = StoreShipper(cluster.site, cluster.keys, behind(Cut()).channel)
    assert cluster.upload(shipper=shipper).shard.stores == ("b", "c")


def test_a_cancelled_upload_ends_while_its_store_hangs(cluster):
    reached, go_on = threading.Event(), threading.Event()
    cluster.disks["a"].before_sync = lambda: (reached.set(), go_on.wait())
    upload = cluster.shipper.upload(KEY, 1, str(cluster.source), NAMES)
    assert reached.wait(30)
    upload.cancel()
    assert finished(upload).shard is None
    go_on.set()


def test_the_throttle_is_charged_half_a_copy_a_whole_restore_and_half_a_repair(unstarted):
    class Tally:
        def charge(self, file, share, wanted):
            shares.append(share)

    shares = []
    shard = unstarted.start(Tally).upload().shard
    unstarted.download(shard)
    unstarted.ask("c", FetchShard(KEY, shard.size, shard.digest, ("a",)))
    assert shares == [0.5, 0.5, 1.0, 0.5]


def test_the_throttle_serves_one_transfer_at_a_time(tmp_path):
    (tmp_path / "shard").write_bytes(pack.pack_files({"state": bytes(40_000)}))
    throttle = Bandwidth(gb_per_s=200, byte_scale=1e-6)
    with open(tmp_path / "shard", "rb") as file:
        arguments = file.fileno(), 0.5, lambda: True
        threads = [threading.Thread(target=throttle.charge, args=arguments) for _ in range(4)]
        began = time.monotonic()
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert time.monotonic() - began >= 0.4


def test_a_folder_keeps_fences_and_drops_drafts_across_a_restart(tmp_path):
    disk = ShardDisk(tmp_path, "one", Log("a"))
    assert disk.save_fences([Fence(1, 2, 3), Fence(2, 1, 1)], [2], 0)
    (disk.drafts / "torn").touch()
    disk.close()
    disk = ShardDisk(tmp_path, "one", Log("a"))
    assert (disk.fences(), os.listdir(disk.drafts)) == ([Fence(1, 2, 3)], [])
    assert disk.save_fences([Fence(4, 1, 0)], [], 1 << 60)
    disk.close()
    disk = ShardDisk(tmp_path, "one", Log("a"))
    assert (disk.fences(), disk.history()) == ([Fence(4, 1, 0)], 1 << 60)
    disk.close()


def test_damaged_fences_do_not_stop_a_store(tmp_path):
    (tmp_path / "fences.db").write_bytes(b"rot" * 5000)
    disk = FaultyDisk(tmp_path, "one", Log("a"))
    assert disk.fences() == []
    disk.close()


def test_a_folder_in_use_of_another_cluster_or_of_a_later_format_is_refused(tmp_path):
    disk = FaultyDisk(tmp_path, "one", Log("a"))
    with pytest.raises(StoreFolderError, match="another store"):
        FaultyDisk(tmp_path, "one", Log("a"))
    disk.close()
    with pytest.raises(StoreFolderError, match="belongs to the cluster one"):
        FaultyDisk(tmp_path, "two", Log("a"))
    (tmp_path / "store.json").write_text('{"format": 2, "cluster_id": "one"}')
    with pytest.raises(StoreFolderError, match="format 2"):
        FaultyDisk(tmp_path, "one", Log("a"))
