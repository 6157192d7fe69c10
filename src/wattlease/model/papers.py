"""Papers: what the leader leaves on the stores, so that a restored log can learn what it lacks.

A store keeps the inventory, and the description of each job of which it holds a shard. It never
looks inside them.
"""

from msgspec import Struct

INVENTORY = 0
"""No job has this number, so the inventory is filed under it."""


class PaperNews(Struct, frozen=True, array_like=True):
    """Leader to store."""

    papers: dict[int, bytes] = {}
    """By job. An empty one says that the log does not know the job."""
    list_from: int | None = None
    """Asks for `PaperAnswer.listed`, from this number on."""


class PaperAnswer(Struct, frozen=True, array_like=True):
    wanted: tuple[int, ...]
    """Some of the jobs of which it holds a shard and no paper."""
    inventory: int
    """The CRC-32 of the one that it has."""
    listed: dict[int, bytes] = {}
    """The next few of the inventory and the jobs of which it holds a shard, paper or none."""
