"""openleadr's own server, the `wattlease openadr` command and a real local cluster."""

import asyncio
import subprocess
import sys
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tests.adapters.openadr.grid import Grid, event, now, seconds, signal, until
from wattlease.config import sitefile
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

pytestmark = [
    pytest.mark.full,
    pytest.mark.filterwarnings("ignore::aiohttp.web.NotAppKeyWarning", "ignore:DSA"),
]
MAIN = [sys.executable, "-c", "from wattlease.cli.main import main; main()"]
DROP_KW = 40
SLACK = 1.03


@pytest.fixture
def box(tmp_path):
    with Sandbox(small_scenario(), tmp_path / "logs") as box:
        yield box


@contextmanager
def adapter(box, grid, folder):
    site = replace(box.cluster.site, sections={"openadr": grid.settings})
    (folder / "site.toml").write_text(sitefile.dumps(site))
    profile = box.cluster.folders.credentials.profile_file("grid")
    with subprocess.Popen([*MAIN, "openadr", folder / "site.toml", "--config", profile]) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("kill_leader", [False, True])
def test_an_event_is_taken_kept_reported_changed_and_cancelled(box, tmp_path, kill_leader):
    grid = Grid(tmp_path)

    async def fail_over():
        if kill_leader:
            leader = box.client.status().leader
            box.begin_fault("kill", leader)
            return leader
        return None

    async def reach(part):
        """The grid's reports and the plant's own meter both show the target."""
        owed_since = part.targets[-1].since + seconds(1)
        assert await grid.next_reading("power", owed_since) <= part.target_mw * 1e6 * SLACK
        assert sum(box.draws_w().values()) <= part.target_mw * 1e6 * SLACK

    async def story():
        async with grid:
            with adapter(box, grid, tmp_path):
                # Until then the baseline still counts the seconds in which the site ramped up.
                free_w = await grid.next_reading("power", now() + seconds(10))
                assert await grid.next_reading("offer_10s") > DROP_KW * 1e3
                assert (
                    await grid.send(event("huge", signal([free_w / 1e3 * 0.95], now()))) == "optOut"
                )
                assert box.client.event("openadr/huge/0/1of1").result == "refused"

                dead = await fail_over()
                began = now()
                assert await grid.send(event("e", signal([DROP_KW] * 2, began))) == "optIn"
                first = box.client.event("openadr/e/0/1of2")
                assert first.target_mw * 1e6 == pytest.approx(free_w - DROP_KW * 1e3, rel=0.03)
                await reach(first)
                if dead:
                    box.end_fault("kill", dead)

            again = grid.next_answer("e")
            with adapter(box, grid, tmp_path):
                assert await again == "optIn"
                assert (
                    await grid.change(event("e", signal([free_w / 1e3 * 0.95], began)), 1)
                    == "optOut"
                )
                assert box.client.event(first.id).state == "holding"

                limit_kw = first.target_mw * 1e3 - 20
                deeper = event("e", signal([limit_kw], began, kind="setpoint"))
                assert await grid.change(deeper, 2) == "optIn"
                second = box.client.event(first.id)
                assert (second.revision, second.target_mw) == (1, pytest.approx(limit_kw / 1e3))
                await until(lambda: box.client.event("openadr/e/0/2of2").state == "cancelled")
                await reach(second)
                held = [w for at, w in grid.readings["power"] if at > first.due + seconds(1)]
                assert max(held) <= first.target_mw * 1e6 * SLACK

                await fail_over()
                assert await grid.cancel("e") == "optIn"
                assert box.client.event(second.id).state == "cancelled"
                boot_s = max(kind.boot_s for kind in box.cluster.site.server_types)
                await until(lambda: grid.readings["power"][-1][1] > free_w * 0.97, boot_s)

    asyncio.run(story())
