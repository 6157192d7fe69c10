"""A controller that leads a small site as it would a large one, whose rounds take time."""

from typing import cast

from wattlease.control.leader import Leader
from wattlease.control.replica import Replica
from wattlease.model.timing import LeaseTime
from wattlease_lab.backends.simulated.controllers import ControllerProcess

PIECE_S = (0.0, 0.015)
"""How long each piece of a round takes. A whole round then takes about a third of its period."""


class LargeSiteLeader(Leader):
    large_servers = 0


class SlowRounds(Replica):
    leader_type = LargeSiteLeader
    piece_s = PIECE_S

    def tick(self, now: LeaseTime) -> None:
        process, does_a_piece = cast(ControllerProcess, self._host), self.long_work.under_way
        super().tick(now)
        if does_a_piece and self._served is None and now >= self._requests.hushed_until:
            process.compute(process.rng.uniform(*self.piece_s) * self.long_work.under_way)
