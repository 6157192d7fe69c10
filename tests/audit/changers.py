"""Clients that change tokens, enrolments, events' terms and the inventory, and note every call."""

import asyncio
import base64
import json
import secrets
from datetime import UTC, datetime, timedelta
from hashlib import sha256
from itertools import count
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from tests.audit.clients import PATIENCE_S, UNDECIDED, Wire
from wattlease.model import packing
from wattlease.model.site_changes import fixed_settings
from wattlease.security.enrolment import new_enrolment_token

TOKEN_PATHS = ("/v1/whoami", "/v1/status", "/v1/offer", "/v1/events?limit=1", "/metrics")
MOST_AMENDMENTS = 6
SPARE = "spare"
"""The type of the servers that leave the inventory and come back."""


def hashed(secret):
    return sha256(secret.encode()).hexdigest()


class ChangeWire(Wire):
    """Its own calls go in `changes`, since they have any method and any token."""

    def __init__(self, cluster, session, rng):
        super().__init__(cluster, session, rng)
        self.changes = []
        self.secrets = {}
        """By name: every API token that was asked for."""

    async def send(self, what, name, line, body=None, secret=None, **notes):
        node, (method, path) = self._rng.choice(self._cluster.site.controllers), line.split()
        call = {"what": what, "id": name, "path": path, "body": body, "controller": node.name}
        call |= {"sent_s": self.now_s(), "t_s": 1e9, "status": 0, "reply": None} | notes
        self.changes.append(call)
        try:
            async with self._session.request(
                method,
                f"https://{node.api}{path}",
                data=json.dumps(body) if body else None,
                headers={"Authorization": f"Bearer {secret or self._tokens['operator']}"},
                ssl=self._tls,
                timeout=aiohttp.ClientTimeout(PATIENCE_S),
            ) as response:
                is_json = response.content_type == "application/json"
                reply = await (response.json() if is_json else response.text())
                call |= {"reply": reply, "status": response.status}
        except (aiohttp.ClientError, TimeoutError):
            pass
        call["t_s"] = self.now_s()
        return call

    async def decide(self, *arguments, **notes):
        while (call := await self.send(*arguments, **notes))["status"] in (*UNDECIDED, 429):
            await asyncio.sleep(0.05)
        return call

    async def create_token(self, name, role):
        secret = self.secrets.setdefault(name, f"wl_{secrets.token_hex(32)}")
        body = {"name": name, "role": role, "sha256": hashed(secret)}
        await self.decide("create", name, "POST /v1/tokens", body)
        return secret

    def new_enrolment_token(self):
        return new_enrolment_token(Path(self._cluster.profile().ca_file).read_bytes())

    async def revoke_token(self, name):
        await self.decide("revoke", name, f"DELETE /v1/tokens/{name}")

    async def replace_first_tokens(self):
        """These two are in every controller's file, and on every old disk."""
        for role in ("read", "grid"):
            first = self._tokens[role]
            self._tokens[role] = await self.create_token(f"second-{role}", role)
            self.secrets[role] = first
            await self.revoke_token(role)


async def _use(wire, rng, name):
    path = rng.choice(TOKEN_PATHS)
    call = await wire.send("use", name, f"GET {path}", secret=wire.secrets[name])
    if call["status"] == 200:
        call["reply"] = {"shown": path != "/metrics" or "wattlease_power" in call["reply"]}


async def token_owner(wire, rng, prefix):
    """Makes a token and revokes it, and tries it on several controllers at once after each."""
    for number in count():
        name, role = f"{prefix}-{number}", rng.choice(("read", "grid", "operator"))
        await wire.create_token(name, role)
        await asyncio.gather(*(_use(wire, rng, name) for _ in range(4)))
        await asyncio.sleep(rng.uniform(0, 12))
        await wire.revoke_token(name)
        await asyncio.gather(*(_use(wire, rng, name) for _ in range(4)))
        await wire.create_token(name, role)


async def token_user(wire, rng):
    while True:
        await asyncio.sleep(0.1)
        names = list(wire.secrets)
        await _use(wire, rng, rng.choice(rng.choice((names, names[-8:], ["read", "grid"]))))


async def _enrol(wire, rng, token, secret, names):
    for _ in range(12):
        await asyncio.sleep(rng.choice((0, 0, rng.uniform(0, 2))))
        body = {"name": rng.choice(names), "claim": rng.choice("abc") * 32}
        call = await wire.send("enrol", token, "POST /v1/enrol", body, secret)
        if call["status"] == 200:
            call["reply"] = {"name": call["reply"]["keys"]["name"]}


