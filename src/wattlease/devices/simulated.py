"""A server with no hardware to cap, for rehearsing a deployment. Its jobs are real."""

import random
from contextlib import suppress
from pathlib import Path

import msgspec

from wattlease.devices.control import Limits
from wattlease.model.ports import DeviceError
from wattlease.model.site import Site
from wattlease.runner.folders import InstanceRecord, Launch, RankFolder
from wattlease.runner.slicing import Slicing
from wattlease.system.files import write_private

CAP_FILE = "simulated-cap"
NOISE = 0.3
"""As a share of the rated noise, so that it is inside its ratings."""


class SimulatedControl:
    """Its cap is a file in the state folder, which the agent and the guard share.

    It draws its job's declared power, or `idle_w` with no job at work, and never more than its cap.
    While the job is really throttled, it draws only that share of the part above idle.
    """

    sample_s = 0.1
    hung_calls = 0

    def __init__(self, site: Site, state: Path) -> None:
        self._site, self._state = site, state
        self._kind = site.type_named[site.servers[0].type]

    def draw_w(self) -> float:
        draw_w = self._mean_w()
        return float(draw_w * random.gauss(1, NOISE * self._site.ratings.meter_noise))

    def set_cap(self, cap_w: float) -> None:
        self.restore({"cap_w": cap_w})

    def cap_w(self) -> float:
        return self.limits()["cap_w"] or self._kind.peak_w

    def range_w(self) -> tuple[float, float]:
        return self._kind.min_cap_w, self._kind.peak_w

    def probe(self, min_cap_w: float) -> None:
        self.restore(self.limits())

    def limits(self) -> Limits:
        try:
            return {"cap_w": float((self._state / CAP_FILE).read_bytes())}
        except FileNotFoundError:
            return {"cap_w": None}

    def restore(self, limits: Limits) -> None:
        try:
            if limits["cap_w"] is None:
                (self._state / CAP_FILE).unlink(missing_ok=True)
            else:
                write_private(self._state / CAP_FILE, b"%.1f" % limits["cap_w"], sync=False)
        except OSError as error:
            raise DeviceError(f"the simulated cap cannot be written: {error}") from error

    def _mean_w(self) -> float:
        jobs, idle_w = self._state / "jobs", self._kind.idle_w
        for path in jobs.glob("active/*"):
            with suppress(OSError, ValueError):  # It is being started or stopped.
                record = msgspec.json.decode(path.read_bytes(), type=InstanceRecord)
                folder = RankFolder(
                    jobs / "ranks" / f"{record.token}-{record.job}",
                    Path(record.memory) if record.memory else None,
                )
                if not folder.exit.exists() and (share := _share_at_work(record, folder)):
                    return idle_w + share * (min(self._busy_w(folder), self.cap_w()) - idle_w)
        return idle_w

    def _busy_w(self, folder: RankFolder) -> float:
        """Another scheduler's job leaves no word of its workload here."""
        with suppress(FileNotFoundError, KeyError):
            spec = msgspec.json.decode(folder.launch.read_bytes(), type=Launch).start.spec
            return self._site.workload_named[spec.workload].busy_w
        declared = (x.busy_w for x in self._site.workloads if x.server_type == self._kind.name)
        return max(declared, default=self._kind.peak_w)


def _share_at_work(record: InstanceRecord, folder: RankFolder) -> float:
    if folder.paused.exists() and record.pause in ("freeze", "step"):
        return 0.0
    slicing = Slicing(folder)
    return slicing.share(if_lost=1.0) if slicing.gripped.exists() else 1.0
