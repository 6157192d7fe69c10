"""When each server of one table confirmed an event's orders.

While the answer is awaited it only keeps references: to a mask for each batch of orders, and to
each digest's bytes. It reads them afterwards, a bounded number of rows at a time.
"""

from collections import deque
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.readings import READING
from wattlease.control.timeline.tally import COARSE, FINE, NAMED, ServerTally, slowest
from wattlease.model.timeline import LateServer
from wattlease.model.timing import LeaseTime

ROWS_A_STEP = 50_000
"""A few milliseconds of work, for which the next request may have to wait."""
MOST_UNREAD_ROWS = 1_000_000
"""About 80 MB. An answer that takes so long gives way to the reading."""
_UNORDERED, _CONFIRMED = -1, -2


class OrderBatch(NamedTuple):
    """Those that left together."""

    at: LeaseTime
    servers: Mask
    after: int
    """A report confirms its order if it quotes a higher sequence than this."""


class DigestRows(NamedTuple):
    """One digest's."""

    at: LeaseTime
    rows: bytes
    offset_s: float
    """What takes its relay's clock to ours."""


class ServerWatch:
    def __init__(self, inventory: Inventory, pushed_by: Ints, term: int, zero: LeaseTime) -> None:
        """`pushed_by` has each server's relay. The tally's times count from `zero`."""
        self._inventory, self._pushed_by, self._term, self._zero = inventory, pushed_by, term, zero
        self._new_orders: list[OrderBatch] = []
        self._unread: deque[DigestRows] = deque()
        self._unread_rows = 0
        self._batch = np.zeros(0, np.int16)
        """By server: which orders it has yet to confirm, as an index into the next two."""
        self._ordered_at: list[LeaseTime] = []
        self._after: list[int] = []
        self._owing = 0
        self._heard = np.zeros(FINE.size, np.int64)
        self._took = np.zeros(0, np.int64)
        self._latest_s = 0.0
        self._last: list[LateServer] = []

    @property
    def all_confirmed(self) -> bool:
        return not (self._new_orders or self._owing)

    @property
    def is_read(self) -> bool:
        return not (self._new_orders or self._unread)

    @property
    def is_full(self) -> bool:
        return self._unread_rows > MOST_UNREAD_ROWS

    def ordered(self, orders: OrderBatch) -> None:
        self._new_orders.append(orders)

    def hear(self, reports: DigestRows) -> None:
        self._unread.append(reports)
        self._unread_rows += len(reports.rows) // READING.itemsize

    def read_some(self) -> None:
        self._take_orders()
        if not self._owing:
            self._unread.clear()
            self._unread_rows = 0
        digests, until = [], self._unread_rows - ROWS_A_STEP
        while self._unread and self._unread_rows > until:
            digests.append(self._unread.popleft())
            self._unread_rows -= len(digests[-1].rows) // READING.itemsize
        if digests:
            self._read(digests)

    def tally(self) -> ServerTally:
        """Of all that has been read."""
        self._take_orders()
        silent = np.flatnonzero(self._batch >= 0)[:NAMED]
        relays, took = self._inventory.site.relays, self._took.reshape(-1, COARSE.size)
        by_relay = {relays[x].name: took[x].tolist() for x in np.flatnonzero(took.any(axis=1))}
        last = slowest([*self._last, *(self._named(server, None) for server in silent.tolist())])
        return ServerTally(self._heard.tolist(), self._latest_s, by_relay, self._owing, last)

    def _take_orders(self) -> None:
        """A server is timed by its first order."""
        if not len(self._batch):
            self._batch = np.full(self._inventory.count, _UNORDERED, np.int16)
            self._took = np.zeros(len(self._inventory.site.relays) * COARSE.size, np.int64)
        for orders in self._new_orders:
            first = orders.servers & (self._batch == _UNORDERED)
            self._batch += first * np.int16(len(self._after) - _UNORDERED)
            self._owing += int(np.count_nonzero(first))
            self._ordered_at.append(orders.at)
            self._after.append(orders.after)
        self._new_orders.clear()

    def _read(self, digests: list[DigestRows]) -> None:
        rows = np.frombuffer(b"".join(each.rows for each in digests), READING)
        servers = rows["server"].astype(np.intp)
        news = np.flatnonzero(self._batch[servers] >= 0)
        after = np.array(self._after)[self._batch[servers[news]]]
        news = news[(rows["sequence"][news] > after) & (rows["term"][news] == self._term)]
        if not len(news):
            return
        first_row = np.empty(self._inventory.count, np.intp)
        first_row[servers[news]] = len(rows)
        np.minimum.at(first_row, servers[news], news)
        news = news[first_row[servers[news]] == news]
        sizes = [len(each.rows) // READING.itemsize for each in digests]
        digest = np.repeat(np.arange(len(digests)), sizes)[news]
        known_at = np.array([each.at for each in digests])[digest]
        heard_at = rows["heard"][news] + np.array([each.offset_s for each in digests])[digest]
        self._count(servers[news], np.minimum(heard_at, known_at), known_at)

    def _count(self, servers: Ints, heard_at: Floats, known_at: Floats) -> None:
        ordered_at = np.array(self._ordered_at)[self._batch[servers]]
        heard_at = np.maximum(heard_at, ordered_at)
        self._batch[servers] = _CONFIRMED
        self._owing -= len(servers)
        self._heard += np.bincount(FINE.buckets(heard_at - self._zero), minlength=FINE.size)
        self._latest_s = max(self._latest_s, float(heard_at.max()) - self._zero)
        cells = self._pushed_by[servers] * COARSE.size + COARSE.buckets(known_at - ordered_at)
        self._took += np.bincount(cells, minlength=len(self._took))
        took_s = heard_at - ordered_at
        worst = np.argpartition(took_s, -min(NAMED, len(servers)))[-NAMED:]
        named = (self._named(int(servers[x]), round(float(took_s[x]), 6)) for x in worst)
        self._last = slowest([*self._last, *named])

    def _named(self, server: int, took_s: float | None) -> LateServer:
        inventory, site = self._inventory, self._inventory.site
        hall, relay = site.halls[inventory.hall[server]], site.relays[self._pushed_by[server]]
        return LateServer(inventory.names[server], hall, relay.name, took_s)
