import lzma
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.known.marks import require
from wattlease.control.ramp.book import SUSTAINED
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, PhysicsSettings


def steepest_share(limit_w):
    """The largest rise in a second over the limit, as frozen jobs come back after an event."""
    jobs = JobGroup("work", 1, pause="default"), JobGroup("work", 19, pause="freeze")
    live = LiveSite(20, jobs=jobs, layout={"ramp_mw_per_s": limit_w / 1e6})
    cluster, throttled = live.cluster, int(live.snapshot().allocations.pausable.argmin())
    require(live.event("e", 10, 20, drop_mw=0.06).result == "accepted", "the event was refused")
    cluster.plant.physics.stuck[throttled] = True
    cluster.network.cut[cluster.servers[throttled].name] += 1
    live.wait(90)
    times_s, power_w = np.array([(each.t_s, each.site_w) for each in cluster.samples]).T
    ends = np.searchsorted(times_s, times_s + 1, "right")
    return max(power_w[at:end].max() - power_w[at] for at, end in enumerate(ends)) / limit_w


@pytest.mark.full
@pytest.mark.virtual
def test_the_ramp_limit_holds_beside_a_cut_off_server_whose_cap_is_stuck():
    assert max(map(steepest_share, (8_200, 11_700, 12_000, 15_000))) <= 1


@pytest.mark.full
@pytest.mark.virtual
def test_cancelled_jobs_keep_the_ramp_limit_beside_a_silent_server():
    """Four jobs are cancelled at once, while a server whose agent is dead stays throttled."""
    packed = Path(__file__).with_name("cancels_beside_a_silent_throttle.json.xz").read_bytes()
    plan = msgspec.json.decode(lzma.decompress(packed), type=SimPlan)
    assert Run(plan).play().violations == []


def test_slow_caps_of_which_two_are_stuck_block_no_probe_and_the_promised_return_has_room():
    physics = PhysicsSettings(cap_stuck_share=0.4, true_cap_settle_s=3.0, true_meter_lag_s=0.9)
    jobs = (JobGroup("work", 5, pause="default"),)
    live = LiveSite(5, jobs=jobs, physics=physics, layout={"ramp_mw_per_s": 0.014})
    ramp, snapshot = live.leader.ramp, live.snapshot()
    assert not live.leader.probes.busy
    assert snapshot.throttles.all()
    assert ramp.sure_w_per_s(snapshot) <= SUSTAINED * ramp.book.room_w
