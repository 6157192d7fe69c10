"""A server with no hardware to cap, for rehearsing a deployment. Its jobs are real."""

import random
import time
from contextlib import suppress
from pathlib import Path
from statistics import fmean

import msgspec

from wattlease.devices.control import Limits
from wattlease.model.ports import DeviceError
from wattlease.model.site import Site
from wattlease.model.slices import Pattern
from wattlease.model.timing import Ratings
from wattlease.runner.folders import InstanceRecord, Launch, RankFolder
from wattlease.runner.slicing import Slicing
from wattlease.system.files import write_private

CAP_FILE = "simulated-cap"
NOISE = 0.3
"""As a share of the rated noise, so that it is inside its ratings."""
EDGE_STEPS = 10
"""A slice rises and falls in this many steps, which are finer than the samples."""


class SimulatedControl:
    """Its cap is a file in the state folder, which the agent and the guard share.

    It draws its job's declared power, or `idle_w` with no job at work, and never more than its cap.
    """

    sample_s = 0.1
    hung_calls = 0

    def __init__(self, site: Site, state: Path) -> None:
        self._site, self._state = site, state
        self._kind = site.type_named[site.servers[0].type]

    def draw_w(self) -> float:
        draw_w = min(self._wanted_w(), self.limits()["cap_w"] or self._kind.peak_w)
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

    def _wanted_w(self) -> float:
        jobs, idle_w = self._state / "jobs", self._kind.idle_w
        for path in jobs.glob("active/*"):
            with suppress(OSError, ValueError):  # It is being started or stopped.
                record = msgspec.json.decode(path.read_bytes(), type=InstanceRecord)
                folder = RankFolder(jobs / "ranks" / f"{record.token}-{record.job}")
                if not folder.exit.exists() and (share := self._share_at_work(folder)):
                    return idle_w + share * (self._busy_w(folder) - idle_w)
        return idle_w

    def _share_at_work(self, folder: RankFolder) -> float:
        if not folder.paused.exists():
            return 1.0
        if (slices := Slicing(folder).read()) is None:
            return 0.0
        # On average, a sample is used half way to the next one.
        return shown_share(slices.pattern, self._site.ratings, time.time() + self.sample_s / 2)

    def _busy_w(self, folder: RankFolder) -> float:
        """Another scheduler's job leaves no word of its workload here."""
        with suppress(FileNotFoundError, KeyError):
            spec = msgspec.json.decode(folder.launch.read_bytes(), type=Launch).start.spec
            return self._site.workload_named[spec.workload].busy_w
        declared = (x.busy_w for x in self._site.workloads if x.server_type == self._kind.name)
        return max(declared, default=self._kind.peak_w)


def shown_share(pattern: Pattern, ratings: Ratings, calendar_s: float) -> float:
    """How much of a sliced job's draw above idle a meter shows, if all is just as rated.

    The leader works out a sliced server's mean from where in the pattern a reading was taken. It
    goes by the rated lag, so a meter with none would put each reading in the wrong place.
    """
    shown_s, step_s = calendar_s - ratings.meter_lag_s, ratings.pause_settle_s / EDGE_STEPS
    return fmean(pattern.runs_at(shown_s - (step + 0.5) * step_s) for step in range(EDGE_STEPS))
