"""What is recorded when an instance fails, and when a server is blamed for that."""

from datetime import datetime, timedelta

from msgspec import Struct

KEPT_FOR = timedelta(days=30)
"""How long a job that has failed for good keeps its checkpoint."""
MOST_FAILURES = 10
"""A job's record holds this many, and no job is tried more often without a new checkpoint."""


class Failure(Struct, frozen=True, gc=False):
    """The end of one instance."""

    at: datetime
    servers: tuple[str, ...]
    """Those of its servers on which a rank failed, the first to say so first."""
    lasted_s: float
    """Since it was placed."""
    shunned_until: datetime
    """Before this, it waits for other servers rather than take one on which it has failed."""
    ran: bool = True
    """False if the restore or the making of its folder failed, which is not the program's fault."""
    exit_code: int | None = None
    cause: str = ""
    """In the agent's words or the program's. It may hold anything that the job printed."""


class Blame(Struct, frozen=True, gc=False):
    """Why the leader has taken a server out of use."""

    why: str
    until: datetime
    witnesses: tuple[int, ...] = ()
    """The jobs that failed there. If one of them fails for good, the fault was its own."""
