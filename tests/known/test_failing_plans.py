"""Random plans that still fail, one a file in `plans`, named by the mode and seed that drew them.

To replay one, from the project's root:

    xz -dc tests/known/plans/MODE-SEED.json.xz >plan.json
    wattlease simulate --plan plan.json --trace
"""

import lzma
from pathlib import Path

import pytest

from tests.known.marks import known, require, setting_up
from wattlease_lab.backends.simulated.fleet.plan import load_any_plan
from wattlease_lab.backends.simulated.fleet.run import FleetRun
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run

PLANS = sorted(Path(__file__).with_name("plans").glob("*.json.xz"))
BROKEN = {
    "mixed-134276699": {"target"},
    "slow-rounds-491636263": {"load"},
}
"""The rules that each is known to break. To break any other is a new bug."""


@pytest.mark.full
@pytest.mark.virtual
@pytest.mark.parametrize("stored", PLANS, ids=lambda path: path.name.removesuffix(".json.xz"))
@known("the README's known issues say what goes wrong with each seed")
def test_a_plan_from_a_sweep_passes(stored, tmp_path):
    path = tmp_path / "plan.json"
    path.write_bytes(lzma.decompress(stored.read_bytes()))
    with setting_up():
        plan = load_any_plan(path)
        outcome = (Run(plan) if isinstance(plan, SimPlan) else FleetRun(plan)).play()
    rules = BROKEN[stored.name.removesuffix(".json.xz")]
    others = [each for each in outcome.violations if each.rule not in rules]
    require(not others, others)
    assert outcome.violations == []
