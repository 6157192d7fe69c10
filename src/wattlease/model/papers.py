"""Papers: what the leader leaves on the stores, so that a restored log can learn what it lacks.

A store keeps the inventory, and the description of each job of which it holds a shard. It never
looks inside them. It is also a witness: it remembers what it last heard of each job.
"""

from msgspec import Struct

INVENTORY = 0
"""No job has this number, so the inventory is filed under it."""


class LastHeard(Struct, frozen=True, order=True, array_like=True, gc=False):
    """Of a job that has had a checkpoint, or has ended. The greater of two is the later."""

    term: int
    ended: bool
    restarts: int = 0
    number: int = 0
    """Its acknowledged checkpoint, unless it has ended."""
    finished: bool = False
    progress_s: float = 0.0
    through: int = 0
    """If not 0, every job from this one to that has ended, too long ago to say in which term."""


class PaperNews(Struct, frozen=True, array_like=True):
    """Leader to store."""

    papers: dict[int, bytes] = {}
    """By job. An empty one says that the log does not know the job."""
    list_from: int | None = None
    """Asks for `PaperAnswer.listed`, from this number on."""
    testify_from: int | None = None
    """The same for `PaperAnswer.testimony`."""


class PaperAnswer(Struct, frozen=True, array_like=True):
    wanted: tuple[int, ...]
    """Some of the jobs of which it holds a shard and no paper."""
    inventory: int
    """The CRC-32 of the one that it has."""
    listed: dict[int, bytes] = {}
    """The next few of the inventory and the jobs of which it holds a shard, paper or none."""
    testimony: dict[int, LastHeard] = {}
