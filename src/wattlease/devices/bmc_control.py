"""A server capped and metered as a whole by its BMC."""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Any, TypeVar

from wattlease.devices.control import PROBE_SHARE, READ_BACK_WAITS_S, Limits, TimeSource, restoring
from wattlease.devices.redfish import Bmc, BmcRefusedError, Keys
from wattlease.devices.redfish_limit import RedfishLimit, bounds_w, nearest_w
from wattlease.devices.redfish_power import PowerResources, find_power
from wattlease.model.ports import DeviceError

SAMPLE_S = 1.0
ROUNDING_FACTOR = 1.02
OVERSHOOT_FACTOR = 1.1
CORRECTION_S = 10.0
"""Ample for a BMC to bring the draw under its limit. Cray EX states 6 s."""

Place = TypeVar("Place")
Answer = TypeVar("Answer")


class BmcControl:
    sample_s = SAMPLE_S
    hung_calls = 0
    """A BMC is one part, and each request to it has a timeout."""

    def __init__(self, bmc: Bmc, clock: TimeSource) -> None:
        self._bmc = bmc
        self._clock = clock
        self._found: PowerResources | None = None

    def draw_w(self) -> float:
        return self._first_served(self._resources().readings, self._reading_w)

    def range_w(self) -> tuple[float, float] | None:
        lowest_w, highest_w = bounds_w(
            self._first_served(self._resources().limits, RedfishLimit.read)
        )
        return (lowest_w, highest_w) if lowest_w > 0 and highest_w < inf else None

    def set_cap(self, cap_w: float) -> None:
        self._first_served(self._resources().limits, partial(self._set, cap_w))

    def probe(self, min_cap_w: float) -> None:
        self._require_held()
        left_w: list[float] = []
        with restoring(self, ours=lambda: left_w in ([], [self.cap_w()])) as found:
            tried_w = self._first_served(
                self._resources().limits, partial(self._probe, min_cap_w, found)
            )
            left_w.append(max(self.cap_w(), tried_w / ROUNDING_FACTOR))

    def limits(self) -> Limits:
        return {limit.path: limit.settings(limit.read()) for limit in self._resources().limits}

    def restore(self, limits: Limits) -> None:
        """Several places may show one limit, and only one take it back. So all are tried."""
        refusals = []
        for limit in list(self._resources().limits):
            try:
                if limit.path in limits:
                    limit.restore(limits[limit.path])
            except BmcRefusedError as error:
                refusals.append((limit, error))
        for limit, refusal in refusals:
            if limit.settings(limit.read()) != limits[limit.path]:
                raise refusal

    def cap_w(self) -> float:
        return min(limit.in_force_w(limit.read()) for limit in self._resources().limits)

    def _resources(self) -> PowerResources:
        if self._found is None:
            self._found = find_power(self._bmc)
        return self._found

    def _first_served(self, places: list[Place], use: Callable[[Place], Answer]) -> Answer:
        """The place that serves goes first next time. If none does, they are looked for afresh."""
        refusals = []
        for index, place in enumerate(places):
            try:
                answer = use(place)
            except BmcRefusedError as error:
                refusals.append(str(error))
            else:
                places.insert(0, places.pop(index))
                return answer
        self._found = None
        raise DeviceError("; ".join(refusals))

    def _reading_w(self, place: tuple[str, Keys]) -> float:
        path, keys = place
        draw_w = self._bmc.get(path).number(*keys)
        if draw_w is None:
            raise BmcRefusedError(f"{self._bmc.url}{path} has no power reading")
        if draw_w <= 0:
            raise BmcRefusedError(
                f"{self._bmc.url}{path} reads far outside a running server's range"
            )
        return draw_w

    def _set(self, cap_w: float, limit: RedfishLimit) -> None:
        found = limit.read_to_write()
        limit_w = nearest_w(found, cap_w)
        # The cap is sent again every half minute, and a BMC may write each change to flash.
        if not limit.holds(found, limit_w):
            limit.write(found, limit_w)
            self._require_kept(limit, limit_w)
        if limit_w > cap_w:
            raise DeviceError(
                f"asked for {cap_w:.0f} W, but the BMC's lowest limit is {limit_w} W: "
                "run `wattlease calibrate` and correct min_cap_w"
            )

    def _probe(self, min_cap_w: float, before: dict[str, Any], limit: RedfishLimit) -> int:
        """Only where no range is stated does it take the lowest cap to know that it is allowed."""
        found = limit.read_to_write()
        (lowest_w, highest_w), now_w = bounds_w(found), limit.in_force_w(found)
        gentle_w = PROBE_SHARE * min(now_w, highest_w) if lowest_w and highest_w < inf else 0.0
        limit_w = nearest_w(found, min(now_w, max(min_cap_w, gentle_w)))
        limit.write(found, limit_w)
        try:
            self._require_kept(limit, limit_w)
        except BmcRefusedError:
            # If a second write is kept, the first was not refused: another had set this since.
            others = self.limits()
            limit.write(limit.read_to_write(), limit_w)
            self._require_kept(limit, limit_w)
            before.update(others)
        return limit_w

    def _require_kept(self, limit: RedfishLimit, limit_w: int) -> None:
        """Redfish lets a service answer 200 to a change of which it made only a part."""
        for wait_s in READ_BACK_WAITS_S:
            self._clock.sleep(wait_s)
            if limit.in_force_w(limit.read()) <= ROUNDING_FACTOR * limit_w:
                return
        raise BmcRefusedError(f"{self._bmc.url}{limit.path} did not keep a limit of {limit_w} W")

    def _require_held(self) -> None:
        """Some BMCs store a limit while a switch of their own leaves it without effect."""
        limit = self._resources().limits[0]
        for wait_s in (0.0, CORRECTION_S):
            self._clock.sleep(wait_s)
            limit_w, draw_w = limit.in_force_w(limit.read()), self.draw_w()
            if draw_w <= OVERSHOOT_FACTOR * limit_w:
                return
        raise DeviceError(
            f"it draws {draw_w:.0f} W under a limit of {limit_w:.0f} W: is capping switched off "
            "in the BMC or the BIOS?"
        )
