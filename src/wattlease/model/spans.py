"""A set of job numbers, kept as spans of consecutive ones."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator


class NumberSpans:
    def __init__(self) -> None:
        self._firsts: list[int] = []
        self._lasts: list[int] = []

    def add(self, first: int, last: int) -> None:
        start, stop = bisect_left(self._lasts, first - 1), bisect_right(self._firsts, last + 1)
        self._firsts[start:stop] = [min([first, *self._firsts[start:stop]])]
        self._lasts[start:stop] = [max([last, *self._lasts[start:stop]])]

    def keep_highest(self, count: int) -> None:
        del self._firsts[:-count], self._lasts[:-count]

    def __contains__(self, number: int) -> bool:
        at = bisect_left(self._lasts, number)
        return at < len(self._firsts) and self._firsts[at] <= number

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self._firsts, self._lasts, strict=True)
