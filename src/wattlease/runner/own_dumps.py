"""When an unmodified program saves by itself, so that its rehearsal can come at another moment.

New progress after an order shows that the program obeyed only if no dump of its own was due.
See journal/rehearsal-between-dumps.md.
"""

from collections.abc import Callable
from math import ceil
from typing import NamedTuple

from wattlease.model.jobs import REHEARSAL_S
from wattlease.runner.check import CheckResult
from wattlease.runner.kept_files import KeptFiles
from wattlease.runner.unmodified import AwakeClock

QUICK_GAP_S = 2.0
"""Dumps that are closer together cannot be timed from outside, and leave little to lose."""
NEAR = 0.4
"""A dump counts as due from this share of its gap before its time, until as long after it."""
STOPS_IN_A_GAP = 3
"""Dumps that are fewer of the program's stops apart can pass for its saves."""
LAPSE = 5
"""Dumps have ceased once none has come for this many of their gaps. A cap slows them less."""
LOOK_S = 0.25
LOOK_REST = 4
"""After a look, wait this many times as long as it took, since a check may read every byte."""


class Rhythm(NamedTuple):
    """One run of a program, from its start or resume. All times are ages of that run."""

    earlier_run_s: float = 0.0
    """How long the run before lasted, if it ended with a save that may have been its own."""
    dumps_s: tuple[float, ...] = ()
    """The last two dumps that it made with no order."""

    def with_dump(self, age_s: float) -> "Rhythm":
        return self._replace(dumps_s=(*self.dumps_s[-1:], age_s))

    def _gap_and_since_s(self, age_s: float) -> tuple[float, float]:
        before_s, last_s = (0.0, 0.0, *self.dumps_s)[-2:]
        return last_s - before_s if self.dumps_s else self.earlier_run_s, age_s - last_s

    def lapse_s(self, age_s: float, stop_s: float) -> int:
        """For an order at this age that took `stop_s`: 0 if its progress was surely its own.

        Otherwise, how long a pause in the dumps would show that they have ceased.
        """
        longest_s = max(QUICK_GAP_S, STOPS_IN_A_GAP * stop_s)
        quick = self.dumps_s and max(self._gap_and_since_s(age_s)) < longest_s
        return ceil(LAPSE * max(QUICK_GAP_S, *self._gap_and_since_s(age_s))) if quick else 0

    def is_clear(self, age_s: float) -> bool:
        """Whether an order at this age would find new work to save, and no dump about to come."""
        gap_s, since_s = self._gap_and_since_s(age_s)
        if gap_s < QUICK_GAP_S or since_s > (1 + NEAR) * gap_s:
            return True
        if not self.dumps_s:
            return since_s < (1 - NEAR) * gap_s
        if len(self.dumps_s) == 1:  # That gap included its loading, so the next may be any shorter.
            return False
        # Half way between two dumps, unless that would put more work at risk than a rehearsal may.
        span_s = min(gap_s, 2 * REHEARSAL_S)
        return span_s / 2 <= since_s <= (1 - NEAR) * span_s


class DumpWatch:
    """Learns the rhythm of one run. The check is run only when a kept file has changed."""

    def __init__(
        self,
        files: KeptFiles,
        read: Callable[[], CheckResult],
        clock: AwakeClock,
        progress: float,
        earlier_run_s: float,
    ) -> None:
        self._files, self._read, self._clock, self._progress = files, read, clock, progress
        self._began_s = self._looked_s = clock.now_s
        self._next_look_s = clock.now_s + LOOK_S
        self._stamps: object = {}
        self.rhythm = Rhythm(earlier_run_s)

    def is_clear(self) -> bool:
        return self.rhythm.is_clear(self._clock.now_s - self._began_s)

    @property
    def quiet_s(self) -> float:
        """At the last look: the time since its last dump, or since it was started."""
        return self._looked_s - self._began_s - max(self.rhythm.dumps_s, default=0.0)

    def stamps(self) -> object:
        try:
            return self._files.stamps()
        except OSError:  # No error of ours may cost the program its life.
            return self._stamps

    def look(self, lapse_s: float) -> None:
        """With a `lapse_s`, it looks only often enough to see a pause of that length."""
        if (now_s := self._clock.now_s) < self._next_look_s:
            return
        if (stamps := self.stamps()) != self._stamps:
            self._stamps, reading = stamps, self._read()
            if reading.is_number and reading.progress > self._progress:
                self._progress = reading.progress
                self.rhythm = self.rhythm.with_dump(now_s - self._began_s)
        self._looked_s, took_s = now_s, self._clock.now_s - now_s
        self._next_look_s = self._clock.now_s + max(LOOK_S, lapse_s / LAPSE, LOOK_REST * took_s)
