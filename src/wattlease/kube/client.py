"""Requests to the API server, and a copy of a collection that a watch keeps up to date."""

import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Generic, TypeVar
from urllib.parse import urlencode, urlsplit

import msgspec
from msgspec import Raw, Struct

from wattlease.kube.logins import Login, log_in
from wattlease.kube.objects import KubeObject
from wattlease.model.ports import SchedulerError

Kind = TypeVar("Kind", bound=KubeObject)
Answer = TypeVar("Answer")

REQUEST_S = 5.0
LOGIN_S = 60.0
WATCH_S = 10
"""The server is asked to end each watch after this long, so that a dead connection shows soon."""
RETRY_S = 1.0
PAGE_ITEMS = 1000
LIVE_PODS = "status.phase!=Succeeded,status.phase!=Failed"


class KubeRefusalError(SchedulerError):
    """The API server answered, and said no."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


def is_final(error: SchedulerError) -> bool:
    """Whether the request was refused for good. Any other failure may also have taken seconds."""
    return isinstance(error, KubeRefusalError) and error.status < 500 and error.status != 429


def lacks_a_right(error: SchedulerError) -> bool:
    """An admission policy can answer 403 too, but not in the authorizer's words."""
    return isinstance(error, KubeRefusalError) and "cannot patch resource" in str(error)


class KubeApi:
    """Any number of threads may share one. Each call may raise `SchedulerError`."""

    def __init__(self, kubeconfig: Path | None) -> None:
        self._kubeconfig = kubeconfig
        self._login: tuple[float, Login] | None = None
        self._threads = threading.local()

    def get(self, path: str, kind: type[Answer]) -> Answer:
        with _translating_errors(path):
            return msgspec.json.decode(self._request("GET", path, None), type=kind)

    def patch(self, path: str, change: object) -> None:
        """A strategic merge patch: it names only what is to change."""
        with _translating_errors(path):
            self._request("PATCH", path, msgspec.json.encode(change))

    def try_patch(self, path: str, change: object) -> KubeObject:
        """What the object would be after this patch and every admission policy. Nothing changes."""
        with _translating_errors(path):
            answer = self._request("PATCH", f"{path}?dryRun=All", msgspec.json.encode(change))
            return msgspec.json.decode(answer, type=KubeObject)

    def lines(self, path: str) -> Iterator[bytes]:
        with _translating_errors(path), closing(self._connect(WATCH_S + REQUEST_S)) as connection:
            yield from self._send(connection, "GET", path, None)

    def _request(self, method: str, path: str, body: bytes | None) -> bytes:
        """Each thread keeps a connection open. Every request of ours can safely be repeated."""
        kept = getattr(self._threads, "connection", None)
        connection = self._threads.connection = kept or self._connect(REQUEST_S)
        try:
            return self._send(connection, method, path, body).read()
        except (OSError, HTTPException) as error:
            self._hang_up()
            if kept is None or isinstance(error, TimeoutError):
                raise
            return self._request(method, path, body)

    def _hang_up(self) -> None:
        if connection := vars(self._threads).pop("connection", None):
            connection.close()

    def _logged_in(self) -> Login:
        login = self._login
        if login is None or time.monotonic() > login[0] + LOGIN_S:
            login = self._login = time.monotonic(), log_in(self._kubeconfig)
        return login[1]

    def _connect(self, timeout_s: float) -> HTTPSConnection:
        server, context, _ = self._logged_in()
        return HTTPSConnection(urlsplit(server).netloc, timeout=timeout_s, context=context)

    def _send(
        self, connection: HTTPSConnection, method: str, path: str, body: bytes | None
    ) -> HTTPResponse:
        server, _, token = self._logged_in()
        headers = {"Content-Type": "application/strategic-merge-patch+json"}
        headers["User-Agent"] = "wattlease"
        if token:
            headers["Authorization"] = f"Bearer {token}"
        connection.request(method, urlsplit(server).path.rstrip("/") + path, body, headers)
        response = connection.getresponse()
        if response.status >= 300:
            why = f"{method} {path.partition('?')[0]}: {response.status} {_message(response)}"
            if response.status == 401:  # Its certificate may have expired.
                self._login = None
                self._hang_up()
            raise KubeRefusalError(response.status, why)
        return response


@contextmanager
def _translating_errors(path: str) -> Iterator[None]:
    try:
        yield
    except (OSError, HTTPException, ValueError) as error:
        raise SchedulerError(f"the API server, at {path.partition('?')[0]}: {error}") from None


class _Refusal(Struct):
    message: str = ""


def _message(response: HTTPResponse) -> str:
    try:
        return msgspec.json.decode(response.read(), type=_Refusal).message
    except ValueError:
        return response.reason


class _ListMetadata(Struct, rename={"version": "resourceVersion", "rest": "continue"}):
    version: str
    rest: str = ""


class _Listing(Struct):
    metadata: _ListMetadata
    items: list[Raw] | None = None


class _WatchEvent(Struct):
    type: str
    object: Raw


class Mirror(Generic[Kind]):
    def __init__(self, api: KubeApi, path: str, kind: type[Kind], fields: str = "") -> None:
        """`fields` is a field selector, such as `spec.nodeName=n1`."""
        self._api, self._path, self._fields = api, path, fields
        self._decode = msgspec.json.Decoder(kind).decode
        self._by_uid: dict[str, Kind] = {}
        self._version = ""
        self._closed = False
        self.fault: SchedulerError | None = SchedulerError(f"{path} has yet to be listed")
        """Why it may be out of date."""

    def items(self) -> list[Kind]:
        """As last heard, whatever the `fault`."""
        return list(self._by_uid.values())

    def current(self) -> list[Kind]:
        if fault := self.fault:
            raise SchedulerError(str(fault))
        return self.items()

    def follow(self) -> None:
        """From now until `close`, in a thread that does not keep the process alive."""
        threading.Thread(target=self._keep_following, daemon=True).start()

    def close(self) -> None:
        self._closed = True

    def list_again(self) -> None:
        by_uid, page = {}, _Listing(_ListMetadata(""))
        while page.metadata.rest or not page.metadata.version:
            query = {"limit": PAGE_ITEMS, "continue": page.metadata.rest}
            page = self._api.get(self._target(query), _Listing)
            by_uid.update({x.metadata.uid: x for x in map(self._decode, page.items or ())})
        self._by_uid, self._version, self.fault = by_uid, page.metadata.version, None

    def _keep_following(self) -> None:
        while not self._closed:
            try:
                with _translating_errors(self._path):
                    self._watch() if self._version else self.list_again()
            except SchedulerError as error:
                self._version, self.fault = "", error
                time.sleep(RETRY_S)

    def _watch(self) -> None:
        query = {"watch": 1, "allowWatchBookmarks": 1, "timeoutSeconds": WATCH_S}
        for line in self._api.lines(self._target({**query, "resourceVersion": self._version})):
            event = msgspec.json.decode(line, type=_WatchEvent)
            if event.type == "ERROR":  # The server has forgotten our version.
                self._version = ""
                return
            metadata = msgspec.json.decode(event.object, type=KubeObject).metadata
            if event.type == "DELETED":
                self._by_uid.pop(metadata.uid, None)
            elif event.type != "BOOKMARK":
                self._by_uid[metadata.uid] = self._decode(event.object)
            self._version = metadata.resource_version

    def _target(self, query: dict[str, object]) -> str:
        return f"{self._path}?{urlencode({'fieldSelector': self._fields, **query})}"
