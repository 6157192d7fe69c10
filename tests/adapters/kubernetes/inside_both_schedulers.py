"""One event on a site with real Slurm and real kubelets. `test_both_schedulers.py` runs these.

The watts are simulated, so each job's speed is taken from the CPU time that the kernel gave it.
"""

import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.adapters.kubernetes.bed import create, get, install, kubectl, pod, pod_spec
from tests.adapters.kubernetes.event_story import NODES, SITE, sections
from tests.adapters.slurm.daemons import RealSlurm
from tests.runner.harness import eventually
from tests.runner.sites import BASELINE_S, command_line
from wattlease.config import sitefile
from wattlease.model.api import EventRequest
from wattlease.model.lever import LEAST_RUN
from wattlease.runner import procfs
from wattlease.runner.cpu_cgroups import CpuCgroup, CpuHierarchy
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox

FLOOR = 0.6
HOLD_S = 75
SPINNERS = "slurm-plain", "slurm-floor", "pod-plain", "pod-floor"
GOLD = "gold"


def spin(name: str) -> str:
    return f"exec env SPINNER={name} sh -c 'while :; do :; done'"


def slurms_cgroups(folder: Path) -> Path:
    """Most hosts of cgroup v1 mount `cpu` with `cpuacct`, and so Slurm's accounting uses both.

    Where they are apart, Slurm is given `cpu` as its freezer, in which it makes the same tree.
    """
    top, ours = Path("/sys/fs/cgroup"), folder / "cgroups"
    ours.mkdir()
    mounts = {name: each for each in top.iterdir() for name in each.name.split(",")}
    if mounts["cpu"] != mounts["cpuacct"]:
        mounts["freezer"] = mounts["cpu"]
    for name in ("cpuacct", "memory", "freezer", "cpuset", "devices"):
        (ours / name).symlink_to(mounts[name])
    return ours


class Speed(NamedTuple):
    """Each is a share of one core."""

    ran: float
    """On a busy machine it is less than the job was allowed."""
    allowed: float
    """The lowest quota that was seen."""


def spinners() -> dict[str, int]:
    pids = {procfs.variable(x.pid, "SPINNER"): x.pid for x in procfs.everything()}
    return {name: pids[name.encode()] for name in SPINNERS}


def ran_s(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[0]) / 1e9


def allowed(pid: int) -> float:
    """By its own cgroup's quota, and those above."""
    own = Path(CpuHierarchy().cgroup_of(procfs.cgroups(pid)).path)
    above = (CpuCgroup(str(path), "") for path in (own, *own.parents))
    quotas = [each.quota_us() for each in above if each.is_v1]
    return min([1.0, *(quota / period for quota, period in quotas if quota > 0)])


