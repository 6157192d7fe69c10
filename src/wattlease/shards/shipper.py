"""An agent's way to the stores. A transfer has threads of its own; an idle shipper has none."""

import contextlib
import errno
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import NamedTuple

from blake3 import blake3

from wattlease.model.jobs import Shard, ShardKey
from wattlease.model.site import Site
from wattlease.model.spread import Spread
from wattlease.security.keys import Keyring
from wattlease.shards import pack
from wattlease.shards.wire import (
    MAX_SHARD_BYTES,
    Channel,
    Get,
    OpenChannel,
    Put,
    Ready,
    Receipt,
    ShardDigest,
    StoreRefusedError,
    TrickleError,
    dial,
)
from wattlease.system import clock
from wattlease.system.logs import Log

COPIES = 2
RECEIPT_S = 30.0
"""Once a receipt is this late, the next store is tried too. The slow one may still come first."""
LAG_S = 5.0
"""In its place once one store has answered, beyond twice the time that that one took."""


class _GivenUpError(Exception):
    """No other store would do better."""


class StoreTransfer:
    def __init__(self, shipper: "StoreShipper", key: ShardKey, token: int) -> None:
        self.shard: Shard | None = None
        self.boots: tuple[int, ...] = ()
        self.fenced = False
        """A store refused the token."""
        self.error = ""
        self._shipper = shipper
        self._key = key
        self._token = token
        self._cancelled = False
        self._channels: list[Channel] = []
        self._failures: list[str] = []
        self._untried: list[str] = []
        self._slow: list[str] = []
        """Each gets a second, patient try. If two are slow, it may be this server's own link."""
        self._finished = threading.Event()

    @property
    def finished(self) -> bool:
        return self._finished.is_set()

    def wait(self, timeout_s: float | None = None) -> bool:
        return self._finished.wait(timeout_s)

    def cancel(self) -> None:
        self._cancelled = True
        for channel in self._channels.copy():
            channel.abort()

    def begin(self, work: Callable[[], None]) -> None:
        try:
            threading.Thread(target=self._run, args=(work,), daemon=True).start()
        except RuntimeError as error:
            self.error = str(error)
            self._finished.set()

    def _run(self, work: Callable[[], None]) -> None:
        try:
            work()
        except (OSError, RuntimeError, pack.PackError, _GivenUpError) as error:
            # A RuntimeError is a thread that could not be started.
            self.error = "; ".join([str(error), *self._failures])
            if not self._cancelled:
                Log(self._shipper.keys.name)("transfer_failed", key=self._key, error=self.error)
        finally:
            for channel in self._channels:
                channel.close()
            self._finished.set()

    def _check_wanted(self) -> None:
        if self._cancelled:
            raise _GivenUpError("cancelled")

    @contextlib.contextmanager
    def _trying(self, store: str) -> Iterator[None]:
        """One store's failure is only noted, unless it shows that the others would fail too."""
        self._check_wanted()
        try:
            yield
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                raise _GivenUpError(f"this server's disk is full: {error.strerror}") from error
            self._failures.append(f"{store}: {error}")
            if isinstance(error, TrickleError):
                self._slow.append(store)
                self._untried.append(store)
            if isinstance(error, StoreRefusedError) and error.reason == "stale":
                self.fenced = True
                raise _GivenUpError("a newer instance of the job exists, or it ended") from error

    def _ask(self, store: str, request: Put | Get) -> Channel:
        shipper = self._shipper
        if store not in shipper.addresses:
            raise OSError("it is not in the site file")
        channel = dial(shipper.addresses[store], shipper.keys, shipper.open_channel)
        self._channels.append(channel)
        self._check_wanted()
        channel.greet(store, request)
        channel.expect(Ready)
        channel.impatient = store not in self._slow and len(self._slow) < COPIES
        return channel


class _Sent(NamedTuple):
    """A whole copy, which its store is making durable."""

    channel: Channel
    digest: bytes
    began: float
    ended: float


