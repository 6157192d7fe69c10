"""The `Throttle` of a real server. It goes by what is in memory alone, so no disk holds it up."""

import time
from typing import Protocol

from wattlease.model.lever import DIP_RETURN_S, LEAST_SHARE
from wattlease.model.ports import DeviceError
from wattlease.runner.instance import RankInMemory
from wattlease.runner.quotas import Quotas

DIP_STEPS = 7
"""One each half second, as the agent takes them, so that the ramp has room for them."""


class Clocks(Protocol):
    """A server's GPUs, whose clocks can be locked."""

    def set_share(self, share: float) -> None: ...

    def is_ready(self) -> bool: ...


class ServerThrottle:
    """With `clocks` the share goes to the GPUs. Otherwise the rank's slicers keep it."""

    def __init__(self, rank: RankInMemory, clocks: Clocks | None = None) -> None:
        self._memory, self._rank, self._clocks = rank.memory, rank, clocks

    def set_share(self, share: float) -> None:
        share = min(max(float(share), LEAST_SHARE), 1.0)
        try:
            instance = self._rank.find()
            least = instance.record.least_share if instance else 1.0
            # Only slicers can end a dip with no daemon. Of clocks, the file must say how they are.
            self._memory.write_share(share, least if least < 1 and self._clocks is None else 0.0)
            if instance:
                instance.follow_share()
            elif share == 1:  # The slicers of a rank that has gone may have died first.
                Quotas(self._memory.quotas).release()
        except OSError as error:
            raise DeviceError(f"the throttle cannot be set: {error}") from error
        finally:
            if self._clocks is not None:
                self._clocks.set_share(share)

    def slow_to_least(self) -> bool:
        """For a guard whose server takes no cap. False if it was that slow already."""
        instance = self._rank.find()
        if instance is None or self.share() <= instance.record.least_share:
            return False
        self.set_share(instance.record.least_share)
        return True

    def end_dip(self) -> None:
        """For a daemon that is about to exit, since no slicer unlocks clocks. It may take 3.5 s.

        The other daemon may be ending it too, so no step goes past the usual pace, or down.
        """
        instance, deepest = self._rank.find(), self.share()
        if self._clocks is None or instance is None or (least := instance.record.least_share) >= 1:
            return
        for steps_left in reversed(range(DIP_STEPS)):
            if self.share() >= least:
                return
            time.sleep(DIP_RETURN_S / DIP_STEPS)
            if (share := least - (least - deepest) * steps_left / DIP_STEPS) > self.share():
                self.set_share(share)

    def share(self) -> float:
        return self._memory.share.read() or 1.0

    def is_ready(self) -> bool:
        clocks_ready = self._clocks is None or self._clocks.is_ready()
        if (instance := self._rank.find()) is None:
            return clocks_ready
        if self._clocks is not None:
            return clocks_ready and instance.record.least_share < 1
        return instance.can_be_throttled()

    def pulses(self) -> bool:
        return self._clocks is None
