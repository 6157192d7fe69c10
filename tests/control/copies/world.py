"""A copy manager and its stores on a seeded clock and network."""

from random import Random

from msgspec import structs

from wattlease.control.copies.manager import CopyManager
from wattlease.ledger.records import JobRecord, State
from wattlease.model import site
from wattlease.model.copies import Fence, Sync, first_number
from wattlease.model.jobs import JobSpec, Manifest, Shard, ShardKey
from wattlease.store.core import StoreCore
from wattlease.store.memory import MemoryDisk

STEP_S = 0.05


def site_with(stores):
    return site.Site("test", (), (), (), (), (), tuple(stores))


def digest_of(key):
    return repr(key).encode()


class World:
    def __init__(self, halls="aabbcc", seed=0, hosts=None):
        self.rng = Random(seed)
        self.site = site_with(
            site.Store(f"s{i}", f"host{hosts[i] if hosts else i}:1", hall)
            for i, hall in enumerate(halls)
        )
        self.state = State()
        self.now = 0.0
        self.loss = self.repeat = self.delay_s = 0.0
        self.yielding, self.needed_at = False, float("inf")
        self.down = set()
        self.fetches = []
        self.to_stores = []
        self.disks = {store.name: MemoryDisk() for store in self.site.stores}
        self.stores = {}
        self._pending = []
        self._steps = self._term = 0
        for name in self.disks:
            self.restart(name)
        self.elect()
        self.run(0.5)

    def elect(self):
        self._term += 1
        self.number = first_number(self._term)
        self.copy_manager = CopyManager(
            self.site, self.state, self._term, self._to_store, self._propose, self.rng, self.now
        )

    def restart(self, name, disk=None):
        self.disks[name] = disk or self.disks[name]
        self.down.discard(name)
        store = self.stores[name] = StoreCore(
            self.disks[name],
            self.rng.getrandbits(60),
            lambda _, message: self._later(
                lambda: self.copy_manager.receive(name, message, self.now)
            ),
            lambda order: self._pending.append(
                (self.now + 0.1, lambda: self._fetch(name, store, order))
            ),
        )

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            if self._steps % 5 == 0:
                self.copy_manager.tick(self.now, self.yielding, self.needed_at)
            self._steps += 1
            self.now += STEP_S
            pending, self._pending = self._pending, []
            for at, action in pending:
                if at <= self.now:
                    action()
                else:
                    self._pending.append((at, action))

    def start(self, ranks=1):
        number = self.state.last_job = self.state.last_job + 1
        job = self.state.jobs[number] = JobRecord(str(number), number, JobSpec("w", servers=ranks))
        job.state = "running"
        self.next_token(job)
        self.checkpoint(job)
        return job

    def next_token(self, job):
        job.token = self.state.last_token = self.state.last_token + 1
        self.copy_manager.changed(job, self.now)

    def write(self, key, token, stores):
        for name in stores:
            self.stores[name].receive(
                "leader", Sync(0, 0, (Fence(key.job, 0, 0),), history=self.state.history)
            )
            self.disks[name].blobs[key, digest_of(key)] = True
            assert self.stores[name].commit(key, token, digest_of(key)) is None
        return Shard(1, digest_of(key), stores)

    def next_number(self):
        self.number += 1
        return self.number

    def checkpoint(self, job):
        number = self.next_number()
        shards = []
        for rank in range(job.spec.servers):
            stores = tuple(
                name for name in self.copy_manager.choose(self.now) if name not in self.down
            )
            if len(stores) < 2:
                return
            shards.append(self.write(ShardKey(job.number, number, rank), job.token, stores[:2]))
        job.checkpoint = Manifest(number, job.token, 0.0, tuple(shards))
        self.copy_manager.changed(job, self.now)

    def key(self, job, rank=0):
        return ShardKey(job.number, job.checkpoint.number, rank)

    def finish(self, job):
        job.state, job.checkpoint = "done", None
        self.copy_manager.changed(job, self.now)

    def corrupt(self, name, key):
        self.disks[name].blobs[key, digest_of(key)] = False
        self.stores[name].checked(key, digest_of(key), intact=False)

    def shards(self):
        for job in self.state.jobs.values():
            if job.checkpoint:
                for rank, shard in enumerate(job.checkpoint.shards):
                    yield ShardKey(job.number, job.checkpoint.number, rank), shard

    def least_copies(self, job=None):
        """By looking at the disks of the running stores that the log names."""
        return min(
            sum(
                name not in self.down and self.disks[name].blobs.get((key, shard.digest), False)
                for name in set(shard.stores)
            )
            for key, shard in self.shards()
            if job is None or key.job == job.number
        )

    def held_keys(self):
        return {key for disk in self.disks.values() for key, _ in disk.blobs}

    def _later(self, action):
        for _ in range(1 + (self.rng.random() < self.repeat)):
            if self.rng.random() >= self.loss:
                self._pending.append((self.now + self.rng.random() * self.delay_s, action))

    def _to_store(self, name, message):
        self.to_stores.append((name, message))
        self._later(lambda: name in self.down or self.stores[name].receive("leader", message))

    def _fetch(self, name, store, order):
        if store is not self.stores[name] or name in self.down or self.disks[name].hung:
            return
        copy = order.key, order.digest
        sources = [source for source in order.sources if source not in self.down]
        found = any(self.disks[source].blobs.get(copy) for source in sources)
        durable = found and self.disks[name].fits(order.size)
        if durable:
            self.disks[name].blobs[copy] = True
            self.fetches.append(name)
        store.fetched(order, durable)

    def _propose(self, relocations):
        self._later(lambda: [self._relocate(each.key, each.stores) for each in relocations])

    def _relocate(self, key, stores):
        job = self.state.jobs.get(key.job)
        if job and job.checkpoint and job.checkpoint.number == key.number:
            shards = list(job.checkpoint.shards)
            shards[key.rank] = structs.replace(shards[key.rank], stores=stores)
            job.checkpoint = structs.replace(job.checkpoint, shards=tuple(shards))
            self.copy_manager.changed(job, self.now)
