"""A blocking Redfish client for one server. It uses `http.client` to keep the agent small."""

import base64
import http.client
import json
import ssl
from contextlib import suppress
from functools import cache
from http import HTTPStatus
from pathlib import Path
from typing import Any, Literal, get_args
from urllib.parse import urljoin, urlsplit

from wattlease.devices.bmc_password import BmcPassword
from wattlease.devices.settings import RedfishSettings
from wattlease.model.ports import DeviceError
from wattlease.system.trust import trust_as_given

MAX_BODY_BYTES = 1 << 20
MAX_PAGES = 100
RESET = ("Actions", "#ComputerSystem.Reset")
_LARGEST = 1e15
"""JSON can hold NaN, and integers that no float can."""
_REDIRECTS = (301, 302, 303, 307, 308)
_UNMET = (HTTPStatus.PRECONDITION_FAILED, HTTPStatus.PRECONDITION_REQUIRED)

Keys = tuple[str | int, ...]
Precondition = Literal["any", "none", "tag", "strong tag"]
"""What goes in `If-Match`. No one of them suits every BMC."""


class BmcRefusedError(DeviceError):
    """The BMC answered, but this resource did not serve. Another one may."""

    def __init__(self, message: str, status: int | None = None, body: bytes = b"") -> None:
        super().__init__(message)
        self.status, self.body = status, body

    @property
    def may_pass(self) -> bool:
        """A busy BMC says nothing of what the resource holds, or of whether it is there."""
        status = self.status or 0
        return status == HTTPStatus.TOO_MANY_REQUESTS or (
            status >= HTTPStatus.INTERNAL_SERVER_ERROR and status != HTTPStatus.NOT_IMPLEMENTED
        )


class Resource:
    def __init__(self, path: str, body: Any, etag: str | None) -> None:
        self.path = path
        self._body = body
        self.etag = etag or self.text("@odata.etag")

    @property
    def id(self) -> str:
        return self.path.rstrip("/").rpartition("/")[2]

    def at(self, *keys: str | int) -> Any:
        """A nested member, or None: nearly every one is optional, and may be null."""
        value = self._body
        for key in keys:
            try:
                value = value[key]
            except (KeyError, IndexError, TypeError):
                return None
        return value

    def part(self, *keys: str | int) -> "Resource":
        return Resource(self.path, self.at(*keys), self.etag)

    def count(self, *keys: str | int) -> int:
        items = self.at(*keys)
        return len(items) if isinstance(items, list) else 0

    def text(self, *keys: str | int) -> str | None:
        value = self.at(*keys)
        return value if isinstance(value, str) else None

    def link(self, *keys: str | int) -> str | None:
        return self.text(*keys, "@odata.id")

    def links(self, *keys: str | int) -> list[str]:
        return [path for index in range(self.count(*keys)) if (path := self.link(*keys, index))]

    def number(self, *keys: str | int) -> float | None:
        value = self.at(*keys)
        return float(value) if type(value) in (int, float) and abs(value) < _LARGEST else None

    def numbers(self, *keys: str | int) -> list[float]:
        found = (self.number(*keys, index) for index in range(self.count(*keys)))
        return [value for value in found if value is not None]


def same_path(one: str, other: str) -> bool:
    return urlsplit(one).path.rstrip("/") == urlsplit(other).path.rstrip("/")


