"""What follows when an unmodified program that was told has ended, and has not failed.

One that wrote its files has saved. One that did not may have finished. Or it may save by itself, or
be a rank whose gang saves through another. Only its past and the moment of its exit tell which.
"""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum, auto

from wattlease.runner.telling import PROMPT_S, Answer, HowToTell, Telling

YOUNG_S = 1.5
"""A program that is told this soon after its start was not about to finish."""
LAG_S = 3.0
"""A rank that writes nothing, and ends this much later than those that saved, may have finished."""

# Each rank's vote, of which the meeting gives the greatest. Older keepers say 0, or 1 for "saved".
NO_FILES, OLD_FILES, FINISHED, SAVED = -2, -1, 0, 1


class Next(Enum):
    RESUME = auto()
    AGAIN = auto()
    """It has nothing new to resume from, so the same command is run."""
    WAIT = auto()
    """It has finished, and its gang has not."""
    END = auto()
    FAIL = auto()


@dataclass
class EarlierAnswers:
    """What this rank's program has done at earlier orders."""

    has_files: bool
    saves_when_told: bool = False
    saves_by_itself: bool = False
    never_writes: bool = False
    told_in_vain: bool = False
    gone: str = ""
    """A file from which it was started, while that is gone and it has saved no other since."""
    fileless: int = 0
    """How many times running the gang has stopped with no file at all, and so lost its work."""
    listeners: set[str] = field(default_factory=set)
    """By name: the processes under its wrapper that had handlers when it last saved."""
    too_few: Counter[tuple[str, bool]] | None = None
    """All that had handlers, if the signal has just killed it."""
    killed_among: set[str] | None = None
    """The names of all its processes then, unless that has happened twice running."""


@dataclass(eq=False)
class Sequel:
    order: HowToTell
    telling: Telling
    answer: Answer
    history: EarlierAnswers
    young: bool

    def __post_init__(self) -> None:
        history, answer = self.history, self.answer
        names = {each.name for each in self.telling.listeners}
        history.saves_by_itself |= self.telling.saved_untold
        history.has_files |= answer.wrote or history.saves_by_itself
        history.saves_when_told |= answer.wrote
        history.saves_when_told &= not history.saves_by_itself
        history.killed_among = self.telling.names if history.too_few is None else None
        history.too_few = self.telling.handlers if answer.unready else None
        history.listeners = names if answer.wrote else history.listeners
        prompt = answer.took_s <= PROMPT_S and not history.saves_when_told
        self._stopped = answer.unready or ((self.young or prompt) and not answer.tidied)

    @property
    def vote(self) -> int:
        """A save's vote also says how long it took, in milliseconds."""
        if self.answer.wrote:
            return SAVED + int(1000 * self.answer.took_s)
        if not self._stopped:
            return FINISHED
        return OLD_FILES if self.history.has_files and not self.history.gone else NO_FILES

    def settle(self, greatest: int) -> tuple[Next, str]:
        """What this rank does, and why its files make no checkpoint if they do not."""
        step, cause = self._step(greatest)
        if self.history.gone and step in (Next.RESUME, Next.AGAIN):
            cause = f"its file {self.history.gone!r} is gone, and it has saved no other since"
        return step, cause

    def _step(self, greatest: int) -> tuple[Next, str]:
        history, answer = self.history, self.answer
        history.told_in_vain = greatest < FINISHED and not answer.unready
        if not answer.unready:
            fileless = greatest == NO_FILES or history.gone
            history.fileless = history.fileless + 1 if fileless else 0
        if answer.wrote:
            return Next.RESUME, ""
        if answer.unready:
            cause = "the signal killed the program, which had no handler for it yet"
            if greatest == FINISHED or (greatest >= SAVED and self.telling.connected):
                return Next.FAIL, cause
            return Next.AGAIN, "" if history.has_files else cause
        if greatest == FINISHED:
            return Next.END, (
                f"it exited with 0, {answer.took_s:.0f} s after it was told to save, and wrote "
                "none of its files. It is taken to have finished"
            )
        if greatest == NO_FILES:
            names = ", ".join(self.order.rule.files)
            return Next.AGAIN, f"it stopped when told, but has written no file that matches {names}"
        if greatest == OLD_FILES:
            return Next.RESUME, ""
        return self._beside_a_save((greatest - SAVED) / 1000)

    def _beside_a_save(self, save_s: float) -> tuple[Next, str]:
        """Another rank has saved, and this one wrote nothing."""
        history, connected = self.history, self.telling.connected
        in_step = self.answer.took_s <= save_s + LAG_S + self.order.pause_s
        if in_step or self.young or history.never_writes:
            history.never_writes |= not history.has_files
            return Next.RESUME, ""
        if history.saves_when_told:
            if connected:  # The others can neither go on without it, nor with its old files.
                return Next.FAIL, "it finished as the rest of its gang saved"
        elif connected or not self.order.pause_s:  # It may be a worker that ended its task first.
            history.never_writes = True
            return Next.RESUME, "a rank wrote none of its files, and ended long after the others"
        return Next.WAIT, "a rank has finished, so there is no whole gang to resume"
