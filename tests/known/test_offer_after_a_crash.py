import lzma
from pathlib import Path

import msgspec
import pytest

from tests.known.marks import known
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run

PLAN = Path(__file__).with_name("plans") / "91401452.json.xz"


@pytest.mark.full
@known("a slow meter's late reading of the emptied server is learned as an error at idle")
def test_an_offer_that_is_made_just_after_a_job_has_crashed_is_accepted():
    plan = msgspec.json.decode(lzma.decompress(PLAN.read_bytes()), type=SimPlan)
    assert Run(plan).play().violations == []