class BothStory:
    def __init__(self, box: Sandbox, folder: Path) -> None:
        self.box, self.power_mw = box, []
        self.servers = [x.name for x in box.cluster.site.servers if x.name not in NODES]
        (folder / "slurm").mkdir()
        plugins = "JobAcctGatherType=jobacct_gather/cgroup", "ProctrackType=proctrack/cgroup"
        cgroups = slurms_cgroups(folder)
        self.slurm = RealSlurm(folder / "slurm", self.servers, *plugins, cgroups=cgroups)
        site_file = folder / "site.toml"
        site_file.write_text(sitefile.dumps(box.cluster.site), "utf-8")
        kubeconfig = install(folder)
        kubectl("create", "namespace", GOLD)
        eventually(lambda: get("serviceaccounts", f"--namespace={GOLD}")["items"])
        options = {"slurm": [], "kubernetes": [f"--kubeconfig={kubeconfig}"]}
        self._commands = [command_line(box, x, f"--site={site_file}", *options[x]) for x in options]

    def play(self) -> None:
        active = [subprocess.Popen(command) for command in self._commands]
        eventually(lambda: not self.box.client.status().scheduler_silent, 60)
        standby = [subprocess.Popen(command) for command in self._commands]
        try:
            self._fill_the_site()
            self._accept()
            self._go_through_the_event(active)
            self._wind_up()
        finally:
            for adapter in active + standby:
                adapter.kill()

    def speeds(self, for_s: float) -> dict[str, Speed]:
        """It notes the site's true power meanwhile."""
        pids, least = spinners(), dict.fromkeys(SPINNERS, 1.0)
        began, before = time.monotonic(), {name: ran_s(pid) for name, pid in pids.items()}
        while time.monotonic() < began + for_s:
            power_mw = sum(self.box.draws_w().values()) / 1e6
            if self.event.due.timestamp() < time.time() < self.event.end.timestamp() - 0.5:
                self.power_mw.append(power_mw)
            least = {name: min(least[name], allowed(pid)) for name, pid in pids.items()}
            time.sleep(0.2)
        took_s = time.monotonic() - began
        ran = {name: (ran_s(pid) - before[name]) / took_s for name, pid in pids.items()}
        return {name: Speed(round(ran[name], 3), least[name]) for name in SPINNERS}

    def _fill_the_site(self) -> None:
        whole = {"resources": {"limits": {"cpu": "1"}, "requests": {"cpu": "10m"}}}
        for name, node, namespace in zip(SPINNERS[2:], NODES, ("batch", GOLD), strict=True):
            spec = pod_spec(spin(name), whole, nodeName=node)
            create(pod(name, spec), f"--namespace={namespace}")
        submit = self.slurm.submit
        self.jobs = [submit(spin("slurm-plain"), "--time=30")]
        self.jobs += [submit(spin("slurm-floor"), f"--comment=wattlease:least_speed={FLOOR}")]
        self.jobs += [submit("sleep 9999") for _ in self.servers[3:]]
        busy = len(self.jobs) + len(NODES)
        eventually(lambda: self.box.client.jobs(state="running").total == busy, 120)

    def _accept(self) -> None:
        client = self.box.client

        def is_measured() -> bool:
            status = client.status()
            return status.steady and all(each.lag_s is not None for each in status.throttles)

        eventually(lambda: time.sleep(0.5) or is_measured(), 180)
        time.sleep(BASELINE_S)
        self.offer_mw = client.preview_event(EventRequest("?", 10, HOLD_S, drop_mw=9)).feasible_mw
        request = EventRequest("event", 10, HOLD_S, drop_mw=0.98 * self.offer_mw)
        self.event = client.submit_event(request)
        assert self.event.result == "accepted", self.event

    def _go_through_the_event(self, active: list[subprocess.Popen]) -> None:
        box = self.box
        self.speeds(self.event.due.timestamp() - time.time())
        self.queued = self.slurm.submit("sleep 1", "--comment=wattlease:pause=never")
        create(pod("gated", pod_spec("sleep 9999", {"resources": {}})))
        self.in_event = self.speeds(12)
        self.stopped = [x for x in procfs.everything() if x.state == "T"]
        for adapter in active:
            adapter.kill()
        leader = box.client.status().leader
        box.begin_fault("kill", leader)
        self.in_failover = self.speeds(15)
        others = [x.name for x in box.cluster.site.controllers if x.name != leader]
        box.begin_fault("kill", *others)
        self.speeds(box.cluster.site.timing.lease_s + 1)
        self.after_lapse = self.speeds(12)
        self.waited = self.slurm.show(self.queued, "JobState"), get("pod/gated")["status"]["phase"]
        box.end_fault("kill", leader)
        box.end_fault("kill", *others)
        self.speeds(self.event.end.timestamp() - time.time())

    def _wind_up(self) -> None:
        eventually(lambda: all(x.action == "none" for x in self.box.client.jobs().items), 90)
        self.afterwards = self.speeds(5)


@pytest.fixture(scope="module")
def story():
    folder = Path(tempfile.mkdtemp())
    tables = sections(folder) | {"slurm": {}}
    del tables["jobs"]["probe_by_slices"]  # So a throttle counts only if it is a quota.
    namespaces = {"batch": {}, GOLD: {"least_speed": FLOOR}}
    tables["kubernetes"] = {"namespaces": namespaces, "servers": ",".join(NODES)}
    with Sandbox(SITE, folder / "logs", Options(real_jobs=True, sections=tables)) as box:
        story = BothStory(box, folder)
        story.play()
        peak = max(story.power_mw) / story.event.target_mw
        print(f"{story.offer_mw=} {peak=:.1%} {story.in_event=} {story.in_failover=}")
        print(f"{story.after_lapse=} {story.afterwards=}")
        yield story


def test_the_event_is_kept_though_both_adapters_and_then_every_controller_are_killed(story):
    assert len(story.power_mw) > HOLD_S
    assert max(story.power_mw) <= 1.03 * story.event.target_mw


@pytest.mark.parametrize("when", ["in_event", "in_failover", "after_lapse"])
@pytest.mark.parametrize("scheduler", ["slurm", "pod"])
def test_quotas_slow_both_schedulers_jobs_but_none_under_its_floor(story, scheduler, when):
    plain, floor = (getattr(story, when)[f"{scheduler}-{kind}"] for kind in ("plain", "floor"))
    assert 0 < plain.ran < 0.35 and 0.9 * LEAST_RUN < plain.allowed < 0.35
    assert floor.ran < 0.9 and FLOOR <= floor.allowed < 0.9 and not story.stopped


def test_both_schedulers_starts_wait_for_the_events_end(story):
    assert story.waited == ("PENDING", "Pending")
    story.slurm.wait_for("COMPLETED", story.queued, timeout_s=90)
    kubectl("wait", "--for=condition=Ready", "pod/gated", "--timeout=90s")


def test_every_job_lives_and_gets_its_whole_core_back(story):
    story.slurm.wait_for("RUNNING", *story.jobs, timeout_s=0)
    assert {speed.allowed for speed in story.afterwards.values()} == {1}
    assert story.slurm.show(story.jobs[0], "TimeLimit") > "00:30:00"
