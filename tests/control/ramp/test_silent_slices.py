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


def test_a_server_whose_cap_has_failed_gets_room_for_its_slices_before_it_counts_as_silent():
    live = LiveSite(8, jobs=(JobGroup("work", 8, pause="slice"),))
    cluster = live.cluster
    cluster.plant.physics.stuck[0] = True
    live.event("e", 10, 30, drop_mw=0.005)
    live.wait(20)
    snapshot = live.snapshot()
    require(snapshot.draws.capless[0] and snapshot.run.all(), "caps alone did not meet the event")
    assert live.leader.ramp.book.standing.ripple_w == 0
    cluster.network.cut[cluster.servers[0].name] += 1
    live.wait(snapshot.envelope.standing.heard[0] + 1.5 - snapshot.now)
    require(not live.snapshot().silent[0], "it already counts as silent")
    claimed_w = live.leader.ramp.book.standing.ripple_w
    live.wait(12)
    assert claimed_w > 0.95 * np.ptp([each.site_w for each in cluster.samples[-60:]]) > 3000


@pytest.mark.parametrize("unsure", ["of its resume", "under a new leader"])
def test_a_cut_off_server_that_may_still_be_slicing_keeps_its_claim(unsure):
    jobs = (JobGroup("work", 12, pause="slice"),)
    live = LiveSite(12, jobs=jobs, physics=PhysicsSettings(cap_stuck_share=0.0))
    end_s = live.seconds(live.take_offer("e", 2, hold_s=6).end)
    live.wait(end_s - 0.3 - live.world.t_s)
    cluster, sliced = live.cluster, int(live.snapshot().run.argmin())
    cluster.network.cut[cluster.servers[sliced].name] += 1
    if unsure == "under a new leader":
        cluster.leader().kill()
    live.wait(15)
    pulse_w = np.ptp([each.site_w for each in cluster.samples[-60:]])
    require(pulse_w > 3000, "the job is no longer sliced")
    assert live.leader.ramp.book.standing.ripple_w >= pulse_w


@pytest.mark.full
@pytest.mark.virtual
def test_cancelled_jobs_leave_room_for_the_slices_of_a_silent_server():
    """Four jobs are cancelled at once, while a server whose agent is dead goes on slicing."""
    packed = Path(__file__).with_name("cancels_beside_silent_slices.json.xz").read_bytes()
    plan = msgspec.json.decode(lzma.decompress(packed), type=SimPlan)
    assert Run(plan).play().violations == []


def site_with_slow_caps_of_which_two_are_stuck():
    physics = PhysicsSettings(cap_stuck_share=0.4, true_cap_settle_s=3.0, true_meter_lag_s=0.9)
    jobs = (JobGroup("work", 5, pause="slice"),)
    live = LiveSite(5, jobs=jobs, physics=physics, layout={"ramp_mw_per_s": 0.014})
    require(live.leader.ramp.book.standing.ripple_w > 0, "the stuck caps have no claim")
    return live


def test_room_that_is_kept_for_stuck_caps_slows_the_promised_return_and_blocks_no_probe():
    live = site_with_slow_caps_of_which_two_are_stuck()
    ramp, snapshot = live.leader.ramp, live.snapshot()
    assert not live.leader.probes.busy
    assert not snapshot.allocations.stops.unknown.any()
    assert ramp.sure_w_per_s(snapshot) <= SUSTAINED * ramp.book.room_w
