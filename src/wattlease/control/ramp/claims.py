"""What a rise tells the book about itself: how large it is, when it comes, and how it ranks."""

from dataclasses import dataclass
from enum import Enum, IntEnum, auto
from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Floats, Ints
from wattlease.control.swing_sums import Swings
from wattlease.model.timing import LeaseTime


class Cause(Enum):
    """Who hands in a claim."""

    RAISE = auto()
    """A higher level, a resume or a launch, which a lease orders."""
    START = auto()
    """A server reads its job's checkpoint."""
    WRITE = auto()
    """A server writes one."""
    BOOT = auto()
    OTHER_SCHEDULER = auto()
    """Another scheduler starts a job."""


class Priority(IntEnum):
    """While a claim waits for room, none of a lower priority is granted."""

    ORDINARY = auto()
    PROMISED = auto()
    """A promise to the grid rests on it, as when a job must run and save in order to be parked."""


class Course(IntEnum):
    """How a rise lands, once it has begun."""

    STEP = 0
    """At any speed, within the time that a resume is rated to take."""
    CAP = 1
    """At any speed, within the time that a cap is rated to take."""
    TIMED_CAP = 2
    """At the same speed as every other cap of this course, since they were timed alike."""
    UNORDERED_STEP = 3
    """Like `STEP`, but someone else picks its moment, so its latest is as usual as its earliest."""
    BRISK_CAP = 4
    INSTANT_CAP = 5
    """Like `TIMED_CAP`, but they were timed at about half of their rating, or at next to none."""
    SLOPE = 6
    """Evenly, as its agent loosens its throttle."""


TIMED_SHARES = {Course.TIMED_CAP: 1.0, Course.BRISK_CAP: 0.5, Course.INSTANT_CAP: 0.0}
"""The share of their rated time that caps of each timed course usually take."""


class StandingClaims(NamedTuple):
    """The rises that no order marks. Each may come at any moment, so every window bears them."""

    swings: Swings = Swings()
    """Of jobs, and of load that belongs to no known job."""
    overdue_w: float = 0.0
    """Of jobs that have yet to come back from a save or a dip, and of caps that bite late."""


@dataclass(frozen=True)
class RiseClaims:
    """A queue of rises that ask for room. The book grants them from the front."""

    cause: Cause
    watts: Floats
    """A row for each `Course`, and a column for each claim."""
    earliest: LeaseTime
    latest: LeaseTime
    """Each rise begins between these two times."""
    priority: Priority = Priority.ORDINARY
    unit: Ints | None = None
    """The job of each claim. A job's claims lie together, and are granted together if they fit."""
    swings: Swings | None = None
    """The site's swings after each claim: a cap that is lifted no longer holds one down."""

    @classmethod
    def steps(
        cls,
        cause: Cause,
        each_w: Floats,
        earliest: LeaseTime,
        latest: LeaseTime,
        priority: Priority = Priority.ORDINARY,
        course: Course = Course.STEP,
    ) -> "RiseClaims":
        """Rises that may come all at once, such as boots."""
        watts = np.zeros((len(Course), len(each_w)))
        watts[course] = each_w
        return cls(cause, watts, earliest, latest, priority)

    def __len__(self) -> int:
        return self.watts.shape[1]
