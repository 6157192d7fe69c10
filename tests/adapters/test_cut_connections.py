"""The grid's adapters and the controllers' API outlive connections that end at any byte."""

import asyncio
import subprocess
from contextlib import ExitStack, suppress

import pytest
from msgspec.structs import replace
from py1815.control import CommandStatus

from tests.adapters.cutting_proxy import CuttingProxy
from tests.adapters.dnp3.station import table
from tests.adapters.dnp3.test_outstation import Wire
from tests.adapters.dsx.bus import Sender, target
from tests.adapters.limit_fakes import until
from tests.adapters.openadr.grid import Grid, event, now, signal
from tests.adapters.test_grid_protocols import MAIN
from tests.ports import free_port
from wattlease.config import sitefile
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

pytestmark = [
    pytest.mark.full,
    pytest.mark.filterwarnings("ignore::aiohttp.web.NotAppKeyWarning", "ignore:DSA"),
]
ORDERS, EVERY_S = 120, 0.5


def test_none_exits_and_each_takes_orders_afterwards(tmp_path):
    (tmp_path / "vtn").mkdir()
    sender, grid, port, proxies = Sender(tmp_path), Grid(tmp_path / "vtn"), free_port(), []
    site_file, profile_file = tmp_path / "site.toml", tmp_path / "grid.toml"

    def through_proxy(address):
        proxies.append(stack.enter_context(CuttingProxy(address, seed=len(proxies))))
        return proxies[-1].address

    def start(*words):
        process = subprocess.Popen([*MAIN, *words, site_file, "--config", profile_file])
        stack.callback(stack.enter_context(process).kill)
        return process

    def set_point(limit_mw):
        with suppress(OSError):
            return Wire(int(outstation.split(":")[1])).set(limit_mw * 1e3)

    async def story():
        async with grid:
            for limit_mw in range(1, ORDERS + 1):
                await asyncio.to_thread(publish, sender.command(target(limit_mw)), retain=True)
                await asyncio.gather(asyncio.to_thread(set_point, limit_mw), asyncio.sleep(EVERY_S))
            for proxy in proxies:
                proxy.cutting = False
            assert [process.poll() for process in processes] == [None] * 3
            assert await grid.send(event("e", signal([1], now()), ramp_s=120)) == "optIn"

    with (
        Sandbox(small_scenario(), tmp_path / "logs") as box,
        sender.broker(),
        sender.connected() as publish,
        ExitStack() as stack,
    ):
        vtn_url = grid.settings["vtn_url"].replace(grid.address, through_proxy(grid.address))
        sections = {
            "openadr": grid.settings | {"vtn_url": vtn_url},
            "dsx": sender.settings | {"broker": through_proxy(sender.settings["broker"])},
            "dnp3": table(port, standing_limits=["scada"], masters=["127.0.0.1"]),
        }
        outstation, profile = through_proxy(f"127.0.0.1:{port}"), box.cluster.profile("grid")
        site_file.write_text(sitefile.dumps(replace(box.cluster.site, sections=sections)))
        controllers = tuple(map(through_proxy, profile.controllers))
        replace(profile, controllers=controllers).write(profile_file)
        for id in ("site", "scada"):
            terms = StandingLimitRequest(id, 1, deadline_s=10)
            assert box.client.book_standing_limit(terms).result == "accepted"
        processes = [start("openadr"), start("dnp3"), start("dsx", "--state", tmp_path / "state")]

        asyncio.run(story())
        assert sum(proxy.cuts for proxy in proxies) > 20
        until(lambda: sender.active_mw() == ORDERS)
        until(lambda: box.client.standing_limit("site").latest.limit_mw == ORDERS)
        until(lambda: set_point(ORDERS) is CommandStatus.SUCCESS)
        box.cluster.check()
