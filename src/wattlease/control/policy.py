"""What stands between a limit and jobs that suddenly want more."""

from dataclasses import dataclass

from wattlease.control.arrays import NEVER


@dataclass(frozen=True)
class Policy:
    backstop: float = 1.05
    """Under a limit even a job at full speed has a cap, this far above its usual peak."""
    sum_share: float = NEVER
    """The caps granted add up to no more than this share of the target."""
    swing_price: float = 1.0
    """Where that sum binds, a watt of mean draw inside a job's swing takes two watts of cap."""

    @property
    def bounded(self) -> bool:
        return self.sum_share < NEVER
