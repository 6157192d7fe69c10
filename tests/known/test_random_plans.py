"""Random plans that still fail. journal/old-and-new-leader.md says what is known of each."""

import lzma
from pathlib import Path

import msgspec
import pytest

from tests.known.marks import known
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run

FAULTS = {
    92000062: "power rises 0.4% more than the ramp's book allows for",
    92100089: "power rises 12% faster than the ramp limit",
}


@pytest.mark.full
@pytest.mark.parametrize(
    "seed", [pytest.param(seed, marks=known(fault)) for seed, fault in FAULTS.items()]
)
def test_a_random_plan_breaks_nothing(seed):
    path = Path(__file__).with_name("plans") / f"{seed}.json.xz"
    plan = msgspec.json.decode(lzma.decompress(path.read_bytes()), type=SimPlan)
    assert Run(plan).play().violations == []
