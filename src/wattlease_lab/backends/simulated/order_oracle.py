"""Every order to an agent ends in an answer. It watches messages and transfers alone."""

from wattlease.model.leases import Lease, Phase, Report
from wattlease.model.tasks import Failed, Save, Saved
from wattlease_lab.backends.simulated.world import ViolationError, World

ANSWER_S = 60.0
"""Time spent on the way to a safe point, or uploading, is not counted."""
REPEATS = 20
"""An order that was only heard of in a few stale leases has not been given."""


class OrderOracle:
    """For one life of one agent."""

    def __init__(self, world: World, name: str) -> None:
        self._world, self._name = world, name
        self._waiting: dict[tuple[int, int], tuple[float, int]] = {}
        """By token and number: since when a save has had no answer, and how often it was asked."""
        self._restores: list[int] = []
        """The token of each since the last failure was reported."""

    def delivered(self, lease: Lease, under_way: bool) -> None:
        for save in (task for task in lease.tasks if isinstance(task, Save)):
            key, now = (save.token, save.number), self._world.now
            since, count = (now, 0) if under_way else self._waiting.get(key, (now, 0))
            self._waiting[key] = since, count + 1
            if now - since > ANSWER_S and count > REPEATS:
                self._fail(f"left save {save.number} unanswered for {ANSWER_S:.0f} s")

    def restoring(self, token: int) -> None:
        """The answer to one try may share a report with the beginning of the next."""
        self._restores = [*self._restores, token][-3:]
        if self._restores == [token] * 3:
            self._fail(
                f"tried instance {token}'s restore three times, and never said that it failed"
            )

    def reported(self, report: Report) -> None:
        for reply in report.replies:
            if isinstance(reply, Saved):
                self._waiting.pop((reply.token, reply.number), None)
            elif isinstance(reply, Failed):
                self._restores.clear()
        if report.phase == Phase.FAILED and not any(isinstance(x, Failed) for x in report.replies):
            self._fail(f"reported that instance {report.token} failed, with no exit code")

    def _fail(self, what: str) -> None:
        raise ViolationError("orders", f"{self._name} {what}")
