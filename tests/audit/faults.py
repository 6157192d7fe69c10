"""Seeded faults: mostly inside the budget, with spells far past it."""

import asyncio
from contextlib import asynccontextmanager

DISK_FAULTS = ("wipe", "rollback")
DAEMON_FAULTS = ("kill", "pause", "cut", *DISK_FAULTS)
AILMENTS = ("failed_save", "full_disk", "bad_server")
"""These spoil what a server does with jobs, and leave its lease alone."""


class Faults:
    def __init__(self, cluster, wire, rng):
        self._cluster, self._wire, self._rng = cluster, wire, rng
        site = cluster.site
        self.controllers, self.relays, self.stores, self.servers = (
            [node.name for node in nodes]
            for nodes in (site.controllers, site.relays, site.stores, site.servers)
        )
        self.spells = []

    @asynccontextmanager
    async def fault(self, kind, names, wild):
        spell = {"kind": kind, "names": names, "wild": wild, "asked_s": self._cluster.now_s()}
        await self._cluster.begin_fault(kind, names)
        spell["begin_s"] = self._cluster.now_s()
        yield
        spell["end_s"] = self._cluster.now_s()
        await self._cluster.end_fault(kind, names)
        self.spells.append(spell)

    async def strike(self, kind, names, after_s, for_s, wild=False):
        await asyncio.sleep(after_s)
        async with self.fault(kind, names, wild):
            await asyncio.sleep(for_s)

    async def status(self):
        return (await self._wire.insist("status", "read", "/v1/status"))["reply"]

    async def repaired(self):
        """The promises assume one bad disk at a time, so wait until each is good again."""
        await asyncio.sleep(3)
        for name in self.controllers:
            while (await self._wire.call("ready", "read", "/readiness", controller=name))[
                "status"
            ] != 200:
                await asyncio.sleep(0.2)
        while (status := await self.status())["single_copies"] or not all(
            store["up"] for store in status["stores"]
        ):
            await asyncio.sleep(0.5)

    async def within_budget(self):
        rng, leader = self._rng, (await self.status())["leader"]
        share = rng.sample(self.servers, len(self.servers) // 20)
        anyone = rng.choice(self.controllers)
        strikes = [
            (
                rng.choice(DAEMON_FAULTS),
                [rng.choice((leader, leader, anyone))],
                rng.uniform(0.2, 6),
            ),
            (rng.choice(DAEMON_FAULTS[:3]), [rng.choice(self.relays)], rng.uniform(0.2, 8)),
            (rng.choice(DAEMON_FAULTS), [rng.choice(self.stores)], rng.uniform(0.2, 8)),
            (rng.choice((*DAEMON_FAULTS[:4], "crash")), share, rng.uniform(0.2, 16)),
        ]
        await asyncio.gather(
            *(self.strike(kind, names, rng.uniform(0, 4), for_s) for kind, names, for_s in strikes)
        )

    async def past_budget(self):
        rng, leader = self._rng, (await self.status())["leader"]
        others = [name for name in self.controllers if name != leader]
        names = rng.choice(
            (
                self.controllers,
                [leader, *rng.sample(others, len(others) // 2)],
                others,
                self.relays,
                rng.sample(self.servers, len(self.servers) // 2),
            )
        )
        await self.strike(rng.choice(DAEMON_FAULTS[:3]), names, 0, rng.choice((2, 5, 16)), True)

    async def until(self, end_s):
        while self._cluster.now_s() < end_s:
            await (self.past_budget if self._rng.random() < 0.3 else self.within_budget)()
            await self.repaired()
