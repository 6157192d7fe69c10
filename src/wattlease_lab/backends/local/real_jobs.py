"""Real processes on simulated power: the plant draws what the job would on real hardware."""

import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from wattlease.model.jobs import StopReason
from wattlease.model.ports import Rank, Throttle
from wattlease.model.tasks import Start
from wattlease.runner.instance import RankInMemory
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings, job_settings
from wattlease.runner.throttle import ServerThrottle
from wattlease_lab.backends.local.blueprint import Blueprint
from wattlease_lab.plant.server import PlantServer

_STOP_TRIES = 200
_STOP_POLL_S = 0.02


def jobs_folder(blueprint: Blueprint, server: str) -> Path:
    return blueprint.folders.disk(server) / "jobs"


class MirroredRunner(ProcessRunner):
    """Runs the real thing, and has a simulated rank start, pause and stop along with it."""

    def __init__(self, folder: Path, name: str, settings: JobSettings, twin: PlantServer) -> None:
        super().__init__(folder, name, replace(settings, trust_clock=True))  # One clock for all.
        self._twin = twin
        real = ServerThrottle(RankInMemory(self._memory, name, self._calendar))
        self.throttle = MirroredThrottle(real, twin)

    def scan(self) -> Rank | None:
        rank = super().scan()
        if rank is None or rank.exit_code is not None:
            self._twin.stop("done")
        elif rank.paused and not rank.pausing:
            self._twin.pause()
        return rank

    def has_launched(self, start: Start) -> bool:
        return self._twin.has_launched(start)

    def launch(self, start: Start) -> None:
        super().launch(start)
        if self._twin.scan() is None:
            # The plant cannot read a real program's checkpoint.
            self._twin.launch(replace(start, shard=None))

    def pause(self) -> None:
        super().pause()
        self.scan()

    def resume(self) -> None:
        super().resume()
        self._twin.resume()

    def stop(self, why: StopReason) -> None:
        self._twin.stop(why)
        super().stop(why)


class MirroredThrottle:
    """Throttles the real processes, and the simulated rank along with them."""

    def __init__(self, real: Throttle, twin: Throttle) -> None:
        self._real, self._twin = real, twin

    def set_share(self, share: float) -> None:
        self._real.set_share(share)
        self._twin.set_share(share)

    def share(self) -> float:
        return self._twin.share()

    def is_ready(self) -> bool:
        return self._real.is_ready()

    def pulses(self) -> bool:
        return self._real.pulses()


def stop_real_jobs(blueprint: Blueprint, servers: Iterable[int]) -> None:
    """Jobs outlive their agent on purpose, so a crash or the cluster's end has to stop them."""
    settings = job_settings(blueprint.site.sections)
    names = [blueprint.site.servers[server].name for server in servers]
    runners = [
        ProcessRunner(jobs_folder(blueprint, name), name, settings)
        for name in names
        if jobs_folder(blueprint, name).exists()
    ]
    for _ in range(_STOP_TRIES):
        runners = [runner for runner in runners if runner.scan() is not None]
        if not runners:
            return
        for runner in runners:
            runner.stop("crashed")
        time.sleep(_STOP_POLL_S)
    raise TimeoutError(f"the jobs of {len(runners)} servers would not stop")
