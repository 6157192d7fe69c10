"""Jobs of mixed sizes come and go on real kubelets, under an event and a called reserve.

The adapter is killed at random meanwhile. `real_clusters.py` runs this.
"""

import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random

import pytest

from tests.adapters.kubernetes.bed import create, get, install, job, kubectl, pod, pod_spec
from tests.adapters.kubernetes.event_story import NODES, SERVERS, SITE, mounting, sections, work
from tests.runner.harness import eventually
from tests.runner.sites import BASELINE_S, command_line
from wattlease.config import sitefile
from wattlease.model.api import EventRequest
from wattlease.model.jobs import JobSpec
from wattlease.model.reserves import ReserveRequest
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox

JOBS, HOLD_S = 14, 130
DROP_MW, RESERVE_MW = 0.018, 0.006


class Churn:
    def __init__(self, box, folder):
        self.box, self.client, self.folder, self.rng = box, box.client, folder, Random(1)
        (folder / "site.toml").write_text(sitefile.dumps(box.cluster.site), "utf-8")
        options = f"--site={folder}/site.toml", f"--kubeconfig={install(folder)}"
        self._command = command_line(box, "kubernetes", *options)
        self.adapters = [subprocess.Popen(self._command) for _ in range(2)]
        self.pods_of, self.power_mw = {}, {}

    def fill(self):
        client = self.client
        for node in NODES:
            create(pod(f"base-{node}", pod_spec("sleep 9999", nodeName=node)))
        eventually(lambda: client.jobs(state="running").total == len(NODES), 120)
        for number in range(SERVERS - len(NODES)):
            client.submit_job(f"own-{number}", JobSpec("w", ("sleep", "9999"), weight=100))
        eventually(lambda: client.jobs(state="running").total == SERVERS, 120)

        def is_measured():
            status = client.status()
            return status.steady and all(each.lag_s is not None for each in status.throttles)

        eventually(lambda: time.sleep(0.5) or is_measured(), 240)
        time.sleep(BASELINE_S)

    def promise(self):
        now = datetime.now(UTC)
        reserve = ReserveRequest("reserve", RESERVE_MW, now, now + timedelta(hours=9), 10, 30)
        assert self.client.book_reserve(reserve).result == "accepted"
        self.event = self.client.submit_event(EventRequest("event", 10, HOLD_S, drop_mw=DROP_MW))
        assert self.event.result == "accepted", self.event
        threading.Thread(target=self._watch, daemon=True).start()

    def come_and_go(self):
        for number in range(JOBS):
            self._submit(f"job-{number}")
            if number == JOBS // 2:
                self.client.call_reserve("reserve")
                self.called_at = time.time()
            time.sleep(self.rng.uniform(0, 2 * HOLD_S / JOBS))
            victim = self.adapters.pop(self.rng.randrange(2))
            victim.kill()
            victim.wait()
            self.adapters.append(subprocess.Popen(self._command))
        time.sleep(max(self.event.end.timestamp() - time.time(), 0))
        with suppress(PermissionError):  # The test says which has failed.
            kubectl("wait", "--for=condition=Complete", "jobs", "--all", "--timeout=120s")

    def peak_mw(self, since, until):
        return max(mw for at, mw in self.power_mw.items() if since < at < until)

    def _submit(self, name):
        rng, (mounts, volumes) = self.rng, mounting(self.folder)
        cpu = {"cpu": rng.choice(["50m", "200m", "700m"])}
        resources = {"requests": cpu, "limits": rng.choice([cpu, cpu, {}])}
        note = f">> {self.folder}/{name}"
        script = f"echo began {note}; {work(rng.choice([1, 4, 8]))}; echo done {note}"
        spec = pod_spec(script, mounts | {"resources": resources}, **volumes)
        pods = self.pods_of[name] = rng.choice([1, 1, 2, 3])
        deadline = rng.choice([{}, {"activeDeadlineSeconds": 60}])
        create(job(name, spec, parallelism=pods, completions=pods, **deadline))

    def _watch(self):
        while time.time() < self.event.end.timestamp():
            self.power_mw[time.time()] = sum(self.box.draws_w().values()) / 1e6
            time.sleep(0.13)


@pytest.mark.timeout(840)
def test_every_job_runs_once_and_both_promises_are_kept():
    folder = Path(tempfile.mkdtemp())
    with Sandbox(SITE, folder / "logs", Options(real_jobs=True, sections=sections(folder))) as box:
        churn = Churn(box, folder)
        try:
            churn.fill()
            churn.promise()
            churn.come_and_go()
        finally:
            for adapter in churn.adapters:
                adapter.kill()
                adapter.wait()
        event, [firing] = churn.event, box.client.reserve("reserve").firings
        peak_mw = churn.peak_mw(event.due.timestamp(), event.end.timestamp())
        fired_mw = churn.peak_mw(churn.called_at + 10, churn.called_at + 29)
        print(f"{peak_mw=:.4f} of {event.target_mw:.4f}, {fired_mw=:.4f},", firing)
    done = {x["metadata"]["name"]: x["status"].get("succeeded") for x in get("jobs")["items"]}
    assert done == churn.pods_of
    for name, pods in churn.pods_of.items():
        assert (
            sorted((folder / name).read_text("utf-8").split()) == ["began"] * pods + ["done"] * pods
        )
    assert peak_mw <= 1.03 * event.target_mw
    assert fired_mw <= 1.03 * (firing.baseline_mw - firing.owed_mw)
