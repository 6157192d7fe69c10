"""The most that any leader has granted each server, as the log has it.

A new leader that cannot hear a server would count it at its peak, with the longest grace. Under
`ramp_mw_per_min` it would then shed the others to make up for power that is not there, and so fall
too fast. `power/ceiling_keeper.py` logs these ceilings before anything above them is granted, so
that the next leader can count on them.
"""

import zlib
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.frozen import freeze
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.memory import LoggedCeilings
from wattlease.model import packing

_TYPES = [np.dtype(name) for name in ("<u2", "<f4", "?", "<u2", "<u4", "<u4")]
"""Of the columns, in the order in which they are packed."""
_SERVER = np.dtype("<u4")


class Ceilings(NamedTuple):
    """By server. No clock comes into them, so no two controllers' clocks need to agree."""

    grace_s: Ints
    """Whenever the leader is lost, no lease has more than this left of its grace."""
    cap_w: Floats
    run: Mask
    unheard_s: Ints
    """For how long it had not been heard when `grace_s` was last brought down."""
    number: Ints
    token: Ints
    """With `number`: the job's instance for which `cap_w` and `run` hold."""

    @classmethod
    def logged(
        cls, logged: LoggedCeilings | None, inventory: Inventory, history: int
    ) -> "Ceilings | None":
        """Those of a restored log may be out of date, and another site file has other servers."""
        if logged is None or logged.history != history or not inventory.site.longest_grace_s:
            return None
        same_servers = logged.site == inventory.site.digest
        if not (same_servers or logged.former):
            return None
        ceilings = cls._unpacked(logged.table)
        for servers, packed in logged.lifts:
            for column, lifted in zip(ceilings, cls._unpacked(packed), strict=True):
                column[np.frombuffer(servers, _SERVER)] = lifted
        rows = np.arange(inventory.count) if same_servers else _rows_in(logged.former, inventory)
        return freeze(ceilings._taken(rows, inventory))

    def _taken(self, rows: Ints, inventory: Inventory) -> "Ceilings":
        """These rows. A server with none may hold anything, and so may one that is in shadow."""
        known, longest_s = (rows >= 0) & ~inventory.shadow, inventory.site.longest_grace_s
        anything = np.ceil(longest_s), np.ceil(inventory.peak_w), True, 0, 0, 0
        taken = Ceilings._make([column[rows] for column in self])
        for column, most in zip(taken, anything, strict=True):
            column[:] = np.where(known, column, np.asarray(most))
        return taken

    @classmethod
    def _unpacked(cls, packed: bytes) -> "Ceilings":
        data, sizes = zlib.decompress(packed), np.cumsum([0, *(x.itemsize for x in _TYPES)])
        count = len(data) // int(sizes[-1])
        places = zip(_TYPES, (sizes[:-1] * count).tolist(), strict=True)
        columns = (np.frombuffer(data, kind, count, at).copy() for kind, at in places)
        return cls._make(columns)

    def for_the_log(self, site: bytes, history: int, revision: int) -> LoggedCeilings:
        return LoggedCeilings(site, history, self._packed(), revision=revision)

    def _packed(self, servers: Ints | slice = slice(None)) -> bytes:
        columns = (self[at][servers].astype(kind).tobytes() for at, kind in enumerate(_TYPES))
        return zlib.compress(b"".join(columns), level=1)

    def lift(self, servers: Ints) -> tuple[bytes, bytes]:
        """These servers' ceilings, as `LoggedCeilings.lifts` keeps them."""
        return servers.astype(_SERVER).tobytes(), self._packed(servers)

    def above(self, other: "Ceilings") -> Mask:
        """The servers that these allow more than the other ceilings do."""
        return (self.grace_s > other.grace_s) | (self.cap_w > other.cap_w) | (self.run & ~other.run)

    def combined(self, other: "Ceilings", choose: np.ufunc) -> "Ceilings":
        """With `np.maximum` or `np.minimum`. The result is for the instances of these."""
        return self._replace(
            grace_s=choose(self.grace_s, other.grace_s),
            cap_w=choose(self.cap_w, other.cap_w),
            run=choose(self.run, other.run),
        )


def _rows_in(former: bytes, inventory: Inventory) -> Ints:
    """Each server's place in that inventory. -1 if it is new, or its type's caps are."""
    site, caps_w = inventory.site, attrgetter("min_cap_w", "leaseless_cap_w", "peak_w")
    kinds = packing.types_by_server(former).items()
    rows = {(name, caps_w(kind)): row for row, (name, kind) in enumerate(kinds)}
    present_w = {kind.name: caps_w(kind) for kind in site.server_types}
    return np.array([rows.get((x.name, present_w[x.type]), -1) for x in site.servers])
