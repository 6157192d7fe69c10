"""The copies that a store keeps only while it has room: those of jobs' previous checkpoints."""

from collections.abc import Callable, Iterable

from wattlease.model.jobs import ShardKey

Copy = tuple[ShardKey, bytes]
"""A key and a digest. Copies that differ in either never replace each other."""


class Spares:
    def __init__(self, size_of: Callable[[ShardKey, bytes], int | None]) -> None:
        self._size_of = size_of
        self._sizes: dict[int, dict[Copy, int]] = {}
        self.total_bytes = 0

    def set(self, job: int, copies: Iterable[Copy]) -> None:
        old = self._sizes.pop(job, {})
        new = {copy: old.get(copy) or self._size_of(*copy) or 0 for copy in copies}
        self.total_bytes += sum(new.values()) - sum(old.values())
        if new:
            self._sizes[job] = new

    def take(self, size: int, first: int) -> list[Copy]:
        """Copies of at least this size, if there are. A job's go together, being useless apart."""
        taken: list[Copy] = []
        left_bytes = self.total_bytes - size
        for job in (first, *self._sizes):
            if self.total_bytes > left_bytes:
                taken += self._sizes.get(job, ())
                self.set(job, ())
        return taken
