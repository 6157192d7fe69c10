"""Where an agent sends its reports for one relay."""

from wattlease.system.addresses import AddressBook, SocketAddress

MOST_UNANSWERED = 3
"""Reports in a row. Then the relay may have moved, and its name is looked up again."""


class RelayRoute:
    """Every address that the relay may be at, until one of them answers."""

    __slots__ = (
        "_addresses",
        "_answering",
        "_book",
        "_current",
        "_proved",
        "_tried",
        "_unanswered",
    )

    def __init__(self, book: AddressBook, *addresses: str) -> None:
        self._book, self._addresses = book, tuple(dict.fromkeys(addresses))
        self._answering: list[SocketAddress] = []
        self._proved: list[SocketAddress] = []
        """Where it answered before the log moved it, which may have been a mistake."""
        self._unanswered = 0
        self._tried = self._find()
        self._current = True
        """False while those are left over from an earlier address."""

    def next_targets(self) -> list[SocketAddress]:
        self._unanswered += 1
        if self._answering and self._unanswered <= MOST_UNANSWERED:
            return self._answering
        found = self._find()
        self._tried, self._answering, self._current = found or self._tried, [], bool(found)
        return list(dict.fromkeys([*self._tried, *self._proved]))

    def answered_from(self, source: SocketAddress) -> None:
        """Anyone can replay a lease, so a source counts only if we have sent to it."""
        self._unanswered = 0
        if not self._answering and self._current and source in self._tried:
            self._answering, self._proved = [source], []

    def follow(self, address: str) -> None:
        """The log's word. The old address serves until the new one has answered."""
        if (address,) != self._addresses:
            self._proved = self._answering or self._proved
            self._addresses, self._answering, self._current = (address,), [], False

    def _find(self) -> list[SocketAddress]:
        return [found for address in self._addresses for found in self._book.find(address)]
