"""A lease's grace, as its agent keeps it. Only a site with `ramp_mw_per_min` gives any."""

from wattlease.model.ports import CapNote
from wattlease.model.tasks import Grace


class GraceKeeper:
    __slots__ = ("_note", "_slope_w_per_s", "_taper_s", "granted", "noted_w")

    def __init__(self, note: CapNote | None) -> None:
        self._note = note
        self.granted: Grace | None = None
        """The one that came with this agent's last fresh lease."""
        self.noted_w, self._taper_s = note.noted_cap() if note else (0.0, 0.0)
        """What the next agent may keep until the lease ends. The cap is 0 if it may keep none."""
        self._slope_w_per_s: float | None = None

    def take(self, grace: Grace | None, cap_w: float) -> None:
        """None says that the lease has ended."""
        self.granted, self._slope_w_per_s = grace, None
        self._write(*((cap_w, grace.taper_s) if grace else (0.0, 0.0)))

    def follow_cap(self, cap_w: float) -> None:
        """Call it before a cap is lowered and after one is raised, so that no restart raises it."""
        if self.noted_w:
            self._write(cap_w, self._taper_s)

    def tapered_w(self, level_w: float, safe_w: float, left_s: float) -> float | None:
        """The cap with so much of the lease left, on its way down from `level_w`, if it has begun.

        A gang slows down as one, so a large one cannot wait for its lease's end and fall at once.
        """
        if not 0 < left_s < self._taper_s:
            return None
        if self._slope_w_per_s is None:
            self._slope_w_per_s = max(level_w - safe_w, 0.0) / left_s
        return safe_w + self._slope_w_per_s * left_s

    def _write(self, cap_w: float, taper_s: float) -> None:
        if self._note and (cap_w, taper_s) != (self.noted_w, self._taper_s):
            self._note.note_cap(cap_w, taper_s)
        self.noted_w, self._taper_s = cap_w, taper_s
