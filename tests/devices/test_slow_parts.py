"""One part that is slow or silent holds up no other, and a probe undoes no cap."""

import asyncio
import time
from contextlib import closing, suppress

import pytest

from tests.devices.sites import control_of
from wattlease.daemons.switching import MAX_AT_ONCE, SwitchPool
from wattlease.devices.chips import SAMPLE_S, Bank, MissingChip
from wattlease.model.ports import DeviceError
from wattlease.system.logs import Log


def test_a_slow_driver_is_not_started_again_after_every_failed_reading():
    starts = []

    def find():
        starts.append(time.monotonic())
        time.sleep(2 * SAMPLE_S)
        return [MissingChip("GPU 0", "it is lost")], []

    bank = Bank(find)
    for _ in range(5):
        with suppress(DeviceError):
            bank.draw_w()
    assert len(starts) == 1


def test_a_power_on_waits_for_no_silent_switch():
    class Switches:
        async def is_on(self, server):
            await asyncio.Event().wait()

        async def turn_on(self, server):
            turned_on.append(server)

    async def story():
        with closing(SwitchPool(Switches(), print, Log("c0"))) as pool:
            for number in range(5 * MAX_AT_ONCE):
                pool.read(f"silent{number}")
            pool.turn_on("well")
            for _ in range(10):
                await asyncio.sleep(0)

    turned_on = []
    asyncio.run(story())
    assert turned_on == ["well"]


@pytest.mark.parametrize("cap_w", [500, 980])
def test_a_probe_leaves_a_cap_that_was_set_meanwhile(bmc, tmp_path, cap_w):
    bmc.limit["LimitInWatts"], patch = 1000, bmc._patch

    def and_then_an_event(*given):
        answer, bmc._patch = patch(*given), patch
        bmc.limit["LimitInWatts"] = cap_w
        return answer

    bmc._patch = and_then_an_event
    control_of(bmc, tmp_path).probe(900)
    assert bmc.limit["LimitInWatts"] == cap_w
