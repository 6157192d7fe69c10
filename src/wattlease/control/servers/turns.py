"""The jobs that a long limit lets off for a moment, as a view has them."""

from typing import NamedTuple

import numpy as np

from wattlease.control.arrays import Mask
from wattlease.control.frozen import freeze


class JobTurns(NamedTuple):
    """By server. The plan lowers these jobs last, but it does lower them if a limit needs that."""

    uncapped: Mask
    """Its job is to run with no cap, so that its draw can be learned."""
    running: Mask
    """Its job is to run at some cap, in order to save or to get past its resume."""

    @classmethod
    def none(cls, servers: int) -> "JobTurns":
        return freeze(cls(*np.zeros((2, servers), bool)))
