"""Store daemons and their disks."""

from collections import deque
from collections.abc import Callable
from hashlib import blake2s
from math import inf

import msgspec

from wattlease.model.copies import FetchShard, Sync, ToStore
from wattlease.model.jobs import Shard, ShardKey
from wattlease.model.site import Site
from wattlease.store.core import Copy, StoreCore
from wattlease.store.memory import MemoryDisk
from wattlease_lab.backends.simulated.network import Network
from wattlease_lab.backends.simulated.world import DriftingClock, SimProcess, ViolationError, World

CORRUPT = b""
SCRUB_S = 15.0
TIMEOUT_S = 3.0
"""How long a transfer waits for a store that does not answer."""

_decode = msgspec.msgpack.Decoder(ToStore).decode


def digest_of(content: bytes) -> bytes:
    return blake2s(content, digest_size=8).digest()


class Storage:
    """All the stores, as someone who can read every disk sees them."""

    def __init__(
        self, world: World, network: Network, site: Site, core: type[StoreCore], byte_scale: float
    ) -> None:
        self.network, self.core, self.bytes_per_gb = network, core, 1e9 * byte_scale
        self.bytes_per_s = site.storage_gb_per_s * 1e9 * byte_scale / len(site.stores)
        self.stores = {
            store.name: StoreProcess(world, store.name, self, site) for store in site.stores
        }
        self.digests: dict[ShardKey, bytes] = {}
        """Of every shard that has reached a store."""
        self.ruined: set[tuple[str, ShardKey]] = set()
        """The copies that faults destroyed."""

    def seed(self, key: ShardKey, token: int, content: bytes, stores: tuple[str, ...]) -> Shard:
        digest = self.digests[key] = digest_of(content)
        for name in stores:
            self.stores[name].disk.blobs[key, digest] = content
        return Shard(len(content), digest, stores)

    def intact(self, key: ShardKey) -> list[str]:
        copy = key, self.digests.get(key, b"")
        return [name for name, store in self.stores.items() if store.disk.blobs.get(copy)]

    def holders(self, job: int, number: int, ranks: int) -> list[str]:
        """The stores of the least-copied shard."""
        return min((self.intact(ShardKey(job, number, rank)) for rank in range(ranks)), key=len)

    def holders_but_for_faults(self, job: int, number: int, ranks: int) -> list[str]:
        """No protocol can keep a disk from failing while the acknowledgement is on its way."""
        keys = (ShardKey(job, number, rank) for rank in range(ranks))
        return min(
            (
                [n for n in self.stores if n in self.intact(key) or (n, key) in self.ruined]
                for key in keys
            ),
            key=len,
        )


class StoreProcess(SimProcess):
    def __init__(self, world: World, name: str, storage: Storage, site: Site) -> None:
        rng = world.rng(name)
        super().__init__(world, name, DriftingClock(world, site.timing.drift, rng), rng)
        self._storage = storage
        self._queue: deque[tuple[float, Callable[[], bool], Callable[[], None]]] = deque()
        self._told: dict[int, int] = {}
        self.disk = MemoryDisk(bytes_per_gb=storage.bytes_per_gb)

    wake_at = inf

    def start(self) -> None:
        network, boot = self._storage.network, self.rng.getrandbits(63) | 1
        self.core = self._storage.core(
            self.disk, boot, lambda to, message: network.send(self, to, message), self._fetch
        )
        self.later(self.rng.uniform(0, SCRUB_S), self._scrub)

    def stop(self) -> None:
        self._queue.clear()
        self._told.clear()

    def tick(self) -> None:
        """A store has no timers."""

    def receive(self, sender: str, data: bytes) -> None:
        message = _decode(data)
        if isinstance(message, Sync) and message.history >= self.core.history:
            if message.history > self.core.history:
                self._told.clear()
            for fence in message.fences:
                self._told[fence.job] = max(fence.token, self._told.get(fence.job, 0))
        self.core.receive(sender, message)

    def spend(self, size: float, wanted: Callable[[], bool], then: Callable[[], None]) -> None:
        """Wait in line for the disk's bandwidth."""
        self._queue.append((size, wanted, then))
        if len(self._queue) == 1:
            self._serve()

    def _serve(self) -> None:
        if self._queue:
            size, wanted, _ = self._queue[0]
            self.later(size / self._storage.bytes_per_s if wanted() else 0.0, self._served)

    def _served(self) -> None:
        *_, then = self._queue.popleft()
        self._serve()
        then()

    def write(self, key: ShardKey, token: int, content: bytes) -> str | None:
        if not self.disk.fits(len(content)):
            return "full"
        digest = digest_of(content)
        self.effect()
        self.disk.blobs[key, digest] = content
        self._storage.digests.setdefault(key, digest)
        self.effect()
        refusal = self.core.commit(key, token, digest)
        if refusal is None and key.job not in self._told:
            problem = f"{self.name} took {key} before any leader had told it of that job"
            raise ViolationError("instances", problem)
        if refusal is None and token < self._told.get(key.job, 0):
            raise ViolationError(
                "instances", f"{self.name} took {key} under token {token}, which it knew was stale"
            )
        return refusal

    def read(self, copy: Copy) -> bytes | None:
        content = self.disk.blobs.get(copy)
        if content == CORRUPT:
            self.core.checked(*copy, intact=False)
        return content if isinstance(content, bytes) and content != CORRUPT else None

    def _scrub(self) -> None:
        for copy in [copy for copy, content in self.disk.blobs.items() if content == CORRUPT]:
            self.read(copy)
        self.later(SCRUB_S, self._scrub)

    def _fetch(self, order: FetchShard) -> None:
        self.spend(order.size / 2, lambda: True, lambda: self._copy(order, list(order.sources)))

    def _copy(self, order: FetchShard, sources: list[str]) -> None:
        if not sources or not self.disk.fits(order.size):
            self.core.fetched(order, durable=False)
            return
        source = self._storage.stores[sources[0]]
        if not self._storage.network.connects(self.name, source.name):
            self.later(TIMEOUT_S, self._copy, order, sources[1:])
            return
        refused = source.core.admit_read(order.key, None, order.digest)
        content = None if refused else source.read((order.key, order.digest))
        if content is None:
            self._copy(order, sources[1:])
            return
        self.disk.blobs[order.key, order.digest] = content
        self.effect()
        self.core.fetched(order, durable=True)
