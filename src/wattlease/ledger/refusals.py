"""The requests for power that were lately refused. A contract may count each as a failure."""

from collections import deque
from datetime import datetime, timedelta
from itertools import takewhile

from wattlease.model.views import AuditLine, RefusalsView

RECENT = timedelta(hours=1)
_ACTIONS = ("event refused", "amendment refused", "schedule refused")


class RecentRefusals:
    """Reads each line of the audit record once."""

    def __init__(self) -> None:
        self._read: AuditLine | None = None
        self._lines: deque[AuditLine] = deque()

    def view(self, audit: list[AuditLine], at: datetime) -> RefusalsView | None:
        new = list(takewhile(lambda line: line is not self._read, reversed(audit)))
        self._read = new[0] if new else self._read
        self._lines.extend(line for line in reversed(new) if line.action in _ACTIONS)
        while self._lines and self._lines[0].at < at - RECENT:
            self._lines.popleft()
        if not self._lines:
            return None
        return RefusalsView(len(self._lines), self._lines[-1].subject, self._lines[-1].at)
