"""What a site's controller and a fleet's share: a replica with its disk, its links and the API."""

import asyncio
import gc
import ssl
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Sequence
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec
import numpy.ma  # noqa: F401  Else a new leader's first request would wait 25 ms for it.

from wattlease.api.server import serve
from wattlease.daemons.network import Connectors
from wattlease.daemons.self_check import SelfChecker
from wattlease.model import addresses
from wattlease.model.access import ID_DIGITS, EnrolledNode, Identity, TokenChanges
from wattlease.model.access import Role as TokenRole
from wattlease.model.api import (
    AddMember,
    Caller,
    DeliverKeys,
    Enrol,
    Outcome,
    Problem,
    Request,
    SyncTokens,
)
from wattlease.model.calls import Call
from wattlease.model.members import Checked, Listening, Members
from wattlease.model.site import Relay, Site
from wattlease.model.tasks import Parcel, ParcelTaken
from wattlease.model.timeline import EventTimes
from wattlease.persistence import genesis
from wattlease.persistence.logdisk import LogDisk
from wattlease.persistence.logwriter import LogWriter
from wattlease.persistence.snapshots import encode_aside
from wattlease.raft import Member, Write
from wattlease.replication.access import Access
from wattlease.replication.host import Health
from wattlease.replication.replica import LogReplica
from wattlease.replication.wire import BetweenReplicas
from wattlease.security import certificates, parcels
from wattlease.security.credentials import TOKENS_FILE
from wattlease.security.keys import AUTHORITY_FILE, TLS_FILE, Keyring, Role
from wattlease.security.tokens import Tokens
from wattlease.system import clock
from wattlease.system.files import CredentialError, read_private
from wattlease.system.heap import keep_warm
from wattlease.system.limits import raise_file_limit
from wattlease.system.logs import Log
from wattlease.system.service import Ticker, run_service, start_task, stop_daemon
from wattlease.transport.links import Peer

MEMBERS_S = 0.25
ADOPT_S = 0.1
CHECK_S = 1.0
LEAST_TURN_S, MOST_TURN_S = 0.002, 0.1
"""Pieces of long work follow each other for as long as the loop last spent on its sockets, within
these bounds. So a busy loop about doubles the time that a round takes."""
SLOW_STEP_S = 0.1
"""A step that takes longer is logged, since every request waits for it."""
VERY_SLOW_STEP_S = 0.4
"""Each of these is logged, where the others are only now and then."""
THREAD_TURN_S = 0.0005
"""The log's thread takes the interpreter back after each call to SQLite; by default in 5 ms."""

FROM_MEMBERS = BetweenReplicas | Listening | Checked | Parcel | ParcelTaken
_STOPPING = Problem("unavailable", "this controller is stopping")


Core = TypeVar("Core", bound=LogReplica[Any, Any, Any])


