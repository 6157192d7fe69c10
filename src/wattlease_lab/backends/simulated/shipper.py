"""An agent's transfers to and from the simulated stores."""

from collections.abc import Callable, Iterator
from functools import partial

from wattlease.model.jobs import Shard, ShardKey
from wattlease_lab.backends.simulated.storage import TIMEOUT_S, Storage, StoreProcess, digest_of
from wattlease_lab.backends.simulated.world import SimProcess
from wattlease_lab.plant.files import MemoryFiles

ROUND_TRIP_S = 0.002


class SimShipper:
    copies = 2

    def __init__(self, agent: SimProcess, files: MemoryFiles, storage: Storage) -> None:
        self.agent, self.files, self.storage = agent, files, storage
        self.uploads = 0
        """Those under way."""

    def upload(self, key: ShardKey, token: int, folder: str, stores: tuple[str, ...]) -> "Upload":
        return Upload(self, key, token, self.files.read(folder), stores)

    def download(self, key: ShardKey, token: int, shard: Shard, folder: str) -> "Download":
        return Download(self, key, token, shard, folder)


class SimTransfer:
    """Tries stores in turn. It stands still while its agent is frozen, and dies with it."""

    error = "no store would serve"

    def __init__(
        self, shipper: SimShipper, key: ShardKey, token: int, names: Iterator[str]
    ) -> None:
        self._shipper, self._key, self._token, self._names = shipper, key, token, names
        self._agent, self._life = shipper.agent, shipper.agent.life
        self.finished = self.fenced = False
        self.shard: Shard | None = None
        self.boots: tuple[int, ...] = ()

    def cancel(self) -> None:
        self._finish()

    def _finish(self) -> None:
        self.finished = True

    def _wanted(self) -> bool:
        return not self.finished and self._agent.life == self._life

    def _begin(self, store: StoreProcess) -> None:
        raise NotImplementedError

    def _connects(self, store: StoreProcess) -> bool:
        return self._shipper.storage.network.connects(self._agent.name, store.name)

    def _try_next(self) -> None:
        if self.finished:
            return
        name = next(self._names, None)
        if name is None:
            self._finish()
        elif self._connects(store := self._shipper.storage.stores[name]):
            self._begin(store)
        else:
            self._agent.later(TIMEOUT_S if store.alive else ROUND_TRIP_S, self._try_next)

    def _refused(self, refusal: str) -> None:
        if refusal == "stale":
            self.fenced = True
            self._finish()
        else:
            self._try_next()

    def _stream(self, store: StoreProcess, size: float, then: Callable[[], None]) -> None:
        """Move the bytes, or go on to the next store if this one is lost meanwhile."""
        life, open_ = store.life, [True]

        def end(arrived: bool) -> None:
            if self.finished or not open_:
                return
            if store.life != life or not self._connects(store):
                open_.clear()
                self._try_next()
            elif arrived:
                open_.clear()
                then()
            else:
                self._agent.later(TIMEOUT_S, end, False)

        world = self._agent.world
        arrive = partial(world.after, ROUND_TRIP_S, self._agent.call, self._life, end, True)
        store.spend(size, lambda: self._wanted() and bool(open_), arrive)
        self._agent.later(TIMEOUT_S, end, False)


class Upload(SimTransfer):
    def __init__(
        self,
        shipper: SimShipper,
        key: ShardKey,
        token: int,
        content: bytes,
        stores: tuple[str, ...],
    ) -> None:
        super().__init__(shipper, key, token, iter(dict.fromkeys(stores)))
        self._content = content
        self._receipts: dict[str, int] = {}
        shipper.uploads += 1
        for _ in range(shipper.copies):
            self._agent.later(ROUND_TRIP_S, self._try_next)

    def _finish(self) -> None:
        self._shipper.uploads -= not self.finished
        super()._finish()

    def _begin(self, store: StoreProcess) -> None:
        refusal = store.core.admit_write(self._key, self._token)
        if refusal or store.disk.full:
            self._refused(refusal or "full")
        else:
            self._stream(store, len(self._content) / 2, partial(self._land, store))

    def _land(self, store: StoreProcess) -> None:
        answers: list[str | None] = ["it died before it answered"]

        def write() -> None:
            full = store.disk.full
            answers.append("full" if full else store.write(self._key, self._token, self._content))

        store.call(store.life, write)
        if refusal := answers[-1]:
            self._refused(refusal)
            return
        self._receipts[store.name] = store.core.boot
        if len(self._receipts) == self._shipper.copies:
            digest = self._shipper.storage.digests[self._key] = digest_of(self._content)
            self.shard = Shard(len(self._content), digest, tuple(self._receipts))
            self.boots = tuple(self._receipts.values())
            self._finish()


class Download(SimTransfer):
    def __init__(
        self, shipper: SimShipper, key: ShardKey, token: int, shard: Shard, folder: str
    ) -> None:
        holders = shipper.agent.rng.sample(shard.stores, len(shard.stores))
        super().__init__(
            shipper, key, token, iter(dict.fromkeys([*holders, *shipper.storage.stores]))
        )
        self._sought, self._folder = shard, folder
        self._agent.later(ROUND_TRIP_S, self._try_next)

    def _begin(self, store: StoreProcess) -> None:
        if refusal := store.core.admit_read(self._key, self._token, self._sought.digest):
            self._refused(refusal)
        else:
            self._stream(store, self._sought.size, partial(self._land, store))

    def _land(self, store: StoreProcess) -> None:
        content = store.read((self._key, self._sought.digest))
        if content is None:
            self._try_next()
        else:
            self._shipper.files.write(self._folder, content)
            self.shard = self._sought
            self._finish()
