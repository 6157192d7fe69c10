"""A slicer's brake, with folders for cgroups and a stand-in for the API server on loopback."""

import json
import ssl
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import pytest
import trustme

from tests.adapters.kubernetes.test_kubelet_grace import kubelet
from tests.adapters.kubernetes.test_pods import PROBED, STARTED, USUAL, ended_by_its_kubelet, pod
from tests.runner.harness import eventually
from wattlease.kube.logins import log_in
from wattlease.model.jobs import Tenants
from wattlease.runner.folders import PodAccess, RankFolder
from wattlease.runner.pod_brake import PodBrake


class Answers(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.statuses.append(status := self.server.status)
        self.send_response(status)
        self.end_headers()
        if "watch" in self.path:
            time.sleep(0.1)
            while self.server.changes:
                self.wfile.write(msgspec.json.encode(self.server.changes.pop(0)) + b"\n")
            return
        items = self.server.pods
        self.wfile.write(
            msgspec.json.encode({"metadata": {"resourceVersion": "1"}, "items": items})
        )

    def log_message(self, *_):
        pass


class OnePodNode:
    """It logs in as a kubelet does, with its certificate and key in one file."""

    def __init__(self, folder):
        authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        authority.issue_cert("127.0.0.1").configure_cert(context)
        authority.configure_trust(context)
        context.verify_mode = ssl.CERT_REQUIRED
        self.api = ThreadingHTTPServer(("127.0.0.1", 0), Answers)
        self.api.socket = context.wrap_socket(self.api.socket, server_side=True)
        self.api.status, self.api.statuses = 200, []
        self.api.pods, self.api.changes = [pod(**PROBED)], []
        threading.Thread(target=self.api.serve_forever, args=(0.05,), daemon=True).start()
        authority.cert_pem.write_to_path(folder / "ca.pem")
        authority.issue_cert("g1").private_key_and_cert_chain_pem.write_to_path(folder / "g1.pem")
        self.kubeconfig = folder / "kubelet.conf"
        self.write_login({"client-certificate": "g1.pem", "client-key": "g1.pem"})
        self.access = PodAccess(str(self.kubeconfig), "/")
        self.container = folder / "pod/cri-containerd-c0ffee.scope"
        self.container.mkdir(parents=True)
        self.rank = RankFolder(folder / "rank")
        self.rank.prepare()
        self.rank.write_tenants(Tenants(("batch",)))
        self.start_brake(kubelet(folder / "usual", ""))

    def start_brake(self, its_kubelet):
        self.brake = PodBrake(self, self.rank, "g1", USUAL, lambda: [its_kubelet])

    def write_login(self, user):
        server = f"https://127.0.0.1:{self.api.server_port}"
        tables = {
            "context": {"cluster": "it", "user": "it"},
            "cluster": {"server": server, "certificate-authority": "ca.pem"},
            "user": user,
        }
        config = {f"{kind}s": [{"name": "it", kind: table}] for kind, table in tables.items()}
        self.kubeconfig.write_text(json.dumps(config | {"current-context": "it"}), "utf-8")

    def cgroups(self):
        return {"p": self.container.parent}

    def hears(self, kind, changed):
        """The listing must change too, since the brake lists again after any fault."""
        by_uid = {each.metadata.uid: each for each in (*self.api.pods, changed)}
        if kind == "DELETED":
            del by_uid[changed.metadata.uid]
        self.api.pods = list(by_uid.values())
        self.api.changes.append({"type": kind, "object": changed})
        eventually(lambda: self.brake._mirror.items() == self.api.pods)

    def stops_its_pod(self):
        gripped, freezer = self.brake.hold(True, True), self.container.with_name("cgroup.freeze")
        assert gripped == (freezer.exists() and freezer.read_bytes() == b"1")
        return gripped


@pytest.fixture
def node(tmp_path):
    node = OnePodNode(tmp_path)
    eventually(node.stops_its_pod)
    yield node
    node.brake.close()
    node.api.shutdown()
    node.api.server_close()


@pytest.mark.parametrize("status", [503, 403])
def test_with_no_api_server_or_no_login_slices_go_on_though_a_container_restarts(node, status):
    node.api.status = status
    eventually(lambda: node.api.statuses.count(status) > 1)
    assert node.stops_its_pod()
    node.container.rmdir()
    assert node.stops_its_pod()


@pytest.mark.parametrize("fields", [{}, PROBED])
def test_a_pod_stays_sliced_as_it_restarts(node, fields):
    node.hears("MODIFIED", pod(status={"started": False}, **fields))
    node.container.rmdir()
    assert node.stops_its_pod()


def test_a_pod_stays_sliced_while_its_kubelet_ends_it(node):
    node.hears("MODIFIED", ended_by_its_kubelet(pod(**PROBED)))
    assert node.stops_its_pod()


def test_a_deleted_pod_stays_sliced_until_its_cgroup_has_gone(node):
    ending = pod(deletionTimestamp=STARTED, **PROBED)
    node.hears("MODIFIED", ending)
    assert node.stops_its_pod()
    node.container.rmdir()
    assert node.stops_its_pod()
    node.hears("DELETED", ending)  # With --force, the API server forgets it while it still runs.
    node.brake.hold(False, True)
    assert node.stops_its_pod()


def test_a_node_whose_kubelet_times_saves_slices_only_once_the_site_says_so(node, tmp_path):
    node.brake.hold(False, False)
    node.brake.close()
    node.start_brake(kubelet(tmp_path / "timing", "shutdownGracePeriod: 3m"))
    eventually(lambda: node.brake._mirror.items() and "180" in node.brake._doubt)
    assert not node.stops_its_pod()
    node.rank.write_tenants(Tenants(("batch",), revision=1, kubelet_grace_s=180))
    eventually(node.stops_its_pod)


def test_a_busy_node_stops_slicing_once_its_kubelet_would_cut_a_save_short(node, tmp_path):
    (tmp_path / "usual/root/config.yaml").write_text("shutdownGracePeriod: 30s", "utf-8")
    eventually(lambda: node.brake._doubt, 60)
    node.brake.hold(False, True)
    assert not node.stops_its_pod()


def test_a_login_can_come_from_a_plugin(node):
    words = ["-c", """print('{"status": {"token": "fresh"}}')"""]
    node.write_login({"exec": {"apiVersion": "v1", "command": sys.executable, "args": words}})
    assert log_in(node.kubeconfig).token == "fresh"
