"""Noticing that the adapter which brings a standing limit's limits has fallen silent.

The limits themselves cannot show that, since a grid may send none for months. So an adapter checks
in. Only its first check-in is logged, which is enough for every later leader to expect it.
"""

from wattlease.ledger.standing import AdapterNamed, StandingBook, StandingRecord
from wattlease.model.standing import ADAPTER_SILENT_S
from wattlease.model.timing import LeaseTime


class AdapterWatch:
    def __init__(self, book: StandingBook, since: LeaseTime) -> None:
        """`since` is when the leader took office. No silence counts from before then."""
        self._book, self._since = book, since
        self._heard_at: dict[str, LeaseTime] = {}

    def hear(
        self, record: StandingRecord, adapter: str | None, now: LeaseTime
    ) -> AdapterNamed | None:
        """Take a check-in, and give what the log has to be told of it, if anything."""
        name, standing = record.request.id, self._book.open
        self._heard_at = {
            x: at for x, at in (self._heard_at | {name: now}).items() if x in standing
        }
        is_news = name in standing and adapter != record.adapter
        return AdapterNamed(name, adapter) if is_news else None

    def is_silent(self, record: StandingRecord, now: LeaseTime) -> bool:
        heard_at = self._heard_at.get(record.request.id, self._since)
        return record.adapter is not None and now > heard_at + ADAPTER_SILENT_S
