"""Each server's newest report."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from wattlease.control.arrays import LONG_AGO, Ints, Mask
from wattlease.control.frozen import freeze, thawed
from wattlease.model import leases

READING = np.dtype(leases.READING_FIELDS)
_NAMES = [name for name, _ in leases.READING_FIELDS if name != "server"]
_WHOLE_ROW = np.dtype((np.void, READING.itemsize))


class ServerReadings:
    """A column for each field of a report, as in `readings["draw_w"]`.

    Relays send rows. But a look passes over a column some tens of times, and that is several times
    as fast if the column is in one piece.
    """

    def __init__(self, servers: int) -> None:
        vars(self).update({name: np.zeros(servers, READING[name]) for name in _NAMES})
        self["heard"][:] = LONG_AGO

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self.__dict__[name]

    def __len__(self) -> int:
        return len(self["heard"])

    def of(self, servers: Ints | list[int] | int) -> dict[str, Any]:
        """The columns of only these servers."""
        return {name: column[servers] for name, column in vars(self).items()}

    def with_no_rank(self, servers: Mask) -> "ServerReadings":
        """A frozen copy in which these servers say that they hold no rank of any job."""
        readings = thawed(self)
        readings["token"][servers], readings["phase"][servers] = 0, leases.Phase.EMPTY
        readings["flags"][servers] -= self["flags"][servers] & (leases.RUN | leases.PAUSING)
        return freeze(readings)

    def merge(self, packed: bytes, offset_s: float) -> Ints:
        """Take a relay's rows, and give the servers whose rows were news.

        `offset_s` takes the relay's clock to ours.
        """
        rows = np.frombuffer(packed, READING)
        servers, heard = rows["server"].astype(np.intp), rows["heard"] + offset_s
        if not len(servers):
            return servers
        newer = np.where(
            rows["session"] == self["session"][servers],
            rows["counter"] > self["counter"][servers],
            heard > self["heard"][servers],
        )
        if not newer.all():
            servers, heard = servers[newer], heard[newer]
            rows = rows.view(_WHOLE_ROW)[newer].view(READING)
        for name, column in vars(self).items():
            column[servers] = heard if name == "heard" else rows[name]
        return servers
