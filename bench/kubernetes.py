"""Whether `wattlease kubernetes` keeps up on one core, with 20,000 pods and 50 changes a second.

    make .venv/kubernetes/installed; python bench/kubernetes.py [--nodes 1000] [--pods 20000]

As root. It starts a real API server with no kubelets, a real cluster whose servers are simulated,
and the adapter, held to one core. This program writes the pods as a scheduler and kubelets would.
A change is a pod that is made, that begins to run, or that is deleted. Every node has one rank of
a gang of eight, and its other pods are lone ones.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import httpx
import psutil
import shared

sys.path.insert(0, str(Path(__file__).parents[1]))

from tests.adapters.kubernetes import bed
from tests.runner.harness import REPOSITORY, eventually
from tests.runner.sites import SCENARIO, command_line
from wattlease.config import sitefile
from wattlease.kube.logins import log_in
from wattlease.model.api import EventRequest
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.scenario.schema import parse

PODS = f"/api/v1/namespaces/{bed.NAMESPACE}/pods"
GANG = 8
WATCHED_S = 60
TRIALS = 8
RUNNING = {"running": {"startedAt": "2026-01-01T00:00:00Z"}}


class Writer:
    def __init__(self, nodes):
        server, context, token = log_in(bed.admin_kubeconfig())
        headers = {"Authorization": f"Bearer {token}"}
        self._http = httpx.Client(base_url=server, verify=context, headers=headers, timeout=60)
        self.nodes, self.changes = nodes, 0

    def send(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        content, headers = body and json.dumps(body), {"Content-Type": kind}
        self._http.request(method, path, content=content, headers=headers).raise_for_status()
        self.changes += 1

    def add_node(self, name):
        node = {"metadata": {"name": name}, "status": {"allocatable": {"cpu": "1"}}}
        self.send("POST", "/api/v1/nodes", node)

    def add_pod(self, number, **annotations):
        spec = bed.pod_spec("sleep 9999", nodeName=self.nodes[number % len(self.nodes)])
        pod = bed.pod(f"pod-{number}", spec)
        if 0 <= number < len(self.nodes):
            annotations["wattlease/gang"] = f"gang-{number // GANG}"
        pod["metadata"]["annotations"] = annotations
        self.send("POST", PODS, pod)
        container = {"name": "main", "ready": True, "started": True, "state": RUNNING}
        status = {"phase": "Running", "containerStatuses": [container]}
        self.send("PATCH", f"{PODS}/pod-{number}/status", {"status": status})

    def replace_pod(self, old, new):
        self.send("DELETE", f"{PODS}/pod-{old}?gracePeriodSeconds=0")
        self.add_pod(new)

    def churn(self, pods, changes_per_s, stop):
        began = time.monotonic()
        with ThreadPoolExecutor(8) as pool:
            for turn in count():
                if stop.wait(began + 3 * turn / changes_per_s - time.monotonic()):
                    return
                pool.submit(self.replace_pod, len(self.nodes) + turn, pods + turn)


def fill(writer, pods):
    bed.kubectl("apply", "--namespace=wattlease", "-f", str(REPOSITORY / "deploy/kubernetes"))
    bed.kubectl("create", "namespace", bed.NAMESPACE)
    bed.kubectl("create", "serviceaccount", "default")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(writer.add_node, writer.nodes))
        list(pool.map(writer.add_pod, range(pods)))


def seconds_to_amend(box, writer, trial):
    """From a pod that allows no throttle to the cluster's knowing of it."""
    [job] = box.client.jobs(state="running", search=writer.nodes[-trial]).items
    writer.add_pod(-trial, **{"wattlease/pause": "never"})
    began = time.monotonic()
    eventually(lambda: box.client.job(job.id).spec.tenants != job.spec.tenants, 60)
    return time.monotonic() - began


def seconds_to_accept(box, table):
    """A one-second event, whose answer waits for the gate to close."""
    began = time.monotonic()
    event = box.client.submit_event(EventRequest("quick", 1, 10, drop_mw=0.1))
    table.require(event.result == "accepted", f"the event was refused: {event.reason}")
    return time.monotonic() - began


def watch(box, writer, adapter, given, table):
    stop = threading.Event()
    threading.Thread(target=writer.churn, args=(given.pods, given.changes, stop)).start()
    try:
        began, used_s, changes = time.monotonic(), sum(adapter.cpu_times()[:2]), writer.changes
        for trial in range(1, TRIALS + 1):
            time.sleep(WATCHED_S / TRIALS)
            table.add("from a pod to its amendment", seconds_to_amend(box, writer, trial), "s")
        took_s = time.monotonic() - began
        table.add("changes a second", (writer.changes - changes) / took_s, worst=min)
        table.add("the adapter's core", (sum(adapter.cpu_times()[:2]) - used_s) / took_s, "%")
        table.add("the adapter's memory", adapter.memory_info().rss / 1e6, "MB")
        table.add("from an event to its acceptance", seconds_to_accept(box, table), "s")
        table.add("jobs ever registered", box.client.jobs().total)
    finally:
        stop.set()


def measure(given):
    table, folder = shared.Table(given), Path(tempfile.mkdtemp())
    text = SCENARIO.replace("= 0.02", "= 1").replace("count = 8", f"count = {given.nodes}")
    options = Options(sections={"kubernetes": {"namespaces": {bed.NAMESPACE: {}}}})
    with Sandbox(parse(text), folder / "logs", options) as box:
        writer = Writer([server.name for server in box.cluster.site.servers])
        fill(writer, given.pods)
        (folder / "site.toml").write_text(sitefile.dumps(box.cluster.site), "utf-8")
        words = f"--site={folder}/site.toml", f"--kubeconfig={bed.admin_kubeconfig()}"
        one_core = "taskset", "-c", str(max(os.sched_getaffinity(0)))
        began, command = time.monotonic(), command_line(box, "kubernetes", *words)
        adapter = psutil.Popen([*one_core, *command], stderr=subprocess.DEVNULL)
        jobs = box.client.jobs
        eventually(lambda: time.sleep(0.5) or jobs(state="running").total == given.nodes, 300)
        table.add("from its start until every node is registered", time.monotonic() - began, "s")
        watch(box, writer, adapter, given, table)
    table.finish()


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--nodes", type=shared.positive, default=1000)
    parser.add_argument("--pods", type=shared.positive, default=20_000)
    parser.add_argument("--changes", type=shared.positive, default=50, help="in each second")
    given = parser.parse_args()
    if "BARE" not in os.environ:
        os.execvp("env", bed.in_a_cluster([sys.executable, *sys.argv], [], BARE="1"))
    measure(given)


if __name__ == "__main__":
    main()
