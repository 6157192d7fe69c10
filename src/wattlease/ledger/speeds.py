"""What each server type's caps and throttles have been seen to do."""

from msgspec import Struct


class CapSpeed(Struct, frozen=True, array_like=True, gc=False):
    settle_s: float
    """How long a server type's caps were seen to take."""
    rated_s: float
    """The site's `cap_settle_s` at the time."""
    gradual: bool = False
    """Most were read part of the way down, on course to take about their rated time or longer."""
    quick_share: float | None = None
    """If instead they were all seen to take a small share of their rated time: 0 or a half."""


class ThrottleSpeed(Struct, frozen=True, array_like=True, gc=False):
    settle_s: float
    """How long a server type's throttles were seen to take; 0 if no longer than rated."""
    left: float
    """The share of a job's draw on which they had no effect; 1 if they are of no use."""
    samples: int
    """Of deep throttles, so 0 if the finding rests on shallow ones."""

    @property
    def is_poor(self) -> bool:
        return bool(self.settle_s or self.left)
