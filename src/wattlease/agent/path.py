"""A lease's path, as its agent keeps it: how it falls once nothing renews that lease."""

from wattlease.model.leases import Path
from wattlease.model.ports import PathNote
from wattlease.model.timing import NEVER, LeaseTime

WORTH_NOTING_S = 0.1
SECOND_THOUGHT_S = 0.5
"""An agent that finds a fall overdue by this much has been away, and first asks for as long."""


class PathKeeper:
    __slots__ = (
        "_asking_until",
        "_note",
        "_noted_at",
        "_slope_s",
        "_slope_w_per_s",
        "_version",
        "cap_at",
        "floor_at",
        "held",
        "held_in",
        "noted_w",
    )

    def __init__(self, note: PathNote | None) -> None:
        self._note = note
        self.held: Path | None = None
        """The one whose hold came with this agent's last fresh lease."""
        self.held_in: tuple[int, int] | None = None
        """The history and term of that lease."""
        self.noted_w, self._slope_s = note.noted_cap() if note else (0.0, 0.0)
        """What the next agent may keep until the hold ends. The cap is 0 if it may keep none."""
        self._slope_w_per_s: float | None = None
        self._noted_at = note.noted_falls() if note else (NEVER, NEVER)
        self.cap_at, self.floor_at = self._noted_at
        """The booked falls that are still to come."""
        self._version, self._asking_until = (0, 0, 0), -NEVER

    def hold(self, path: Path | None, cap_w: float) -> None:
        """None says that the hold has ended."""
        self.held, self._slope_w_per_s = path, None
        self._write(*((cap_w, path.slope_s) if path else (0.0, 0.0)))

    def book(self, version: tuple[int, int, int], cap_at: LeaseTime, floor_at: LeaseTime) -> None:
        """Falls stand until a leader replaces them. A lease with no time may bring the newest."""
        if version >= self._version:
            self._version, self.cap_at, self.floor_at = version, cap_at, floor_at

    @property
    def falls_at(self) -> LeaseTime:
        return self.cap_at if self.cap_at < self.floor_at else self.floor_at

    def due_at(self, lease_end: LeaseTime, now: LeaseTime) -> LeaseTime:
        """When to take the next fall. If there is a leader, it may have done without this one."""
        due_at = max(self.falls_at, lease_end, self._asking_until)
        if now > due_at + SECOND_THOUGHT_S and due_at > self._asking_until:
            due_at = self._asking_until = now + SECOND_THOUGHT_S
        return due_at

    def note_falls(self, lease_end: LeaseTime) -> None:
        """The next agent does not know when the lease ends, so it is told when they are due."""
        noted_at = max(self.cap_at, lease_end), max(self.floor_at, lease_end)
        pairs = zip(noted_at, self._noted_at, strict=True)
        if self._note and any(abs(new - old) > WORTH_NOTING_S for new, old in pairs):
            self._note.note_falls(*noted_at)
            self._noted_at = noted_at

    def take_due(self, now: LeaseTime) -> bool:
        """Spend the falls that are due. True if one of them is to the floor."""
        floors = self.floor_at <= now
        self.cap_at, self.floor_at = NEVER, NEVER if floors else self.floor_at
        return floors

    def follow_cap(self, cap_w: float) -> None:
        """Call it before a cap is lowered and after one is raised, so that no restart raises it."""
        if self.noted_w:
            self._write(cap_w, self._slope_s)

    def sloped_w(self, level_w: float, safe_w: float, left_s: float) -> float | None:
        """The cap with so much of the hold left, on its way down from `level_w`, if it has begun.

        A gang slows down as one, so a large one cannot wait for the end and fall at once.
        """
        if not 0 < left_s < self._slope_s:
            return None
        if self._slope_w_per_s is None:
            self._slope_w_per_s = max(level_w - safe_w, 0.0) / left_s
        return safe_w + self._slope_w_per_s * left_s

    def _write(self, cap_w: float, slope_s: float) -> None:
        if self._note and (cap_w, slope_s) != (self.noted_w, self._slope_s):
            self._note.note_cap(cap_w, slope_s)
        self.noted_w, self._slope_s = cap_w, slope_s
