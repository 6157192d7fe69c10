"""Asking the leader whether a scheduler may start a job."""

from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.api.errors import ApiError
from wattlease.model.api import ReserveStart
from wattlease.model.schedulers import SchedulerName

REFUSALS_PER_PASS = 5
"""Each question makes the leader test every commitment."""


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
        ).granted
    except ApiError as error:
        if error.code != "invalid":
            raise
        log("not_granted", workload=request.workload, why=error.message)
        return False