class Bmc:
    """For one thread at a time. Keeps its connection, since a BMC's TLS handshake is slow."""

    def __init__(
        self, settings: RedfishSettings, server: str, refusals: Path | None = None
    ) -> None:
        """`refusals` is the note of a `BmcPassword`."""
        self._settings = settings
        self.url = settings.url_of(server)
        self._connection: http.client.HTTPConnection | None = None
        self._system_path = settings.system_of(server)
        self._password = BmcPassword(self.url, settings.password_file_of(server), refusals)
        self._has_read_policy = settings.username is None
        self._precondition: Precondition = "tag"
        self.limit_exceptions: dict[str, Any] = {}
        """By path, as last read: what it does about a limit that it cannot hold."""

    def system(self) -> Resource:
        if self._system_path is None:
            self._system_path = self._only_host()
        system = self.get(self._system_path)
        if not self._has_read_policy:
            self._read_policy()
        return system

    def get(self, path: str) -> Resource:
        response, body = self._request("GET", path)
        if response.status in _REDIRECTS:
            path = response.getheader("Location", "")
            response, body = self._request("GET", path)
        self._require_success("GET", path, response, body)
        try:
            return Resource(path, json.loads(body), response.getheader("ETag"))
        except (ValueError, RecursionError) as error:
            raise BmcRefusedError(f"{self.url}{path} did not answer in JSON") from error

    def members(self, path: str) -> list[str]:
        """Of every page of a collection."""
        found: list[str] = []
        for _ in range(MAX_PAGES):
            page = self.get(path)
            found += page.links("Members")
            following = page.text("Members@odata.nextLink") or page.text("@odata.nextLink")
            if following is None:
                return list(dict.fromkeys(found))
            path = urljoin(page.path, following)
        raise BmcRefusedError(f"{self.url}{path}: the collection has over {MAX_PAGES} pages")

    def systems(self) -> list[str]:
        return self.members("/redfish/v1/Systems")

    def patch(self, resource: Resource, change: dict[str, Any]) -> None:
        """Our changes rest on nothing that we read, so any precondition that passes will do.

        A tag that covers live readings, as OpenBMC's does, is out of date before it is sent.
        """
        try:
            self._patch(resource, change, self._precondition)
        except BmcRefusedError as error:
            if error.status not in _UNMET:
                raise
            self._precondition = self._patch_anyhow(resource, change)

    def post(self, path: str, parameters: dict[str, Any]) -> None:
        self._require_success("POST", path, *self._request("POST", path, parameters))

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    def _patch_anyhow(self, resource: Resource, change: dict[str, Any]) -> Precondition:
        refusals = []
        ways: tuple[Precondition, ...] = get_args(Precondition)
        for way in ways:
            try:
                self._patch(self.get(resource.path) if "tag" in way else resource, change, way)
                return way
            except BmcRefusedError as error:
                refusals.append(error)
        raise min(refusals, key=lambda error: error.status in _UNMET)

    def _patch(self, resource: Resource, change: dict[str, Any], way: Precondition) -> None:
        tag = resource.etag or ""
        match = {"any": "*", "none": "", "tag": tag, "strong tag": tag.removeprefix("W/")}[way]
        answer = self._request("PATCH", resource.path, change, {"If-Match": match} if match else {})
        self._require_success("PATCH", resource.path, *answer)

    def _only_host(self) -> str:
        """Guessing among several would take a neighbour's `Off` as proof that this one is dead.

        A board of GPUs is listed as a system too, but it cannot be reset.
        """
        hosts = self.systems()
        if len(hosts) > 1:
            with suppress(BmcRefusedError):  # One that cannot be read may be the host.
                hosts = [path for path in hosts if self.get(path).at(*RESET) is not None]
        if len(hosts) != 1:
            raise DeviceError(
                f"{self.url} does not have exactly one system that can be reset: "
                "set devices.redfish.system, or name this server's in devices.redfish.systems"
            )
        return hosts[0]

    def _read_policy(self) -> None:
        """Not every account may read it, and the password's waits are safe without."""
        self._has_read_policy = True
        with suppress(DeviceError):
            policy = self.get("/redfish/v1/AccountService")
            self._password.follow_policy(
                policy.number("AccountLockoutThreshold"),
                policy.number("AccountLockoutCounterResetAfter"),
            )

    def _request(
        self,
        method: str,
        path: str,
        body: dict[str, Any] | None = None,
        headers: dict[str, str] | None = None,
    ) -> tuple[http.client.HTTPResponse, bytes]:
        reused = self._connection is not None
        try:
            whole = {"Accept": "application/json", **self._credentials(), **(headers or {})}
            if body is not None:
                whole["Content-Type"] = "application/json"
            connection = self._connection = self._connection or self._connect()
            sent = None if body is None else json.dumps(body).encode()
            connection.request(method, self._own_path(path), sent, whole)
            response = connection.getresponse()
            received = response.read(MAX_BODY_BYTES + 1)
        except (OSError, ValueError, http.client.HTTPException) as error:
            self.close()
            if reused and isinstance(error, ConnectionError | ssl.SSLEOFError):
                # The BMC had dropped the idle connection. Everything we send may be repeated.
                return self._request(method, path, body, headers)
            raise DeviceError(f"{self.url}: {error}") from error
        except BaseException:
            # An interrupted request must not spoil the one that then restores the limit.
            self.close()
            raise
        if len(received) > MAX_BODY_BYTES:
            self.close()
            raise BmcRefusedError(
                f"{self.url}{path} answered with more than {MAX_BODY_BYTES} bytes"
            )
        if response.status == HTTPStatus.UNAUTHORIZED:
            if self._password.refused():
                return self._request(method, path, body, headers)
            raise self._password.refusal()
        if response.status // 100 == 2:
            self._password.accepted()
        return response, received

    def _own_path(self, link: str) -> str:
        target = urlsplit(urljoin(self.url, link))
        if target[:2] != urlsplit(self.url)[:2]:
            raise DeviceError(f"{self.url} points to another host ({target.netloc!r})")
        return f"{target.path}?{target.query}" if target.query else target.path

    def _credentials(self) -> dict[str, str]:
        password = self._password.to_send()
        if self._settings.username is None:
            return {}
        pair = f"{self._settings.username}:{password}"
        return {"Authorization": f"Basic {base64.b64encode(pair.encode()).decode()}"}

    def _connect(self) -> http.client.HTTPConnection:
        url, timeout_s = urlsplit(self.url), self._settings.timeout_s
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        context = _trusting(self._settings.ca_file)
        return http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=context)

    def _require_success(
        self, method: str, path: str, response: http.client.HTTPResponse, body: bytes
    ) -> None:
        if response.status // 100 != 2:
            cause = f"{method} {self.url}{path}: {response.status} {_message(body)}"
            raise BmcRefusedError(cause, response.status, body)


@cache
def _trusting(ca_file: str | None) -> ssl.SSLContext:
    return trust_as_given(ssl.create_default_context(cafile=ca_file))


def _message(body: bytes) -> str:
    try:
        error = Resource("", json.loads(body), None)
    except (ValueError, RecursionError):
        return ""
    detail = error.at("error", "@Message.ExtendedInfo", 0, "Message")
    return repr(detail or error.at("error", "message") or "")[:200]
