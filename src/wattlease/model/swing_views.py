"""What the API says of the ways in which a site could jolt the grid."""

from msgspec import Struct

SMOOTHED = "to keep its swing within the ramp limit"
"""Why a job is capped, if smoothing is the only cause."""


class SwingView(Struct):
    """A job that is smoothed, or whose own swing breaks the ramp limit."""

    job: str
    """Its id, or another scheduler's name for it."""
    servers: int
    swing_mw: float
    """From its trough to its top, with no cap."""
    left_mw: float
    """What smoothing leaves of that."""
    cap_w: float | None
    """The cap that smooths it, on each server. None if it is not smoothed."""
    breaks_ramp: bool
