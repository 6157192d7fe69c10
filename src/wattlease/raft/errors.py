"""Why the log refuses."""


class NotLeaderError(Exception):
    """Only the leader can do this. `leader` names it, if it is known."""

    def __init__(self, leader: str | None = None) -> None:
        super().__init__(f"the leader is {leader}" if leader else "there is no leader")
        self.leader = leader


class BusyError(Exception):
    """Nothing was changed, and the same call may succeed later."""


class DivergedError(RuntimeError):
    """Two members committed different entries: more disks were bad than the log survives."""