class MemberDaemon(ABC, Generic[Core]):
    """The replica's host, and what the API and other services ask."""

    is_fleet = False
    accepts: dict[Role, object]
    """The messages that each role may send it."""

    def __init__(
        self,
        site: Site,
        keys: Keyring,
        disk: LogDisk,
        tokens: Tokens,
        network: Connectors,
        authority: bytes,
    ) -> None:
        self.name, self.log, self.authority = keys.name, Log(keys.name), authority
        self._keys, self._tokens_file = keys, tokens
        self._pulses = network.pulses(keys, site.timing.pulse_s, self._pulse)
        self.links = network.links(keys, self.accepts, self._deliver, self.log, self._link_closed)
        self._writer = LogWriter(disk, self._written)
        self._asking: set[asyncio.Future[Outcome]] = set()
        self._dialled: tuple[tuple[Member, ...], tuple[Relay, ...]] | None = None
        self.listening: dict[str, str] = {}
        """Where controllers that were not members have said that they listen."""
        self._open, self._ticked_at = True, clock.now()
        self._receipts: dict[str, bytes] = {}
        self.checker = SelfChecker(site, self.log)

    @property
    @abstractmethod
    def site(self) -> Site:
        """The cluster as it now is."""

    @abstractmethod
    async def _housekeep(self) -> None:
        """Called once a second."""

    def _start(self, make_replica: Callable[[], Core]) -> None:
        """The last step of a subclass's constructor, since a new replica at once calls its host."""
        try:
            self._replica = make_replica()
        except BaseException:
            # Nobody has this object to close, and the disk is about to be closed under its writer.
            self._close_parts()
            raise
        self._replica.checks[self.name] = self.checker.found
        self._ticker = Ticker(self, self._fail)
        self._follow_members()

    @property
    def access(self) -> Access:
        return self._replica.state.access

    @property
    def token_news(self) -> TokenChanges | None:
        """What the tokens file has for the log, as far as this controller knows."""
        return self.access.news_in(self._tokens_file.changes(self.name, self.access.tokens))

    @property
    def wake_at(self) -> float:
        return self._replica.wake_at

    async def listen(self, address: str) -> None:
        await self.links.listen(address)
        self._pulses.listen(address)

    def tick(self, now: float) -> None:
        replica, began = self._replica, now
        away_s = (now - self._ticked_at) * replica.long_work.busy
        until = now + min(max(away_s, LEAST_TURN_S), MOST_TURN_S)
        while True:
            replica.tick(now)
            replica.ticked(now := clock.now())
            if not replica.long_work.busy or replica.wake_at > now or now > until:
                break
        self._ticked_at = now
        self._stepped(began, "tick")

    async def request(
        self,
        request: Request,
        actor: str,
        role: TokenRole = "read",
        token: str = "",
        call: Call | None = None,
    ) -> Outcome:
        if not self._open:
            return _STOPPING
        if problem := self._unsendable(request):
            return problem
        answer: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._asking.add(answer)
        try:
            caller = Caller(actor, role, token, call)
            self._step(self._replica.take, request, caller, partial(_settle, answer))
            outcome = await answer
            return self._pass_on(request, outcome) if isinstance(request, DeliverKeys) else outcome
        finally:
            self._asking.discard(answer)

    def _unsendable(self, request: Request) -> Problem | None:
        try:
            msgspec.msgpack.encode(request)
        except (OverflowError, ValueError) as error:
            # Such as an integer past 64 bits, which would fail only on the way to the leader.
            return Problem("invalid", f"the request holds a value that cannot be sent: {error}")
        return self._misaddressed(request) if isinstance(request, AddMember) else None

    def _pass_on(self, request: DeliverKeys, outcome: Outcome) -> Outcome:
        """The leader has checked the token, and seen to the servers. The rest are on our links."""
        if isinstance(outcome, Problem):
            return outcome
        receipts = msgspec.json.decode(outcome, type=dict[str, bytes])
        for name, parcel in request.parcels.items():
            if name == self.name and (taken := parcels.take(parcel, self._keys)):
                receipts[name] = taken.receipt
            elif self.links.connected(name):
                self.links.send(name, parcel)
                receipts[name] = self._receipts.get(name, b"")
        return msgspec.json.encode(receipts)

    async def confirmed_tokens(self) -> dict[str, Identity] | Problem:
        outcome = await self.request(SyncTokens(self.token_news), f"{TOKENS_FILE} on {self.name}")
        if isinstance(outcome, Problem):
            return outcome
        return msgspec.json.decode(outcome, type=dict[str, Identity])

    async def enrol(self, request: Enrol) -> Outcome:
        outcome = await self.request(request, f"enrolment {request.sha256[:ID_DIGITS]}")
        if isinstance(outcome, Problem):
            return outcome
        admission = msgspec.json.decode(outcome, type=EnrolledNode)
        keys = self._keys.issue(admission.site, admission.role, request.name)
        return msgspec.json.encode({"keys": keys, "site": admission.site})

    async def check_self(self) -> None:
        while True:
            await self._housekeep()
            for name in filter(self.links.connected, (x.name for x in self._replica.members)):
                self.links.send(name, Checked(self.checker.found))
            unheard = self._pulses.unheard
            await asyncio.sleep(CHECK_S)
            if unheard and self._pulses.unheard:
                self.log.rarely("no_pulses", why="is UDP to this controller's address blocked?")

    def health(self) -> Health:
        return self._replica.health(clock.now())

    def calendar_s(self) -> float:
        return self._replica.calendar_s(clock.now())

    def event_times(self) -> EventTimes | None:
        return None

    def counts(self) -> dict[str, int]:
        return dict(self.links.drops)

    def send(self, to: str, message: object) -> None:
        """A new member gets no log until it answers at its address, where stores will dial it."""
        joining = self._replica.node.joining
        if not (joining and joining.name == to) or self.links.reaches(to, joining.address):
            self.links.send(to, message)

    def connected(self, name: str) -> bool:
        return self.links.connected(name)

    def write(self, write: Write) -> None:
        self._writer.write(write)

    def make_snapshot(self, encode: Callable[[], bytes]) -> None:
        try:
            made = encode_aside(encode)
        except OSError as error:
            self.log("snapshot made on the loop", why=str(error))
            asyncio.get_running_loop().call_soon(self._snapshot_made, encode())
        else:
            made.add_done_callback(lambda done: self._snapshot_made(done.result()))

    def calendar(self) -> datetime:
        return datetime.now(UTC)

    def close(self) -> None:
        self._ticker.close()
        self._close_parts()
        for answer in self._asking:
            _settle(answer, _STOPPING)

    def _close_parts(self) -> None:
        self._open = False
        self._pulses.close()
        self.links.close()
        self._writer.close()

    def _step(self, call: Callable[..., None], *arguments: object) -> None:
        """Every call into the replica. One that fails may have left it half changed."""
        if not self._open:
            return
        now = clock.now()
        try:
            call(*arguments, now)
        except Exception as error:
            self._fail(error)
        else:
            self._ticker.rearm()
            self._stepped(now, call.__name__)

    def _stepped(self, began: float, step: str) -> None:
        node = self._replica.node
        self._pulses.follow(node.leader, node.term)
        if (took_s := clock.now() - began) > SLOW_STEP_S:
            log = self.log if took_s > VERY_SLOW_STEP_S else self.log.rarely
            log("slow_step", step=step, took_s=round(took_s, 3))

    def _fail(self, error: Exception) -> None:
        self._open = False
        self._ticker.close()
        self._pulses.follow(None, 0)
        stop_daemon(error)

    def _deliver(self, sender: str, message: object) -> None:
        if isinstance(message, Parcel | ParcelTaken):
            if isinstance(message, ParcelTaken):
                self._receipts[sender] = message.receipt
            elif taken := parcels.take(message, self._keys):
                self.links.send(sender, taken)
            return
        if isinstance(message, Listening):
            self.listening[sender] = message.address
            return
        if isinstance(message, Checked):
            self._replica.checks[sender] = message.check
            return
        self._step(self._replica.receive, sender, message)

    def _link_closed(self, peer: str) -> None:
        self._step(self._replica.link_closed, peer)

    def _pulse(self) -> None:
        self._step(self._replica.pulse)

    def _snapshot_made(self, snapshot: bytes | None) -> None:
        if snapshot is None:
            self.log("snapshot failed")
        self._step(self._replica.snapshot_made, snapshot)

    def _written(self, write_id: int) -> None:
        self._step(self._replica.written, write_id)

    def _misaddressed(self, request: AddMember) -> Problem | None:
        """It would join over the links that it dials itself, and no store could ever reach it."""
        own = self.listening.get(request.name, request.address)
        with suppress(ValueError):
            if addresses.split(own)[1] != addresses.split(request.address)[1]:
                return Problem("invalid", f"{request.name} takes cluster traffic at {own}")
        return None

    def _introduce(self) -> None:
        node, site = self._replica.node, self.site
        members = {each.name: each.address for each in node.members}
        message: Members | Listening = Members((node.term, node.commit_index), members)
        peers = [store.name for store in site.stores]
        if self.name not in members:
            filed = {each.name: each.address for each in site.controllers}
            message, peers = Listening(filed[self.name]), list(filed)
        for peer in filter(self.links.connected, peers):
            self.links.send(peer, message)

    def _follow_members(self) -> None:
        """The site file's controllers are dialled too, as an old disk may name none that live."""
        if not self._open:
            return
        asyncio.get_running_loop().call_later(MEMBERS_S, self._follow_members)
        self._introduce()
        members = self._replica.members
        if self._dialled != (members, self.site.relays):
            self._dialled = members, self.site.relays
            self._pulses.members = {each.name: each.address for each in members}
            peers = {Peer("relay", relay.name): relay.address for relay in self.site.relays}
            peers |= {Peer("controller", each.name): each.address for each in self.site.controllers}
            peers |= {Peer("controller", each.name): each.address for each in members}
            peers.pop(Peer("controller", self.name))
            self.links.dial(peers)


