"""Sites of default jobs, under ramp limits that a few servers can fill."""

import numpy as np
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease_lab.scenario.schema import JobGroup, JobProfile, ServerGroup

RAMP_W = 12_500
CPU = ServerGroup("cpu", 60, 300, min_cap_w=930, peak_w=1500, boot_s=5, checkpoint_w=90)
SOLVER = JobProfile("solver", "cpu", busy_w=1400, slowdown=0.45)
UNPARKED = {"pause": "default", "checkpoint_gb": 1e4}
"""The terms of a job that cannot be parked in time."""


def steady(live):
    while not live.status().steady:
        live.wait(1)
        assert live.world.t_s < 600
    return live


def throttled_site(servers, nodes=1, ramp_w=RAMP_W, mw_per_min=None, **tables):
    jobs = (JobGroup("work", servers // nodes, nodes, pause="default"),)
    layout = {"ramp_mw_per_s": ramp_w / 1e6, "ramp_mw_per_min": mw_per_min}
    return steady(LiveSite(servers, jobs=jobs, layout=layout, **tables))


def site_of_gangs(pairs=94, lone=12, halls=1, ramp_w=35_000):
    groups = [each for each in ((lone, 1), (pairs, 2)) if each[0]]
    jobs = tuple(JobGroup("work", *each, **UNPARKED) for each in groups)
    layout = {"ramp_mw_per_s": ramp_w / 1e6, "halls": halls}
    return _rested(LiveSite(2 * pairs + lone, jobs=jobs, layout=layout))


def mixed_site(ramp_w, gpus=40, nodes=1, seed=1):
    jobs = (
        JobGroup("work", gpus // nodes, nodes, **UNPARKED),
        JobGroup("solver", 100 - gpus, **UNPARKED),
    )
    kinds = replace(GPU, count=gpus), replace(CPU, count=100 - gpus)
    tables = {"server_types": kinds, "workloads": (WORK, SOLVER), "jobs": jobs}
    return _rested(LiveSite(seed=seed, layout={"ramp_mw_per_s": ramp_w / 1e6}, **tables))


def _rested(live):
    """With a baseline in which no throttle was being tried."""
    steady(live).wait(11)
    return live


def jobs_of(live):
    return list(live.leader.ledger.state.jobs.values())


def first_servers(live, count=5):
    return [job.servers[0] for job in jobs_of(live)[:count]]


def throttled_servers(live):
    """Their names, the GPU servers first."""
    servers = live.cluster.site.servers
    return [servers[at].name for at in np.flatnonzero(live.snapshot().throttled)]


def crash(live, names):
    for name in names:
        live.cluster.plant.crash(live.cluster.site.index_of[name], live.world.now)


def cut(live, names):
    live.cluster.network.cut.update(names)


def take_whole_offer(live):
    """The event, and the time of its end."""
    event = live.take_offer("e", 2, hold_s=12)
    return event, live.seconds(event.end)


def wait_until(live, t_s):
    live.wait(t_s - live.world.t_s)


def steepest_after_w(live, since_s):
    """Between any two samples that are at most a second apart."""
    power_w = np.array([each.site_w for each in live.cluster.samples if each.t_s > since_s])
    return max((power_w[apart:] - power_w[:-apart]).max() for apart in range(1, 21))
