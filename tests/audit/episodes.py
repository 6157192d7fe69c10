"""One deep event after another, each with faults aimed at its start, its end or new jobs."""

import asyncio
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import count

from tests.audit import changers, clients
from tests.audit.faults import AILMENTS, DAEMON_FAULTS

LATE_WORKLOADS = tuple(f"late-{number}" for number in range(20))
"""None has a job at first, so the leader has seen nothing of what their first jobs draw."""
START_WAIT_S = 14
TOO_MUCH_MW = 100
VERDICT_S = 8
SPOILED_NOTICE_S = 16
"""Long enough that shedding has not begun when the fault comes."""


class Episodes:
    PAST_BUDGET_SHARE = 0.3
    SPOILED_EVERY = 3
    AILING = 2

    def __init__(self, cluster, wire, faults, rng):
        self._cluster, self._wire, self._faults, self._rng = cluster, wire, faults, rng
        self._events = []

    async def beside(self, users, end_s):
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(user) for user in users]
            await self._until(end_s)
            for task in tasks:
                task.cancel()
        await self._read_the_outcome()

    async def _until(self, end_s):
        for number in count():
            if self._wire.now_s() > end_s and self._events:  # Else nothing was checked.
                return
            fresh = await self._start_late_jobs(number) if number % 2 == 0 else []
            await self._episode(number, fresh)
            await self._faults.repaired()
            if number % self.SPOILED_EVERY == 1:
                await self._spoil(f"grid-{number}-spoiled")
                await self._faults.repaired()
            for name in fresh:
                await self._job("cancel", name)

    async def _read_the_outcome(self):
        await asyncio.sleep(VERDICT_S)
        for name in self._events:
            await self._wire.decide("outcome", name, f"GET /v1/events/{name}")
        await self._wire.decide("jobs", None, "GET /v1/jobs?limit=1000")

    async def _job(self, verb, name):
        await self._wire.call(f"job {verb}", "operator", "/v1/jobs/{}/" + verb, {}, name)

    async def _start_late_jobs(self, number):
        """Starts jobs of a new workload, and returns as soon as one runs."""
        wire, workload = self._wire, LATE_WORKLOADS[number // 2 % len(LATE_WORKLOADS)]
        names = [f"late-{number}-{n}" for n in range(4)]
        for name in names:
            spec = {"workload": workload, "servers": self._rng.choice((1, 2)), "checkpoint": "api"}
            await wire.insist(
                "job submit", "operator", "/v1/jobs", {"id": name, "spec": spec}, name
            )
        until_s = wire.now_s() + START_WAIT_S
        while wire.now_s() < until_s:
            name = self._rng.choice(names)
            call = await wire.insist("job show", "read", "/v1/jobs/{}", None, name)
            if call["reply"]["state"] == "running":
                break
            await asyncio.sleep(0.1)
        return names

    async def _victims(self, fresh):
        """The budget's 5%: one member of each gang, the hottest, or any. New jobs come first."""
        rng, servers = self._rng, self._faults.servers
        jobs = (await self._wire.decide("jobs", None, "GET /v1/jobs?limit=1000"))["reply"]["items"]
        placed = [job for job in jobs if job["state"] == "running"]
        members = [rng.choice(job["servers"]) for job in placed if len(job["servers"]) > 1]
        draws_w = dict(zip(servers, await self._cluster.draws_w(), strict=True))
        anyone = rng.sample(servers, len(servers))
        order = rng.choice((members + anyone, sorted(anyone, key=draws_w.get)[::-1], anyone))
        newest = [job["servers"][0] for job in placed if job["id"] in fresh[:2]]
        return list(dict.fromkeys(newest + order))[: len(servers) // 20]

    async def _episode(self, number, fresh):
        rng, faults = self._rng, self._faults
        body = {"deadline_s": rng.choice((1, 1, 2, 4, 10)), "hold_s": rng.uniform(8, 22)}
        body |= {"hall": rng.choice((None, None, None, "1")), "drop_mw": TOO_MUCH_MW}
        notice_s = rng.choice((0, 0, 0, 6))
        end_s = notice_s + body["deadline_s"] + body["hold_s"]
        victims, leader = await self._victims(fresh), (await faults.status())["leader"]

        def moment_s():
            return rng.choice((0, rng.uniform(0, 0.6), end_s - rng.uniform(0, 3), end_s + 1))

        strikes = [
            (rng.choice(DAEMON_FAULTS), [leader]),
            (rng.choice(DAEMON_FAULTS[:3]), [rng.choice(faults.relays)]),
            (rng.choice(DAEMON_FAULTS), [rng.choice(faults.stores)]),
            (rng.choice((*DAEMON_FAULTS, "cut", "crash")), victims),
            (rng.choice(AILMENTS), rng.sample(faults.servers, self.AILING)),
        ]
        work = [faults.strike(*strike, moment_s(), rng.uniform(0.2, 12)) for strike in strikes]
        if rng.random() < self.PAST_BUDGET_SHARE:
            work.append(self._past_budget(end_s))
        work += [self._job(rng.choice(("move", "checkpoint")), name) for name in fresh[2:]]
        name = f"amended-{number}" if rng.random() < 0.3 else f"grid-{number}"
        await asyncio.gather(self._event(name, body, notice_s), *work)

    async def _spoil(self, name):
        """Too much falls silent between a booking and its deadline, so some are truly missed."""
        rng, faults = self._rng, self._faults
        body = {"deadline_s": 1, "hold_s": rng.uniform(4, 12), "drop_mw": TOO_MUCH_MW}
        some = rng.sample(faults.servers, int(len(faults.servers) * rng.choice((0.15, 0.25, 0.5))))
        names = rng.choice((some, some, some, faults.relays, faults.controllers))
        strike = faults.strike(rng.choice(DAEMON_FAULTS[:3]), names, 1, rng.uniform(15, 30), True)
        await asyncio.gather(self._event(name, body, SPOILED_NOTICE_S), strike)

    async def _past_budget(self, end_s):
        await asyncio.sleep(self._rng.choice((0.1, end_s / 2)))
        await self._faults.past_budget()

    async def _event(self, name, body, notice_s):
        view = await self._submit(name, body, notice_s)
        if not view.get("feasible_mw"):
            return
        name, share = f"{name}-offer", self._rng.choice((1, 1, 1, 0.7))
        view = await self._submit(name, body | {"drop_mw": view["feasible_mw"] * share}, notice_s)
        if view.get("result") != "accepted":
            return
        self._events.append(name)
        if name.startswith("amended"):
            await changers.amend(self._wire, self._rng, name)
        else:
            await asyncio.sleep(notice_s + body["deadline_s"] + body["hold_s"])

    async def _submit(self, name, body, notice_s):
        start = datetime.now(UTC) + timedelta(seconds=notice_s)
        body = body | {"id": name, "start": start.isoformat()}
        if name.startswith("amended"):
            ask = partial(self._wire.send, "book", name, "POST /v1/events", body)
        else:
            ask = partial(self._wire.call, "submit", "grid", "/v1/events", body, name)
        return (await clients.hurry(ask))["reply"]
