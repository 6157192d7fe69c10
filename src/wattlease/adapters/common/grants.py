"""Asking the leader whether a scheduler may start a job."""

from collections.abc import Collection
from typing import NamedTuple

from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.api.errors import ApiError
from wattlease.model.api import ExternalPause, ReserveStart
from wattlease.model.jobs import JobSpec
from wattlease.model.lever import speed_floor
from wattlease.model.schedulers import SchedulerName
from wattlease.model.site import Site, Workload

REFUSALS_PER_PASS = 5
"""Each question makes the leader test every commitment."""


class AskedFloor(NamedTuple):
    """How a question covers a job's `least_speed`."""

    workload: str
    pause: ExternalPause
    least_speed: float | None
    full_speed: bool = False


def asked_floor(
    site: Site, workloads: Collection[Workload], pause: ExternalPause, least_speed: float
) -> AskedFloor:
    """For a job that may be registered with any of these. It names the one with the highest floor.

    A question names one type of server, and the same speed takes other watts on another.
    """

    def level_w(workload: Workload) -> float:
        return speed_floor(
            JobSpec(workload.name, pause=pause, least_speed=least_speed), site
        ).level_w

    if len({each.server_type for each in workloads}) == 1:
        highest = max(workloads, key=lambda each: (level_w(each), each.busy_w))
        return AskedFloor(highest.name, pause, least_speed)
    over_knee = any(level_w(x) > site.type_named[x.server_type].min_cap_w for x in workloads)
    return AskedFloor(max(workloads, key=lambda each: each.busy_w).name, "never", None, over_knee)


def is_granted(
    scheduler: SchedulerName, request: ReserveStart, cluster: ClusterApi, log: LogPort
) -> bool:
    try:
        return cluster.reserve_start(
            request.workload,
            request.servers,
            pause=request.pause,
            time_limit_s=request.time_limit_s,
            shares=request.shares,
            full_speed=request.full_speed,
            server_share=request.server_share,
            names=request.names,
            running=request.running,
            scheduler=scheduler,
            least_speed=request.least_speed,
        ).granted
    except ApiError as error:
        if error.code != "invalid":
            raise
        log("not_granted", workload=request.workload, why=error.message)
        return False