async def enroller(wire, rng, nodes):
    """Three claimants race for each name, while the token is revoked or runs out."""
    for number in count():
        secret, names, maker = wire.new_enrolment_token(), rng.sample(nodes, 6), f"m-{number}"
        token, valid_s = hashed(secret)[:12], rng.choice((3, 600, 600))
        body = {"sha256": hashed(secret), "names": names[1:], "valid_s": valid_s}
        by = await wire.create_token(maker, "operator")
        await wire.decide("open", token, "POST /v1/enrolments", body, by, maker=maker)
        racing = asyncio.gather(*(_enrol(wire, rng, token, secret, names) for _ in range(4)))
        await asyncio.sleep(rng.uniform(0.5, 5))
        if rng.random() < 0.5:
            await wire.decide("close", token, f"DELETE /v1/enrolments/{token}")
        else:
            await wire.revoke_token(maker)
        await racing


def _terms(rng, view):
    hold_s, drop_mw = view["request"]["hold_s"], view["baseline_mw"] * rng.uniform(0.02, 0.7)
    later = datetime.fromisoformat(view["start"]) + timedelta(seconds=rng.uniform(-3, 6))
    return rng.choice(
        (
            {"hold_s": hold_s + rng.uniform(-8, 10)},
            {"drop_mw": drop_mw},
            {"drop_mw": drop_mw, "within_s": rng.choice((1, 2, 5))},
            {"limit_mw": view["baseline_mw"] - drop_mw, "within_s": 2, "hold_s": hold_s + 5},
            {"start": later.isoformat()},
        )
    )


async def amend(wire, rng, name):
    for number in count():
        await asyncio.sleep(rng.choice((0, rng.uniform(0, 8))))
        view = (await wire.decide("read", name, f"GET /v1/events/{name}"))["reply"]
        if view["state"] in ("ended", "refused"):
            return
        if number > MOST_AMENDMENTS:
            continue
        body, line = _terms(rng, view), f"POST /v1/events/{name}/amend"
        body |= {"revision": view["revision"] + 1, "attempt": secrets.token_hex()}
        reply = (await wire.decide("amend", name, line, body))["reply"]
        if reply.get("feasible_mw") and "drop_mw" in body:
            offer = {"drop_mw": reply["feasible_mw"], "attempt": secrets.token_hex()}
            await wire.decide("amend", name, line, body | offer)


async def amender(wire, rng):
    """Two clients fight over one event's terms until it ends."""
    for number in count():
        await asyncio.sleep(rng.uniform(10, 16))
        name, start = f"amended-{number}", datetime.now(UTC) + timedelta(0, rng.choice((0, 0, 12)))
        body = {"id": name, "deadline_s": rng.choice((2, 4, 10)), "hold_s": 20, "drop_mw": 0.01}
        body |= {"start": start.isoformat(), "hall": rng.choice((None, None, "2"))}
        if (await wire.decide("book", name, "POST /v1/events", body))["status"] == 200:
            await asyncio.gather(amend(wire, rng, name), amend(wire, rng, name))


async def _apply(wire, rng, whole, edit):
    """Each proposal has a storage rate of its own, by which the record knows it."""
    call = await wire.decide("site", None, "GET /v1/site")
    site = packing.unpack(base64.b64decode(call["reply"].pop("packed")), whole)
    call["mark"] = site.storage_gb_per_s
    site = replace(edit(site), storage_gb_per_s=whole.storage_gb_per_s + rng.random())
    body = {"revision": call["reply"]["number"], "fixed": fixed_settings(site)}
    body["packed"] = base64.b64encode(packing.pack(site)).decode()
    call = await wire.decide("apply", None, "POST /v1/site", body, mark=site.storage_gb_per_s)
    return call["status"] == 200 and not call["reply"]["refusals"]


async def site_editor(wire, rng, whole):
    """Changes that move every row, hall and type to another index."""

    def shuffled(site):
        keys = ("servers", "server_types", "workloads", "relays")
        rows = {key: getattr(site, key) for key in keys}
        return replace(site, **{key: tuple(rng.sample(it, len(it))) for key, it in rows.items()})

    while True:
        await asyncio.sleep(rng.uniform(5, 30))
        await asyncio.gather(*(_apply(wire, rng, whole, shuffled) for _ in range(2)))


async def fitter(wire, rng, whole, power_off):
    """Takes the spare servers out and puts them back, in the order that the manual gives."""
    pinned = packing.unpack(packing.pack(whole), whole).servers
    spares = tuple(server for server in pinned if server.type == SPARE)

    def without(site):
        return replace(site, servers=tuple(it for it in site.servers if it.type != SPARE))

    def restored(site):
        return replace(site, servers=spares + without(site).servers)

    while True:
        await asyncio.sleep(rng.uniform(5, 20))
        async with power_off([server.name for server in spares]):
            await asyncio.sleep(5)
            for server in spares:
                await wire.decide("dead", None, f"POST /v1/nodes/{server.name}/declare-dead")
            await _apply(wire, rng, whole, without)
            await asyncio.sleep(rng.uniform(2, 15))
            while not await _apply(wire, rng, whole, restored):
                await asyncio.sleep(1)
        for server in spares:
            await wire.decide("back", None, f"POST /v1/nodes/{server.name}/drain", {"drain": False})
