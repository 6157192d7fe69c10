"""A real control plane in namespaces of its own, and what tests do inside it."""

import json
import os
import subprocess
import sys
from pathlib import Path

from tests.runner.harness import REPOSITORY, eventually

PROGRAMS = REPOSITORY / ".venv/kubernetes"
"""Made by `make .venv/kubernetes/installed`."""
NAMESPACE = "batch"
POLICIES_ON = (
    "--feature-gates MutatingAdmissionPolicy=true"
    " --runtime-config admissionregistration.k8s.io/v1beta1=true"
)


def in_a_cluster(command: list[str], nodes: list[str], **variables: str) -> list[str]:
    """The command line that runs `command` beside a control plane, and a kubelet for each node."""
    debian = PROGRAMS / "debian"
    variables |= {
        "K8S_BIN": PROGRAMS / "bin",
        "CONTAINERD_BIN": debian / "usr/bin",
        "RUNC_BIN": debian / "usr/sbin",
        "CNI_BIN": debian / "usr/lib/cni",
        "BUSYBOX_BIN": debian / "bin",
        "NODES": len(nodes),
        "NODE_NAMES": " ".join(nodes),
        "APISERVER_FLAGS": POLICIES_ON,
    }
    script = str(Path(__file__).with_name("cluster_up.sh"))
    return ["env", *(f"{key}={x}" for key, x in variables.items()), "bash", script, *command]


def run_inside(file, nodes, **variables):
    pytest_there = [sys.executable, "-m", "pytest", "-q", "-rfEP", "-p", "no:cacheprovider"]
    command = in_a_cluster([*pytest_there, str(Path(__file__).with_name(file))], nodes, **variables)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as script:
        try:
            output = script.communicate()[0]
        finally:
            script.terminate()  # After a SIGKILL it could not remove its cgroups.
    print(output.decode(errors="replace"))
    assert script.returncode == 0


def admin_kubeconfig() -> Path:
    if os.uname().nodename != "control" or "D" not in os.environ:
        raise RuntimeError("this runs only in the cluster that cluster_up.sh starts")
    return Path(os.environ["D"], "admin.conf")


def kubectl(*words: str, given: object = None) -> str:
    command = ["kubectl", f"--kubeconfig={admin_kubeconfig()}", f"--namespace={NAMESPACE}", *words]
    done = subprocess.run(command, input=json.dumps(given), capture_output=True, text=True)
    if done.returncode:
        raise PermissionError(done.stderr)
    return done.stdout


def create(manifest: dict, *options: str) -> dict:
    return json.loads(kubectl("create", "-f-", "-ojson", *options, given=manifest))


def get(*words: str) -> dict:
    return json.loads(kubectl("get", "-ojson", *words))


def install(folder: Path) -> Path:
    """The manual's steps. Gives the adapter's kubeconfig, which has only the manifests' rights."""
    kubectl("apply", "--namespace=wattlease", "-f", str(REPOSITORY / "deploy/kubernetes"))
    kubectl("create", "namespace", NAMESPACE)
    eventually(lambda: get("serviceaccounts")["items"])
    eventually(lambda: get("secret/adapter", "--namespace=wattlease").get("data"))
    manual = (REPOSITORY / "docs/kubernetes.md").read_text("utf-8")
    script = manual.split("```sh")[1].split("```")[0]
    script = script.replace("/etc/wattlease", str(folder)).replace("API_SERVER", "127.0.0.1")
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)
    return folder / "kubeconfig"


def pod_spec(script: str, container: dict | None = None, **fields) -> dict:
    usual = {
        "name": "main",
        "image": "test/busybox:1",
        "command": ["sh", "-c", script],
        "resources": {"limits": {"cpu": "50m"}, "requests": {"cpu": "10m"}},
    }
    return {"containers": [usual | (container or {})], "terminationGracePeriodSeconds": 1} | fields


def pod(name: str, spec: dict) -> dict:
    return {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": name}, "spec": spec}


def job(name: str, spec: dict, **fields) -> dict:
    template = {"metadata": {"labels": {"app": name}}, "spec": spec | {"restartPolicy": "Never"}}
    whole = {"template": template, "backoffLimit": 0} | fields
    return {"apiVersion": "batch/v1", "kind": "Job", "metadata": {"name": name}, "spec": whole}


def replicated(kind: str, name: str, spec: dict, **fields) -> dict:
    labels = {"app": name}
    template = {"metadata": {"labels": labels}, "spec": spec}
    whole = {"selector": {"matchLabels": labels}, "template": template} | fields
    return {"apiVersion": "apps/v1", "kind": kind, "metadata": {"name": name}, "spec": whole}
