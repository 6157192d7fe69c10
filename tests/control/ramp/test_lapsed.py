"""Cut-off servers cap themselves, which holds their jobs' swings down."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK

STEP_W = 2 * 0.05 * WORK.busy_w


@pytest.mark.slow
def test_their_swings_claim_room_until_they_have_lapsed_and_then_only_for_a_few_failed_caps():
    live = LiveSite(workloads=(replace(WORK, swing=0.05),))
    live.cluster.network.cut.update(server.name for server in live.cluster.servers[:12])
    live.cluster.leader().kill()
    live.wait(4)
    assert live.leader.ramp.book.standing.swings.total_w == pytest.approx(20 * STEP_W, rel=0.1)
    live.wait(8)
    assert live.leader.ramp.book.standing.swings.total_w == pytest.approx(12 * STEP_W, rel=0.1)
