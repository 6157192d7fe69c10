import pytest
from msgspec.structs import replace

from tests.control.power.test_minute_ramp import (
    LIMIT_MW,
    gentle_site,
    largest_change_mw,
    silence_hall,
)
from tests.known.marks import known, require

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("a site change voids the ceilings, so the new term counts silent servers at their peak")
def test_a_site_change_sheds_nothing_for_a_silent_hall():
    live = gentle_site(halls=2, changeable=True)
    live.event("e", 200, hold_s=90, drop_mw=0.04)
    live.wait(205)
    silence_hall(live, "0")
    live.wait(12)
    [work] = live.site_in_force().workloads
    answer = live.apply(workloads=(work, replace(work, name="unused")))
    require(answer.applied, answer)
    live.wait(30)
    assert largest_change_mw(live) <= LIMIT_MW
