"""openleadr's own server, the `wattlease openadr` command and a real local fleet."""

import asyncio
import subprocess
from contextlib import contextmanager

import pytest
import tomli_w

from tests.adapters.openadr.grid import Grid, event, now, seconds, signal
from tests.adapters.openadr.test_cluster import MAIN, SLACK
from wattlease.client.asynchronous import AsyncClient
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.fleet import open_fleet
from wattlease_lab.backends.local.sandbox import small_fleet

pytestmark = [
    pytest.mark.full,
    pytest.mark.cores(4),
    pytest.mark.filterwarnings("ignore::aiohttp.web.NotAppKeyWarning", "ignore:DSA"),
]
DROP_KW = 100


@contextmanager
def adapter(fleet, grid, folder):
    controllers = [
        {"name": it.name, "address": it.address, "api": it.api} for it in fleet.site.controllers
    ]
    tables = {"fleet": fleet.site.name, "controllers": controllers, "openadr": grid.settings}
    (file := folder / "fleet.toml").write_text(tomli_w.dumps(tables))
    profile = fleet.folders.credentials.profile_file("grid")
    with subprocess.Popen([*MAIN, "openadr", file, "--config", profile]) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_fleets_event_is_taken_kept_reported_changed_and_cancelled(tmp_path):
    grid = Grid(tmp_path)

    async def reach(fleet, part):
        """The grid's reports and the sum of the plants' own meters both show the target."""
        most_w, owed_since = part.target_mw * 1e6 * SLACK, part.targets[-1].since + seconds(1)
        assert await grid.next_reading("power", owed_since) <= most_w
        assert sum([sum(await site.draws_w()) for site in fleet.sites]) <= most_w

    async def story(fleet, client):
        free_w = await grid.next_reading("power", now() + seconds(10))
        assert await grid.next_reading("offer_10s") > DROP_KW * 1e3
        assert await grid.send(event("huge", signal([free_w / 1e3 * 0.95], now()))) == "optOut"

        began = now()
        assert await grid.send(event("e", signal([DROP_KW], began))) == "optIn"
        first = await client.event("openadr/e/0/1of1")
        assert first.target_mw * 1e6 == pytest.approx(free_w - DROP_KW * 1e3, rel=0.03)
        await reach(fleet, first)

        limit_kw = first.target_mw * 1e3 - 50
        deeper = event("e", signal([limit_kw], began, kind="setpoint"))
        assert await grid.change(deeper, 1) == "optIn"
        second = await client.event(first.id)
        assert (second.revision, second.target_mw) == (1, pytest.approx(limit_kw / 1e3))
        await reach(fleet, second)

        assert await grid.cancel("e") == "optIn"
        assert (await client.event(first.id)).state == "cancelled"

    async def main():
        opening = open_fleet(small_fleet(), tmp_path / "out", Options(agents_per_process=48))
        async with opening as fleet, grid, AsyncClient(fleet.profile()) as client:
            for site in fleet.sites:
                await site.begin()
            with adapter(fleet, grid, tmp_path):
                await story(fleet, client)

    asyncio.run(main())
