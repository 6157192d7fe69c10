import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.known.marks import require
from wattlease_lab.scenario.schema import JobGroup


def steepest_share(limit_w):
    """The largest rise in a second over the limit, as frozen jobs come back after an event."""
    jobs = JobGroup("work", 1, pause="slice"), JobGroup("work", 19, pause="freeze")
    live = LiveSite(20, jobs=jobs, layout={"ramp_mw_per_s": limit_w / 1e6})
    cluster, sliced = live.cluster, int(live.snapshot().allocations.duty.argmax())
    require(live.event("e", 10, 20, drop_mw=0.06).result == "accepted", "the event was refused")
    cluster.plant.physics.stuck[sliced] = True
    cluster.network.cut[cluster.servers[sliced].name] += 1
    live.wait(90)
    times_s, power_w = np.array([(each.t_s, each.site_w) for each in cluster.samples]).T
    ends = np.searchsorted(times_s, times_s + 1, "right")
    return max(power_w[at:end].max() - power_w[at] for at, end in enumerate(ends)) / limit_w


@pytest.mark.full
@pytest.mark.virtual
def test_the_ramp_limit_holds_beside_a_cut_off_server_whose_cap_is_stuck():
    assert max(map(steepest_share, (8_200, 11_700, 12_000, 15_000))) <= 1
