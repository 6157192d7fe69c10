"""Concurrent users of the HTTP API, who note every call. They do not use the product's client."""

import asyncio
import json
from datetime import UTC, datetime, timedelta
from itertools import count
from urllib.parse import quote

import aiohttp

PATIENCE_S = 2.5
HURRY_S = 0.1
UNDECIDED = (0, 500, 503)
"""0 stands for no answer."""
WORKLOADS = ("training", "finetune", "dense-solver", "analytics")


class Wire:
    def __init__(self, cluster, session, rng):
        self._cluster, self._session, self._rng = cluster, session, rng
        self._tokens = {
            role: cluster.profile(role).secret() for role in ("read", "grid", "operator")
        }
        self._tokens["stranger"] = "not-a-token"
        self._tls = cluster.profile().tls()
        self.now_s = cluster.now_s
        self.calls = []

    async def call(self, what, role, path, body=None, name=None, controller=None):
        """One try at one controller: a POST if there is a body."""
        known = self._cluster.site.controllers
        node = next((it for it in known if it.name == controller), None) or self._rng.choice(known)
        line = {"what": what, "role": role, "id": name, "body": body, "controller": node.name}
        line |= {"sent_s": self.now_s(), "t_s": 1e9, "status": 0, "reply": None}
        self.calls.append(line)
        try:
            async with self._session.request(
                "GET" if body is None else "POST",
                f"https://{node.api}{path.format(quote(name or '', safe=''))}",
                data=json.dumps(body) if body else None,
                headers={"Authorization": f"Bearer {self._tokens[role]}"},
                ssl=self._tls,
                server_hostname=self._cluster.profile().server_name,
                timeout=aiohttp.ClientTimeout(PATIENCE_S),
            ) as response:
                line |= {"reply": await response.json(), "status": response.status}
        except (aiohttp.ClientError, TimeoutError):
            pass
        line["t_s"] = self.now_s()
        if what == "status" and line["status"] == 200:
            del line["reply"]["events"][5:]
        return line

    async def insist(self, *arguments):
        while (line := await self.call(*arguments))["status"] in UNDECIDED:
            await asyncio.sleep(0.02)
        return line


async def hurry(ask):
    """As a grid's client does, it asks again whenever a try is slow, and takes the first answer."""
    tries = set()
    while True:
        tries.add(asyncio.create_task(ask()))
        done, tries = await asyncio.wait(tries, timeout=HURRY_S, return_when="FIRST_COMPLETED")
        for line in (task.result() for task in done):
            if line["status"] not in (*UNDECIDED, 429):
                for task in tries:
                    task.cancel()
                return line
        await asyncio.sleep(0.02)


def _start(ahead_s):
    return (datetime.now(UTC) + timedelta(seconds=ahead_s)).isoformat()


async def grid(wire, rng):
    """Real events, which overlap. A refusal's whole offer is taken."""
    async with asyncio.TaskGroup() as group:
        for number in count():
            await asyncio.sleep(rng.uniform(8, 25))
            body = {
                "id": f"grid-{number}",
                "deadline_s": rng.choice((1, 2, 4, 10, 20)),
                "hold_s": rng.uniform(3, 12),
                "drop_mw": rng.choice((0.005, 0.02, 0.06, 0.3, 0.3)),
                "hall": rng.choice((None, None, "0", "1")),
            }
            group.create_task(_event(wire, body, rng.choice((0, 0, 5)), rng.uniform(0, 60)))


async def _event(wire, body, notice_s, cancel_after_s):
    async def submit(body):
        body = body | {"start": _start(notice_s)}
        return (await wire.insist("submit", "grid", "/v1/events", body, body["id"]))["reply"]

    view = await submit(body)
    if view.get("feasible_mw"):
        view = await submit(body | {"id": f"{body['id']}-offer", "drop_mw": view["feasible_mw"]})
    if view.get("result") == "accepted":
        await asyncio.sleep(cancel_after_s)
        await wire.insist("cancel", "grid", "/v1/events/{}/cancel", {}, view["id"])


async def racer(wire, rng, tomorrow):
    """Fights the other racers over a few ids at a time, for events that shed nothing."""
    while True:
        await asyncio.sleep(rng.uniform(0, 0.25))
        newest = int(wire.now_s() / 2)
        name = f"race/{rng.choice((newest, newest, newest - 1, rng.randint(0, newest)))} é%"
        body = {"id": name, "deadline_s": 10, "hold_s": rng.choice((5, 6)), "start": tomorrow}
        body["limit_mw"] = rng.choice((10, 10, 1e-4))
        role = rng.choice(("grid", "grid", "operator", "operator", "read", "stranger"))
        what, path, body = rng.choice(
            [("submit", "/v1/events", body)] * 2
            + [("show", "/v1/events/{}", None)] * 2
            + [("cancel", "/v1/events/{}/cancel", {})]
        )
        await wire.call(what, role, path, body, name)


async def repeater(wire, rng):
    """Sends old requests again, and reads what they made."""
    while True:
        await asyncio.sleep(0.3)
        if sent := [it for it in wire.calls if it["what"] == "submit" and it["status"] == 200]:
            old = rng.choice(sent)
            await wire.call("submit", "operator", "/v1/events", old["body"], old["id"])
            await wire.call("show", "read", "/v1/events/{}", None, old["id"])


async def reader(wire, controller):
    while True:
        await asyncio.sleep(0.25)
        await wire.call("status", "read", "/v1/status", controller=controller)


def _frozen(rng):
    return {"pause": "freeze"}


async def operator(wire, rng, running, terms=_frozen):
    while True:
        await asyncio.sleep(rng.uniform(0, 0.6))
        role = rng.choice(("operator",) * 6 + ("read", "grid"))
        new = f"new-{int(wire.now_s() / 6) - rng.choice((0, 0, 1, 3))}"
        name = rng.choice((new, rng.choice(running[:8]), rng.choice(running)))
        spec = {"workload": rng.choice(WORKLOADS), "servers": rng.choice((1, 2))}
        spec |= {"checkpoint": "api", "checkpoint_every_s": 10} | terms(rng)
        choices = [
            ("job submit", "/v1/jobs", {"id": new, "spec": spec}, new),
            ("job cancel", "/v1/jobs/{}/cancel", {}, rng.choice((new, name))),
            ("job move", "/v1/jobs/{}/move", {}, name),
            ("job checkpoint", "/v1/jobs/{}/checkpoint", {}, name),
            ("job show", "/v1/jobs/{}", None, name),
        ]
        what, *rest = rng.choices(choices, (3, 0.6, 2, 3, 10))[0]
        await wire.call(what, role, *rest)


async def mover(wire, rng, names):
    while True:
        await asyncio.sleep(rng.uniform(0, 0.4))
        name = rng.choice(names)
        await wire.call("job show", "read", "/v1/jobs/{}", None, name)
        if rng.random() < 0.1:
            verb = rng.choice(("move", "checkpoint"))
            await wire.call(f"job {verb}", "operator", "/v1/jobs/{}/" + verb, {}, name)
