"""Simulated runs that still break a check. One that passes belongs with the stored plans."""

import lzma
from pathlib import Path

import msgspec
import pytest

from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run

OPEN = {
    2002107: "after a restore, a paused job that the log lacks counts as idle for one round",
}


def expected_to_fail(seed):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=OPEN[seed])
    return pytest.param(seed, marks=mark)


@pytest.mark.full
@pytest.mark.parametrize("seed", [expected_to_fail(seed) for seed in OPEN])
def test_a_plan_passes(seed):
    packed = (Path(__file__).with_name("plans") / f"{seed}.json.xz").read_bytes()
    plan = msgspec.json.decode(lzma.decompress(packed), type=SimPlan)
    assert Run(plan).play().violations == []