class _Upload(StoreTransfer):
    def run(self, path: str, stores: tuple[str, ...]) -> None:
        try:
            with pack.open_folder(path) as folder:
                self._upload(folder, stores, pack.measure(folder))
        finally:
            if self.fenced and self._shipper.on_stale is not None:
                self._shipper.on_stale(self._key, self._token)

    def _upload(self, folder: int, stores: tuple[str, ...], extent: pack.Extent) -> None:
        if extent.size > MAX_SHARD_BYTES:
            raise _GivenUpError(f"a shard may have {MAX_SHARD_BYTES} bytes, not {extent.size}")
        put = Put(self._key, self._token, extent.size)
        self._untried += dict.fromkeys(stores)
        awaited: dict[Future[Receipt], _Sent] = {}
        with ThreadPoolExecutor(len(stores) or 1) as pool:
            try:
                self._store_twice(folder, extent, put, pool, awaited)
            finally:
                for sent in awaited.values():
                    sent.channel.abort()

    def _store_twice(
        self,
        folder: int,
        extent: pack.Extent,
        put: Put,
        pool: ThreadPoolExecutor,
        awaited: dict[Future[Receipt], _Sent],
    ) -> None:
        stored: dict[str, tuple[int, bytes]] = {}
        patience_s, order = RECEIPT_S, self._untried.copy()
        while (pair := self._shipper.spread.pair(x for x in order if x in stored)) is None:
            now = clock.now()
            timely = [x for x in awaited.values() if now < x.ended + patience_s]
            channels = self._recruit([*stored, *(x.channel.peer for x in timely)], put)
            hopes = [*stored, *(x.channel.peer for x in awaited.values())]
            if self._shipper.spread.pair([*hopes, *(x.peer for x in channels)]) is None:
                raise _GivenUpError("fewer than two stores would take the shard")
            if channels:
                digest, channels = self._send(pack.pack(folder, extent), channels)
                for channel in channels:
                    sent = _Sent(channel, digest, now, clock.now())
                    awaited[pool.submit(channel.expect, Receipt)] = sent
                continue
            wait_s = min((x.ended + patience_s - now for x in timely), default=None)
            for receipt in wait(awaited, wait_s, FIRST_COMPLETED).done:
                sent = awaited.pop(receipt)
                with self._trying(sent.channel.peer):
                    stored[sent.channel.peer] = receipt.result().boot, sent.digest
                    patience_s = LAG_S + 2 * (clock.now() - sent.began)
        self.boots, (digest, other) = zip(*(stored[store] for store in pair), strict=True)
        if digest != other:
            raise _GivenUpError("the files changed between the first copy and the second")
        self.shard = Shard(extent.size, digest, pair)

    def _recruit(self, counted_on: list[str], put: Put) -> list[Channel]:
        """Ask stores in turn, until two machines can be counted on or no store is left."""
        spread, channels = self._shipper.spread, []
        while spread.pair(counted_on) is None:
            able = spread.partners(next(iter(counted_on), None), self._untried)
            if not (able := sorted(able, key=self._slow.__contains__)):
                break
            self._untried.remove(able[0])
            with self._trying(able[0]):
                channels.append(self._ask(able[0], put))
                counted_on.append(able[0])
        return channels

    def _send(
        self, chunks: Iterator[bytes], channels: list[Channel]
    ) -> tuple[bytes, list[Channel]]:
        """Send one stream to all the channels. Gives its digest, and those that took it whole.

        Each copy is encrypted on a thread of its own, while this one reads the next chunk.
        """
        sent = blake3()
        with ThreadPoolExecutor(COPIES) as pool:
            writes: dict[Channel, Future[None]] = {}
            for chunk in chunks:
                sent.update(chunk)
                if not (channels := self._written(channels, writes)):
                    break
                writes = {channel: pool.submit(channel.write, chunk) for channel in channels}
            channels, end = self._written(channels, writes), ShardDigest(sent.digest())
            writes = {channel: pool.submit(channel.send, end) for channel in channels}
            return end.digest, self._written(channels, writes)

    def _written(
        self, channels: list[Channel], writes: dict[Channel, Future[None]]
    ) -> list[Channel]:
        """Wait for the writes, and give the channels that have not failed."""
        working = []
        for channel in channels:
            with self._trying(channel.peer):
                if channel in writes:
                    writes[channel].result()
                working.append(channel)
        return working


class _Reader:
    """A shard's bytes and no more, with their digest."""

    def __init__(self, channel: Channel, size: int) -> None:
        self.left = size
        self.seen = blake3()
        self._channel = channel

    def read(self, count: int) -> bytes:
        if count > self.left:
            raise pack.PackError("it ends too soon")
        data = self._channel.read(count)
        self.left -= count
        self.seen.update(data)
        return data


class _Download(StoreTransfer):
    def run(self, shard: Shard, path: str, earlier: StoreTransfer | None) -> None:
        if earlier is not None:
            # It may still be writing to the same folder.
            earlier.wait()
        self._check_wanted()
        holders = random.sample(shard.stores, len(shard.stores))
        with pack.open_folder(path) as folder:
            self._untried += dict.fromkeys([*holders, *self._shipper.addresses])
            while self._untried:
                store = self._untried.pop(0)
                try:
                    with self._trying(store):
                        self._download(store, shard, folder)
                        self.shard = shard
                        return
                finally:
                    if self.shard is None:
                        pack.empty(folder)
        raise _GivenUpError("no store gave an intact copy")

    def _download(self, store: str, shard: Shard, folder: int) -> None:
        channel = self._ask(store, Get(self._key, self._token, shard.size, shard.digest))
        reader, fault = _Reader(channel, shard.size), None
        try:
            pack.Unpacker(reader.read).unpack(folder)
            if reader.left:
                raise pack.PackError("more follows its end")
        except pack.PackError as error:
            fault = error
        # The store learns that its copy is corrupt only if it sends all of it.
        while reader.left:
            reader.read(min(reader.left, pack.CHUNK_BYTES))
        if reader.seen.digest() != shard.digest:
            raise OSError("its copy does not match the digest")
        if fault is not None:
            raise fault


class StoreShipper:
    """`on_stale` hears, on the transfer's thread, of each upload that a fence rejects."""

    def __init__(
        self,
        site: Site,
        keys: Keyring,
        open_channel: OpenChannel = Channel,
        on_stale: Callable[[ShardKey, int], None] | None = None,
    ) -> None:
        self.addresses = {store.name: store.address for store in site.stores}
        self.spread = Spread(site.stores)
        self.keys = keys
        self.open_channel = open_channel
        self.on_stale = on_stale
        self._transfers: list[StoreTransfer] = []
        self._last_download: StoreTransfer | None = None

    def upload(
        self, key: ShardKey, token: int, folder: str, stores: tuple[str, ...]
    ) -> StoreTransfer:
        upload = _Upload(self, key, token)
        return self._begin(upload, lambda: upload.run(folder, stores))

    def download(self, key: ShardKey, token: int, shard: Shard, folder: str) -> StoreTransfer:
        """The folder is left empty unless the transfer succeeds."""
        download, earlier = _Download(self, key, token), self._last_download
        self._last_download = download
        return self._begin(download, lambda: download.run(shard, folder, earlier))

    def close(self) -> None:
        for transfer in self._transfers:
            transfer.cancel()

    def _begin(self, transfer: StoreTransfer, work: Callable[[], None]) -> StoreTransfer:
        self._transfers = [*(each for each in self._transfers if not each.finished), transfer]
        transfer.begin(work)
        return transfer
