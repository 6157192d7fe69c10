"""Where a scenario's running jobs begin."""

from collections.abc import Iterable, Iterator


def spread(count: int, halls: int) -> list[int]:
    """How many of `count` servers each hall gets."""
    return [count // halls + (hall < count % halls) for hall in range(halls)]


def place(sizes: Iterable[int], room: list[int]) -> Iterator[tuple[int, int]]:
    """For each job in turn: the hall with the most free servers, and its first free one."""
    free = list(room)
    for size in sizes:
        most = max(free)
        if size > most:
            raise ValueError(f"one needs {size} in a hall, and the emptiest has {most} left")
        hall = free.index(most)
        yield hall, room[hall] - most
        free[hall] -= size
