"""Keeping the table of loads up to date, and the log up to date with the table."""

from dataclasses import replace

import numpy as np

from wattlease.control.arrays import LONG_AGO, Floats, Ints, Mask
from wattlease.control.load.readings import NOISE, after_readings, without_ended_strays
from wattlease.control.load.rows import ROWS_AN_ENTRY, Keyed, named, restored, unlogged
from wattlease.control.load.table import LoadTable, have_finished
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.ledger.loads import LoadRows
from wattlease.ledger.state import Ledger
from wattlease.model.leases import Phase
from wattlease.model.timing import LeaseTime

READ_EVERY_S = 0.9
"""Servers report once a second. This is a little less, so that every fifth round is due."""
COMPARE_EVERY_S = 2.0
"""How often the table is searched for rows that the log lacks."""
_NO_ROWS = Keyed(np.zeros(0, int), np.zeros(0))


class LoadKeeper:
    """Only `advance` and `take_unlogged` change anything, so asking for a load never does."""

    def __init__(self, inventory: Inventory, ledger: Ledger) -> None:
        self._inventory, self._ledger = inventory, ledger
        self._held: Mask = np.zeros(inventory.halls, bool)
        self._table: LoadTable | None = None
        self._read_at = self._compared_at = LONG_AGO
        self._backlog = _NO_ROWS

    def by_scope_w(self, snapshot: SiteSnapshot, held: Mask) -> Floats:
        """What each recorded scope's servers would draw with nothing held back."""
        table = self._following(snapshot, held)
        return (without_ended_strays(table, snapshot) if held.any() else table).by_scope_w(snapshot)

    def in_baseline_w(self, snapshot: SiteSnapshot, held: Mask) -> Floats:
        """The same, but that a server with no figure of its own counts as a baseline now counts it.

        A fall is measured from this sum, so any load that it lacked could end unnoticed: a job that
        has yet to be read, or one that has left the ledger and not yet the meter. The draw of
        copying a checkpoint is left out: the table never has it, so it would seem to have gone.
        """
        table, idle_w = self._following(snapshot, held), self._inventory.idle_w
        fetching = snapshot.responsive & (snapshot.phase == Phase.FETCHING.value)
        busy = snapshot.has_job | (snapshot.estimate_w > (1 + NOISE) * idle_w)
        unread_w = (snapshot.estimate_w - idle_w) * (busy & ~table.read & ~fetching)
        unread_w -= self._inventory.checkpoint_w * (snapshot.phase == Phase.SAVING.value)
        table = replace(table, load_w=np.maximum(table.load_w, unread_w))
        fading_w = (snapshot.estimate_w - idle_w) * have_finished(snapshot)
        return table.by_scope_w(snapshot) + self._inventory.by_scope(fading_w)

    def as_read_w(self, snapshot: SiteSnapshot, held: Mask) -> Floats:
        """By server: its mean draw when it was last free, or its draw now if that was not seen."""
        table = self._following(snapshot, held)
        return np.where(table.read, self._inventory.idle_w + table.load_w, snapshot.estimate_w)

    def beyond_idle_w(self, servers: Ints) -> Floats | float:
        return 0.0 if self._table is None else self._table.load_w[servers]

    def advance(self, snapshot: SiteSnapshot, held: Mask, in_a_sag: bool) -> None:
        """`held` says which halls are now held down."""
        if (held != self._held).any():
            self._held, self._compared_at, self._backlog = held.copy(), LONG_AGO, _NO_ROWS
        self._table = self._following(snapshot, held)
        if (elapsed_s := snapshot.now - self._read_at) >= READ_EVERY_S and not in_a_sag:
            # However long ago the last one was, this is only one reading.
            elapsed_s = min(elapsed_s, 2 * READ_EVERY_S)
            self._table = after_readings(self._table, snapshot, held, elapsed_s)
            self._read_at = snapshot.now

    def take_unlogged(self, now: LeaseTime) -> LoadRows:
        """One entry's worth. Rows that never reach the log are found again by the next search."""
        if self._table is None or not self._held.any():
            return LoadRows()
        if not len(self._backlog.keys):
            if now < self._compared_at + COMPARE_EVERY_S:
                return LoadRows()
            self._backlog = unlogged(self._table, self._ledger.state.loads.rows, self._inventory)
            self._compared_at = now
        keys, watts = self._backlog
        self._backlog = Keyed(keys[ROWS_AN_ENTRY:], watts[ROWS_AN_ENTRY:])
        return named(Keyed(keys[:ROWS_AN_ENTRY], watts[:ROWS_AN_ENTRY]), self._inventory)

    def _following(self, snapshot: SiteSnapshot, held: Mask) -> LoadTable:
        state = self._ledger.state
        if self._table is not None:
            return self._table.following(snapshot, state.jobs, held)
        first = restored(state.loads.rows, snapshot, state.jobs)
        first = first.following(snapshot, state.jobs, held)
        return after_readings(first, snapshot, held, elapsed_s=0.0)
