"""Changes the inventory of real daemons during a held event, with the real command."""

import asyncio
import sys
from collections.abc import Callable
from pathlib import Path

from msgspec import Struct

from wattlease.client.asynchronous import AsyncClient
from wattlease.config import sitefile
from wattlease.model.api import DeclareDead, EventRequest
from wattlease.model.site import Site
from wattlease.model.views import Status
from wattlease_lab import record
from wattlease_lab.backends.local.cluster import LocalCluster, Options, open_cluster
from wattlease_lab.driver.pipe import ClusterError
from wattlease_lab.scenario import growth
from wattlease_lab.scenario.growth import NEW_RELAY, Growth

EVENT = "held"
DEADLINE_S = 10.0
BASELINE_S = 11.0
PATIENCE_S = 180.0
LOOK_S = 0.25


class Grown(Struct):
    printed: str
    apply_s: float
    """The whole command, with Python's start."""
    lapses: int
    servers_before: int
    servers_after: int
    """None of them is silent, though the event may have switched empty ones off."""
    held_after_s: float
    """What was left of the window once every added server had its lease."""
    verdict: str
    target_w: float
    most_w: float
    mean_w: float
    """With `most_w`: by the plant's own meter, which has every server, over the whole window."""


async def grow(genesis: Growth, drop_mw: float, hold_s: float, out: Path) -> Grown:
    async with (
        open_cluster(genesis, out / "logs", Options()) as cluster,
        AsyncClient(cluster.profile()) as client,
    ):
        run = _Growing(genesis, cluster, client, out)
        await run.shrink()
        return await run.grow(EventRequest(EVENT, DEADLINE_S, hold_s, drop_mw))


class _Growing:
    def __init__(
        self, genesis: Growth, cluster: LocalCluster, client: AsyncClient, out: Path
    ) -> None:
        self._genesis, self._cluster, self._client, self._out = genesis, cluster, client, out

    async def shrink(self) -> None:
        """The cluster starts whole, so what is to be added is first taken out and switched off."""
        cluster = self._cluster
        await self._until(lambda status: status.steady)
        await self._apply(growth.before(cluster.site), revision=0)
        await cluster.begin_fault("crash", self._genesis.added)
        await cluster.begin_fault("kill", [NEW_RELAY])
        await self._until(lambda status: status.steady and not status.servers.silent)
        await asyncio.sleep(BASELINE_S)
        await cluster.begin(self._out / record.METER_FILE, self._out / record.HISTORY_FILE)

    async def grow(self, request: EventRequest) -> Grown:
        cluster, client, genesis = self._cluster, self._client, self._genesis
        first, due_s = await client.status(), cluster.now_s() + DEADLINE_S
        event = await client.submit_event(request)
        if event.target_mw is None:
            raise ClusterError(f"the event was refused: {event.reason}")
        await asyncio.sleep(DEADLINE_S)
        await cluster.begin_fault("crash", genesis.removed)
        await self._until(lambda status: _leased(status) <= _leased(first) - len(genesis.removed))
        await asyncio.gather(*(client.call(DeclareDead(name)) for name in genesis.removed))
        await cluster.end_fault("kill", [NEW_RELAY])
        began_s = cluster.now_s()
        printed = await self._apply(growth.after(cluster.site), revision=1)
        apply_s = cluster.now_s() - began_s
        await cluster.end_fault("crash", genesis.added)
        await self._until(lambda status: not status.servers.silent)
        held_after_s = due_s + request.hold_s - cluster.now_s()
        while (event := await client.event(EVENT)).verdict == "pending":
            await asyncio.sleep(LOOK_S)
        last = await client.status()
        await cluster.end_record()
        meter = record.read_record(self._out).meter
        power_w = meter.between(due_s, due_s + request.hold_s).column("site_w")
        return Grown(
            printed,
            apply_s,
            last.lapses - first.lapses,
            _leased(first) + first.servers.off,
            _leased(last) + last.servers.off,
            held_after_s,
            event.verdict,
            (event.target_mw or 0.0) * 1e6,
            float(power_w.max()),
            float(power_w.mean()),
        )

    async def _until(self, reached: Callable[[Status], bool]) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while not reached(await self._client.status()):
                self._cluster.check()
                await asyncio.sleep(LOOK_S)

    async def _apply(self, site: Site, revision: int) -> str:
        (path := self._out / "site.toml").write_text(sitefile.dumps(site), encoding="utf-8")
        profile = self._cluster.folders.credentials.profile_file("operator")
        command = await asyncio.create_subprocess_exec(
            Path(sys.executable).with_name("wattlease"),
            *("site", "apply", path, f"--revision={revision}", f"--config={profile}"),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        printed = (await command.communicate())[0].decode()
        if command.returncode:
            raise ClusterError(f"site apply failed: {printed}")
        return printed


def _leased(status: Status) -> int:
    counts = status.servers
    return counts.leased + counts.capped + counts.paused + counts.stuck
