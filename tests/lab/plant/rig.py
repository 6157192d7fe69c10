"""A small plant with round numbers, on a clock that the test moves."""

from pathlib import Path
from random import Random

from wattlease.model.jobs import JobSpec
from wattlease.model.site import Server, ServerType, Site, Workload
from wattlease.model.tasks import Start
from wattlease.model.timing import Ratings
from wattlease_lab.plant.board import Board
from wattlease_lab.plant.files import DiskFiles, MemoryFiles
from wattlease_lab.plant.hardware import Hardware, Running
from wattlease_lab.plant.plant import Plant
from wattlease_lab.plant.record import MeterSample
from wattlease_lab.plant.server import PlantServer

KIND = ServerType("box", 100, 300, 1000, off_w=10, boot_s=5, checkpoint_w=50)
WORKLOADS = (
    Workload("flat", "box", busy_w=900, slowdown=0.5),
    Workload("wave", "box", busy_w=800, slowdown=1, swing=0.5, swing_period_s=4),
)
PERFECT = {"cap_fail_rate": 0, "cap_stuck_share": 0, "meter_noise": 0, "meter_bias": 0}


def spec(servers=1, workload="flat", **keys) -> JobSpec:
    return JobSpec(workload, servers=servers, **{"pause": "freeze", "weight": 2.0} | keys)


def start(token, job_spec, rank=0, job=7, **keys) -> Start:
    return Start(1, token, job, f"job-{job}", job_spec, rank, (), **keys)


class Rig:
    """Job 1, if given, runs on the first servers at progress 10. Even servers are in hall 0."""

    def __init__(
        self,
        job=None,
        servers=2,
        folder: Path | None = None,
        halls=None,
        unregistered=(),
        truth=None,
        **ratings,
    ):
        names = tuple(Server(f"s{n}", "box", str(n % 2), "r", "h") for n in range(servers))
        site = Site(
            "t", (KIND,), WORKLOADS, names, (), (), (), ratings=Ratings(**PERFECT | ratings)
        )
        self.site, self.now = site, 1000.0
        hardware = Hardware(site, seed=1, byte_scale=1e-6, unregistered=unregistered, **truth or {})
        self.board = Board.create(
            hardware.shape(halls), self.now, folder and folder / "board", self.now
        )
        running = [Running("job-1", 1, 1, job, tuple(range(job.servers)), 10.0)] if job else []
        self.plant = Plant(self.board, hardware, running, lambda *_: ["a", "b"], self.now, halls)
        self.plant.begin(self.now)
        own = hardware.shape(halls).servers
        self.files = {n: DiskFiles(folder / str(n)) if folder else MemoryFiles() for n in own}
        rng = Random(1)
        self.servers = {
            n: PlantServer(self.board, n, lambda: self.now, rng, self.files[n]) for n in own
        }

    def run(self, seconds: float) -> MeterSample:
        """Steps at 20 Hz, after one at this very moment."""
        began, sample = self.now, self.plant.step(self.now)
        for step in range(1, round(seconds * 20) + 1):
            self.now = began + step / 20
            sample = self.plant.step(self.now)
        return sample

    def draw_w(self, after_s: float, server: int = 0) -> float:
        self.run(after_s)
        return float(self.plant.draws()[server])

    def lines(self, *keys: str) -> list[tuple]:
        return [tuple(line.get(key) for key in keys) for line in self.plant.take_lines()]
