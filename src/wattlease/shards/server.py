"""A store's shard traffic: a thread for each connection, and one lock round the store's rules."""

import contextlib
import os
import secrets
import socket
import threading
from collections.abc import Callable, Iterator

from wattlease.model.copies import FetchShard, FromStore, Sync, ToStore
from wattlease.model.jobs import ShardKey
from wattlease.model.site import Site
from wattlease.security.keys import Keyring
from wattlease.shards import layout
from wattlease.shards.bandwidth import READ_SHARE, WRITE_SHARE, Bandwidth
from wattlease.shards.disk import DiskFullError, Draft, ShardDisk
from wattlease.shards.health import SHORTAGES
from wattlease.shards.wire import (
    Channel,
    Get,
    OpenChannel,
    Put,
    Ready,
    Receipt,
    Refused,
    ShardDigest,
    StoreRefusedError,
    WireError,
    dial,
)
from wattlease.store.core import Copy, StoreCore
from wattlease.system import addresses
from wattlease.system.logs import Log

KEEPALIVE_S = 1.0
RETRIES = 5


def _refuse(reason: str | None) -> None:
    if reason is not None:
        raise StoreRefusedError(reason)


class ShardServer:
    """`send` is called on any thread, and must not block."""

    max_connections = 4096

    def __init__(
        self,
        site: Site,
        keys: Keyring,
        disk: ShardDisk,
        send: Callable[[str, FromStore], None],
        open_channel: OpenChannel = Channel,
        throttle: Bandwidth | None = None,
    ) -> None:
        self._addresses = {store.name: store.address for store in site.stores}
        self._keys = keys
        self._disk = disk
        self._open_channel = open_channel
        self._throttle = throttle
        self._log = Log(keys.name)
        self._lock = threading.Lock()
        self._drafting = threading.Lock()
        self._store = StoreCore(disk, secrets.randbits(62), send, self._begin_fetch)
        self._suspects: dict[Copy, int] = {}
        """Copies whose last read failed, and how many times they have been due another."""
        self._channels: set[Channel] = set()
        self._unproven: dict[Channel, None] = {}
        self._waiting: set[Channel] = set()
        self._keepalive_lock = threading.Lock()
        self._closed = threading.Event()

    def listen(self, listener: socket.socket | None = None) -> None:
        if listener is None:
            host, port = addresses.split(self._addresses[self._keys.name])
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            backlog = self.max_connections
            listener = socket.create_server((host, port), family=family, backlog=backlog)
        self._listener = listener
        threading.Thread(target=self._accept, daemon=True).start()
        threading.Thread(target=self._keepalive, daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        for channel in self._channels.copy():
            channel.abort()

    def receive(self, controller: str, message: ToStore) -> None:
        """A store that cannot read its disk is silent, so that its copies are replaced."""
        if not self._disk.health.readable:
            return
        with self._lock:
            self._store.receive(controller, message)
            if isinstance(message, Sync) and message.history < self._store.history:
                self._log.rarely("replaced_history_ignored", peer=controller)

    def copies(self) -> list[Copy]:
        with self._lock:
            return self._store.copies()

    def look_at_disk(self) -> None:
        """See that the disk answers, that no copy's file has gone, and that it is not crowded."""
        for key, digest in self._disk.probe(self.copies()):
            # It may only have been superseded, or written again, since the listing.
            with contextlib.suppress(OSError), self._open_copy(key, digest):
                pass
        with contextlib.suppress(OSError):
            if (crowded := self._disk.crowded_bytes()) > 0:
                with self._lock:
                    self._store.give_way(crowded, in_part=True)

    def take_suspects(self) -> list[Copy]:
        """The copies to read again. Those that have had all their retries are reported as bad."""
        with self._lock:
            for copy, retries in self._suspects.items():
                if retries >= RETRIES:
                    self._condemn(*copy, f"it could not be read in {RETRIES} retries")
            self._suspects = {
                copy: retries + 1
                for copy, retries in self._suspects.items()
                if self._store.holds(*copy)
            }
            return list(self._suspects)

    def read_copy(self, key: ShardKey, digest: bytes) -> Iterator[bytes]:
        """A copy's bytes from the disk itself. Whether they were right is noted."""
        with self._open_copy(key, digest) as file:
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            yield from self._read(file, key, digest)

    def _accept(self) -> None:
        while not self._closed.is_set():
            try:
                connection, _ = self._listener.accept()
            except OSError as error:
                if not self._closed.wait(0.1):
                    self._log.rarely("accept_failed", error=str(error))
                continue
            if len(self._channels) >= self.max_connections and not self._evict_stranger():
                connection.close()
                continue
            channel = self._open_channel(connection, self._keys)
            self._channels.add(channel)
            self._unproven[channel] = None
            try:
                threading.Thread(target=self._serve, args=(channel,), daemon=True).start()
            except RuntimeError as error:
                self._log.rarely("accept_failed", error=str(error))
                self._drop(channel)

    def _evict_stranger(self) -> bool:
        """Connections that never show a key must not keep agents out."""
        self._log.rarely("too_many_connections", limit=self.max_connections)
        oldest = next(iter(self._unproven.copy()), None)
        if oldest is not None:
            self._unproven.pop(oldest, None)
            oldest.abort()
        return oldest is not None

    def _drop(self, channel: Channel) -> None:
        self._unproven.pop(channel, None)
        self._channels.discard(channel)
        channel.close()

    def _keepalive(self) -> None:
        while not self._closed.wait(KEEPALIVE_S):
            for channel in self._waiting.copy():
                with self._keepalive_lock:
                    if channel in self._waiting:
                        channel.keepalive()

    @contextlib.contextmanager
    def _pulsing(self, channel: Channel) -> Iterator[None]:
        """Lets the client tell a slow store from a dead one."""
        self._waiting.add(channel)
        try:
            yield
        finally:
            with self._keepalive_lock:
                self._waiting.discard(channel)

    def _serve(self, channel: Channel) -> None:
        try:
            role, request = channel.welcome()
            self._unproven.pop(channel, None)
            try:
                if isinstance(request, Put) and role == "agent":
                    self._put(channel, request)
                elif isinstance(request, Get):
                    self._get(channel, request, restoring=role == "agent")
                else:
                    raise WireError(f"a {role} may not send {type(request).__name__}")
            except StoreRefusedError as refusal:
                if refusal.reason == "stale":
                    self._log("stale_token", peer=channel.peer, request=request)
                channel.send(Refused(refusal.reason))
        except OSError as error:
            self._log.rarely("transfer_failed", peer=channel.peer, error=str(error))
        finally:
            self._drop(channel)

    def _charge(self, file: int, share: float, channel: Channel) -> None:
        if self._throttle is not None:
            self._throttle.charge(file, share, lambda: not channel.broken)

    def _make_room(self, size: int, job: int) -> bool:
        """Delete spare copies, if that lets a new one fit. Whether any was."""
        if (lacking := self._disk.lacking_bytes(size)) <= 0:
            return False
        with self._lock:
            return self._store.give_way(lacking, job)

    @contextlib.contextmanager
    def _draft(self, size: int, job: int) -> Iterator[Draft]:
        with contextlib.ExitStack() as stack:
            with self._drafting:
                if self._disk.lacking_bytes(size) > 0:
                    self._disk.await_removals()
                while self._make_room(size, job):
                    self._disk.await_removals()
                try:
                    draft = stack.enter_context(self._disk.draft(size))
                except DiskFullError as error:
                    raise StoreRefusedError("the disk is full") from error
            yield draft

    def _put(self, channel: Channel, put: Put) -> None:
        if min(put.key.job, put.key.number, put.key.rank) < 0:
            raise StoreRefusedError("the key has a negative number")
        with self._lock:
            _refuse(self._store.admit_write(put.key, put.token))
        with self._draft(put.size, put.key.job) as draft:
            channel.send(Ready())
            for chunk in channel.stream(put.size):
                draft.write(chunk)
            digest = channel.expect(ShardDigest).digest
            with self._pulsing(channel):
                self._charge(draft.file, WRITE_SHARE, channel)
                try:
                    draft.publish(put.key, digest, lambda: not channel.broken)
                except OSError as error:
                    raise StoreRefusedError(error.strerror or str(error)) from error
                with self._lock:
                    _refuse(self._store.commit(put.key, put.token, digest))
        channel.send(Receipt(self._store.boot))

    def _get(self, channel: Channel, get: Get, restoring: bool) -> None:
        with self._lock:
            _refuse(self._store.admit_read(get.key, get.token if restoring else None, get.digest))
        with self._open_copy(get.key, get.digest) as file:
            if os.fstat(file).st_size != get.size:
                # Reading it settles whether the copy or the client is wrong.
                with self._pulsing(channel), contextlib.suppress(OSError):
                    sum(map(len, self._read(file, get.key, get.digest)))
                raise StoreRefusedError("the copy has another size")
            if restoring:
                with self._pulsing(channel):
                    self._charge(file, READ_SHARE, channel)
            channel.send(Ready())
            for chunk in self._read(file, get.key, get.digest):
                channel.write(chunk)

    @contextlib.contextmanager
    def _open_copy(self, key: ShardKey, digest: bytes) -> Iterator[int]:
        try:
            file = self._disk.open_copy(key, digest)
        except OSError as error:
            self._checked(key, digest, error)
            raise StoreRefusedError(f"its copy cannot be opened: {error.strerror}") from error
        try:
            yield file
        finally:
            os.close(file)

    def _read(self, file: int, key: ShardKey, digest: bytes) -> Iterator[bytes]:
        try:
            yield from layout.read_checked(file, digest)
        except OSError as error:
            self._checked(key, digest, error)
            raise
        self._checked(key, digest, None)

    def _checked(self, key: ShardKey, digest: bytes, error: OSError | None) -> None:
        with self._lock:
            retries = self._suspects.pop((key, digest), 0)
            if error is None:
                self._store.checked(key, digest, intact=True)
            elif isinstance(error, layout.LOST):
                self._condemn(key, digest, str(error))
            else:
                self._log.rarely("copy_unreadable", key=key, error=str(error))
                if error.errno not in SHORTAGES:
                    self._suspects[key, digest] = retries

    def _condemn(self, key: ShardKey, digest: bytes, why: str) -> None:
        if self._store.holds(key, digest):
            self._log("copy_corrupt", key=key, error=why)
        self._store.checked(key, digest, intact=False)

    def _begin_fetch(self, order: FetchShard) -> None:
        threading.Thread(target=self._fetch, args=(order,), daemon=True).start()

    def _fetch(self, order: FetchShard) -> None:
        durable = False
        try:
            sources = [source for source in order.sources if source in self._addresses]
            durable = any(self._fetch_from(source, order) for source in sources)
        finally:
            with self._lock:
                self._store.fetched(order, durable)

    def _fetch_from(self, source: str, order: FetchShard) -> bool:
        try:
            with self._draft(order.size, order.key.job) as draft:
                channel = dial(self._addresses[source], self._keys, self._open_channel)
                with contextlib.closing(channel):
                    channel.greet(source, Get(order.key, 0, order.size, order.digest))
                    channel.expect(Ready)
                    for chunk in channel.stream(order.size):
                        draft.write(chunk)
                    self._charge(draft.file, WRITE_SHARE, channel)
                    draft.publish(order.key, order.digest)
        except OSError as error:
            self._log.rarely("fetch_failed", key=order.key, source=source, error=str(error))
            return False
        return True
