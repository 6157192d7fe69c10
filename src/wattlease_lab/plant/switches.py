"""The simulated servers' power switches, as a controller reaches them."""

from collections.abc import Callable, Mapping

from wattlease.model.ports import DeviceError
from wattlease_lab.plant.board import CUT, OFF, STATE, TURN_ON, Board


def read_switch(board: Board, server: int) -> bool | None:
    """None if it is out of reach."""
    if not board.has(server) or board.words[CUT][board.column(server)]:
        return None
    return board.words[STATE][board.column(server)] != OFF


def press_switch(board: Board, server: int, now: float) -> bool:
    """Turn a server on, if it is off. False if the switch is out of reach."""
    on = read_switch(board, server)
    if on is False:
        board.words[TURN_ON][board.column(server)] = board.stamp(now, 1)
    return on is not None


class PlantSwitches:
    def __init__(
        self, board: Board, index_of: Mapping[str, int], clock: Callable[[], float]
    ) -> None:
        self._board = board
        self._index_of = index_of
        self._clock = clock

    async def is_on(self, server: str) -> bool:
        on = read_switch(self._board, self._index_of[server])
        if on is None:
            raise DeviceError(f"the power switch of {server} is out of reach")
        return on

    async def turn_on(self, server: str) -> None:
        if not press_switch(self._board, self._index_of[server], self._clock()):
            raise DeviceError(f"the power switch of {server} is out of reach")
