"""A lease's grace, as its agent keeps it. Only a site with `ramp_mw_per_min` gives any."""

from wattlease.model.ports import CapNote
from wattlease.model.tasks import Grace
from wattlease.model.timing import LeaseTime


class GraceKeeper:
    __slots__ = ("_note", "_taper_from_w", "granted", "noted_w")

    def __init__(self, note: CapNote | None) -> None:
        self._note = note
        self.granted: Grace | None = None
        """The one that came with the last fresh lease."""
        self.noted_w = note.noted_cap_w() if note else 0.0
        """The cap that the next agent may keep until the lease ends; 0 if it may keep none."""
        self._taper_from_w = 0.0

    def take(self, grace: Grace | None, cap_w: float) -> None:
        """None says that the lease has ended."""
        self.granted, self._taper_from_w = grace, 0.0
        self._write(cap_w if grace else 0.0)

    def follow_cap(self, cap_w: float) -> None:
        """Call it before a cap is lowered and after one is raised, so that no restart raises it."""
        if self.noted_w:
            self._write(cap_w)

    def tapered_w(self, level_w: float, safe_w: float, left_s: LeaseTime) -> float | None:
        """The cap with so much of the lease left, on its way down from `level_w`, if it has begun.

        A gang slows down as one, so a large one cannot wait for its lease's end and fall at once.
        """
        if self.granted is None or left_s >= self.granted.taper_s:
            return None
        self._taper_from_w = self._taper_from_w or max(level_w, safe_w)
        return safe_w + (self._taper_from_w - safe_w) * left_s / self.granted.taper_s

    def _write(self, cap_w: float) -> None:
        if self._note and cap_w != self.noted_w:
            self._note.note_cap(cap_w)
            self.noted_w = cap_w
