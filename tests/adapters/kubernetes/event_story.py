"""One event on two real nodes, with a pod for each way in which slices could kill one.

The watts are simulated. The site's other servers run jobs of its own.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from importlib.metadata import distribution
from pathlib import Path

from tests.adapters.kubernetes.bed import create, get, job, kubectl, pod, pod_spec, replicated
from tests.runner.harness import REPOSITORY, eventually
from tests.runner.sites import BASELINE_S, SCENARIO, command_line
from wattlease.config import sitefile
from wattlease.model.api import EventRequest
from wattlease.model.jobs import JobSpec
from wattlease.runner import procfs
from wattlease.runner.folders import PodAccess
from wattlease.runner.pods import NodePods
from wattlease.runner.slicing import FOLDER_VARIABLE
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import parse

SERVERS = 14
SITE = parse(SCENARIO.replace("= 0.02", "= 0.06").replace("count = 8", f"count = {SERVERS}"))
NODES = [server.name for server in Genesis(SITE).site.servers[:2]]
DROP_MW = 0.018
"""The slices of five servers."""
HOLD_S = 75
KUBELET_GRACE_S = 200
TIME_TO_START_S = 25
"""What the probe of a container that starts in 10 s allows it, as its owner wrote it."""
DDP = REPOSITORY / "tests/runner/programs/plain_ddp.py"
SERVE = "echo ok > /tmp/index.html; exec httpd -f -p 80 -h /tmp"
HTTP = {"httpGet": {"port": 80}, "periodSeconds": 2}


def work(seconds: float) -> str:
    """It takes about four times as long in slices, which are much longer than its sleeps."""
    return f"for i in $(seq {round(90 * seconds)}); do sleep 0.01; done"


def sections(folder: Path) -> dict:
    """The site's tables. Agents stand outside the nodes, and reach each by its folders."""
    for number, name in enumerate(NODES, 1):
        (folder / f"{name}.conf").symlink_to(Path(os.environ["D"], f"n{number}.conf"))
    paths = {"kubeconfig": f"{folder}/{{server}}.conf", "pod_cgroup_root": "/{server}"}
    kubernetes = {"namespaces": {"batch": {}}, "kubelet_grace_s": KUBELET_GRACE_S}
    return {"kubernetes": kubernetes, "jobs": paths | {"cgroups": False, "probe_by_slices": True}}


def mounting(*folders: str | Path) -> tuple[dict, dict]:
    """What a container, and its pod, need to see these folders of the host."""
    named = {f"host{number}": str(path) for number, path in enumerate(dict.fromkeys(folders))}
    mounts = [{"name": name, "mountPath": path} for name, path in named.items()]
    volumes = [{"name": name, "hostPath": {"path": path}} for name, path in named.items()]
    return {"volumeMounts": mounts}, {"volumes": volumes}