Daemon = TypeVar("Daemon", bound=MemberDaemon[Any])


def run_member(
    site: Site,
    keys: Keyring,
    folder: Path,
    node_folder: Path,
    make: Callable[[LogDisk, Tokens], Daemon],
    services: Sequence[Callable[[Daemon], Coroutine[None, None, None]]] = (),
    working_bytes: int = 0,
) -> None:
    """Serve until SIGTERM. Each service runs until cancelled. If one raises, the daemon stops."""
    log, tokens = Log(keys.name), Tokens.load(node_folder / TOKENS_FILE)
    log.capture_logging()
    own = {node.name: node for node in site.controllers}[keys.name]
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    certificate_ends = _load_certificate(tls, node_folder / TLS_FILE)
    authority = (node_folder / AUTHORITY_FILE).read_bytes()
    raise_file_limit()
    sys.setswitchinterval(THREAD_TURN_S)

    running: list[Daemon] = []

    def reload() -> None:
        keys.reload()
        tokens.reload(node_folder / TOKENS_FILE)
        renewed_until = _load_certificate(tls, node_folder / TLS_FILE)
        trusted = (node_folder / AUTHORITY_FILE).read_bytes()
        for controller in running:
            controller.checker.certified(renewed_until, certificates.expiry(trusted))
            controller.authority = trusted

    async def main(stop: asyncio.Event) -> None:
        controller = make(disk, tokens)
        controller.authority = authority
        controller.checker.certified(certificate_ends, certificates.expiry(authority))
        running.append(controller)
        with closing(controller):
            keep_warm(working_bytes)
            await controller.listen(own.address)
            api = await serve(controller, own.api, tls)
            tasks = [start_task(_adopt_tokens(controller)), start_task(controller.check_self())]
            tasks += [start_task(service(controller)) for service in services]
            gc.freeze()
            log("started", role="controller", cluster=keys.cluster_id, generation=keys.current)
            await stop.wait()
        for task in tasks:
            task.cancel()
        await api.cleanup()

    with closing(LogDisk(folder)) as disk:
        genesis.claim(folder, keys.cluster_id)
        run_service(log, main, reload)


async def _adopt_tokens(controller: MemberDaemon[Any]) -> None:
    while True:
        if controller.token_news:
            await controller.confirmed_tokens()
        await asyncio.sleep(ADOPT_S)


def _settle(answer: asyncio.Future[Outcome], outcome: Outcome) -> None:
    if not answer.done():
        answer.set_result(outcome)


def _load_certificate(tls: ssl.SSLContext, path: Path) -> datetime:
    """Returns when it ends."""
    pem = read_private(path)
    try:
        # A failed load can leave a context without a usable key, so try a spare one first.
        for context in (ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), tls):
            context.load_cert_chain(path)
    except ssl.SSLError as error:
        raise CredentialError(f"{path} must hold a private key and its certificate") from error
    return certificates.expiry(pem)