class EventStory:
    def __init__(self, box, folder: Path, kubeconfig: Path) -> None:
        self.box, self.folder = box, folder
        site_file = folder / "site.toml"
        site_file.write_text(sitefile.dumps(box.cluster.site), "utf-8")
        options = f"--site={site_file}", f"--kubeconfig={kubeconfig}"
        self._adapter = command_line(box, "kubernetes", *options)
        self._uids: dict[str, str] = {}
        self._frozen_looks: Counter[str] = Counter()
        self.power_mw: list[float] = []
        """The truth, from the event's deadline to its end."""

    def play(self) -> None:
        active = subprocess.Popen(self._adapter)
        eventually(lambda: not self.box.client.status().scheduler_silent, 60)
        standby = subprocess.Popen(self._adapter)
        try:
            self._fill_the_site()
            self._accept()
            watching = threading.Thread(target=self._watch)
            watching.start()
            self._go_through_the_event(active)
            watching.join()
            self._wind_up()
        finally:
            active.kill()
            standby.kill()

    def figures(self) -> str:
        peak, jobs = max(self.power_mw) / self.event.target_mw, len(self.done_in_event)
        starts_s = [self.last_start_s(name) for name in ("starter", "crasher", "relapser")]
        return f"{peak=:.1%} of the target, {jobs=} done, {self.sliced_steps=}, {starts_s=}"

    def was_sliced(self, name: str) -> list[bool]:
        """For each pod whose name begins so."""
        return [self._frozen_looks[uid] > 0 for x, uid in self._uids.items() if x.startswith(name)]

    def gang_steps(self) -> int:
        return 10 * self.gang_output(0).count("step")

    def gang_output(self, rank: int) -> str:
        path = self.folder / f"rank{rank}"
        return path.read_text("utf-8") if path.exists() else ""

    def frozen_now(self, *nodes: str) -> set[str]:
        frozen = set()
        for node in nodes or NODES:
            for uid, path in NodePods(PodAccess("", node)).cgroups().items():
                with suppress(OSError):
                    frozen.update([uid] * int((path / "cgroup.freeze").read_bytes()))
        return frozen

    def _spec(self, script: str, container: dict | None = None, **fields) -> dict:
        mounts, volumes = mounting(self.folder)
        container = mounts | {"workingDir": str(self.folder)} | (container or {})
        return pod_spec(script, container, **volumes | fields)

    def _gang(self) -> dict:
        python = sys.base_prefix, sys.prefix, str(distribution("torch").locate_file(""))
        mounts, volumes = mounting("/usr", *python, DDP.parent, self.folder)
        script = (
            "export RANK=$JOB_COMPLETION_INDEX WORLD_SIZE=2 MASTER_PORT=2000 USER=root;"
            "export GLOO_SOCKET_IFNAME=eth0; hostname -i > address$RANK;"
            "until [ -s address0 -a -s address1 ]; do sleep 0.2; done;"
            f"MASTER_ADDR=$(cat address0) exec {sys.executable} {DDP} 60 999999 stop > rank$RANK"
        )
        container = mounts | {"resources": {"limits": {"cpu": "300m"}}}
        apart = {"labelSelector": {"matchLabels": {"app": "gang"}}}
        apart["topologyKey"] = "kubernetes.io/hostname"
        affinity = {"podAntiAffinity": {"requiredDuringSchedulingIgnoredDuringExecution": [apart]}}
        spec = self._spec(script, container, affinity=affinity, **volumes)
        return job("gang", spec, completionMode="Indexed", completions=2, parallelism=2)

    def _slow_starter(self, name: str, kind: str = "startupProbe") -> dict:
        """It notes when each start begins and ends, and exits when it finds its `.crash` file."""
        action = {"httpGet" if kind == "startupProbe" else "tcpSocket": {"port": 80}}
        probe = action | {"periodSeconds": 1, "failureThreshold": TIME_TO_START_S}
        note = f"date +%s >> {name}.starts"
        script = (
            f"{note}; {work(10)}; echo ok > /tmp/index.html; httpd -p 80 -h /tmp; {note};"
            f"until rm {name}.crash 2>/dev/null; do sleep 0.5; done"
        )
        return pod(name, self._spec(script, {kind: probe}))

    def last_start_s(self, name: str) -> int:
        *_, began, ended = map(int, (self.folder / f"{name}.starts").read_bytes().split())
        return ended - began

    def _fill_the_site(self) -> None:
        client, spec = self.box.client, self._spec
        patient = dict.fromkeys(("livenessProbe", "readinessProbe"), HTTP | {"timeoutSeconds": 3})
        command = {"exec": {"command": ["sh", "-c", work(1)]}, "timeoutSeconds": 4}
        saver = f"trap '{work(8)}; touch saved; exit' TERM; while :; do sleep 0.2; done"
        freezable = pod("freezable", spec(SERVE, patient))
        freezable["metadata"]["annotations"] = {"wattlease/pause": "freeze"}
        for manifest in (
            self._gang(),
            replicated("Deployment", "patient", spec(SERVE, patient), replicas=2),
            replicated("Deployment", "hasty", spec(SERVE, {"livenessProbe": HTTP})),
            replicated("DaemonSet", "daemon", spec("sleep 9999")),
            pod("exec", spec("sleep 9999", {"livenessProbe": command | {"periodSeconds": 5}})),
            pod("saver", spec(saver, terminationGracePeriodSeconds=20, nodeName=NODES[0])),
            pod("restarter", spec("until rm restart 2>/dev/null; do sleep 0.5; done")),
            self._slow_starter("crasher"),
            self._slow_starter("relapser", "livenessProbe"),
            freezable,
        ):
            create(manifest)
        create(pod("outsider", spec("sleep 9999")), "--namespace=default")
        eventually(lambda: client.jobs(state="running").total == len(NODES), 120)
        for number in range(SERVERS - len(NODES)):
            client.submit_job(f"own-{number}", JobSpec("w", ("sleep", "9999"), weight=100))
        kubectl("wait", "--for=condition=Ready", "pods", "--all", "--timeout=120s")
        eventually(self.gang_steps, 120)
        eventually(lambda: client.jobs(state="running").total == SERVERS)
        create(job("backlog", spec(work(2), nodeSelector={"has": "room"})))
        self._note_pods()

    def _accept(self) -> None:
        client = self.box.client

        def is_measured() -> bool:
            status = client.status()
            return status.steady and all(each.lag_s is not None for each in status.throttles)

        eventually(lambda: time.sleep(0.5) or is_measured(), 180)
        time.sleep(BASELINE_S)
        request = EventRequest("event", 10, HOLD_S, drop_mw=DROP_MW)
        eventually(lambda: time.sleep(0.5) or client.preview_event(request).accepted, 60)
        self.gate_before = self.gate()
        self.event = client.submit_event(request)
        self.gate_at_acceptance = self.gate()
        assert self.event.result == "accepted", self.event

    def gate(self) -> str:
        return get("configmap/gate", "--namespace=wattlease").get("data", {}).get("namespaces", "")

    def _watch(self) -> None:
        while (before := time.time()) < self.event.end.timestamp():
            self._frozen_looks.update(self.frozen_now())
            power_mw = sum(self.box.draws_w().values()) / 1e6
            if self.event.due.timestamp() < before and time.time() < self.event.end.timestamp():
                self.power_mw.append(power_mw)
            time.sleep(0.13)

    def _go_through_the_event(self, active: subprocess.Popen) -> None:
        create(self._slow_starter("starter"))
        create(job("timed", self._spec(work(25)), activeDeadlineSeconds=45))
        own_deadline = self._spec(work(12), activeDeadlineSeconds=35, restartPolicy="Never")
        create(pod("hurried", own_deadline))
        kubectl("label", f"node/{NODES[1]}", "has=room")
        self._come_and_go(range(3))
        first_step = self.gang_steps()
        active.kill()
        self.box.begin_fault("kill", self.box.client.status().leader)
        self.box.begin_fault("kill", NODES[0])
        procfs.send(self._slicers(NODES[0])[:1], signal.SIGKILL)
        kubectl("delete", "pod/saver", "--wait=false")
        for name in ("crasher.crash", "relapser.crash", "restart"):
            (self.folder / name).touch()
        self._come_and_go(range(3, 4))
        looks = self._frozen_looks[self._uids["saver"]]
        self._come_and_go(range(4, 6))
        self.saved_in_slices = self._frozen_looks[self._uids["saver"]] > looks
        self.box.end_fault("kill", NODES[0])
        self._come_and_go(range(6, 10))
        self._kill_both_slicers_in_a_stop(NODES[1])
        self._come_and_go(range(10, 14))
        self.sliced_steps = self.gang_steps() - first_step
        jobs = get("jobs")["items"]
        self.done_in_event = {x["metadata"]["name"] for x in jobs if x["status"].get("succeeded")}

    def _kill_both_slicers_in_a_stop(self, node: str) -> None:
        slicers = self._slicers(node)
        eventually(lambda: not self.frozen_now(node))
        eventually(lambda: self.frozen_now(node))
        procfs.send(slicers, signal.SIGKILL)

    def _slicers(self, node: str) -> list[procfs.Process]:
        folders = {x: procfs.variable(x.pid, FOLDER_VARIABLE) or b"" for x in procfs.everything()}
        slicers = [x for x, folder in folders.items() if bytes(self.box.disk(node)) in folder]
        assert slicers
        return slicers

    def _come_and_go(self, numbers: range) -> None:
        for number in numbers:
            create(job(f"lone-{number}", self._spec(work(2))))
            time.sleep(5)

    def _wind_up(self) -> None:
        (self.folder / "stop").touch()
        with suppress(PermissionError):  # A test says which has failed.
            kubectl("wait", "--for=condition=Complete", "jobs", "--all", "--timeout=90s")
            kubectl("wait", "--for=condition=Ready", "pod/starter", "pod/crasher", "--timeout=90s")
        self._note_pods()

    def _note_pods(self) -> None:
        pods = get("pods", "--all-namespaces")["items"]
        self._uids |= {each["metadata"]["name"]: each["metadata"]["uid"] for each in pods}
