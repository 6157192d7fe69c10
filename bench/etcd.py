"""A five-member etcd on loopback with a lease and a watch for each node, for comparisons.

On Debian: apt install etcd-server golang-go golang-etcd-server-dev. The `etcd` on PATH is used.
"""

import os
import resource
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import httpx
import shared

MEMBERS = 5
TUNED = "--heartbeat-interval=50", "--election-timeout=250"
NODES_SOURCE = Path(__file__).with_name("etcd_nodes") / "main.go"
DEBIAN_GO = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode"}


def version():
    """Also ends the benchmark at once if a program is missing."""
    if not (shutil.which("etcd") and shutil.which("go")):
        raise SystemExit("needs: apt install etcd-server golang-go golang-etcd-server-dev")
    return subprocess.check_output(["etcd", "--version"], text=True).split()[2]


def _free_addresses(count):
    with ExitStack() as stack:
        probes = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        # Another address than the one that clients dial from, so none takes a dead member's port.
        return [f"127.0.0.2:{probe.getsockname()[1]}" for probe in probes]


class Cluster:
    def __init__(self, folder, logs, flags):
        self._folder, self._logs, self._flags = folder, logs, flags
        free = _free_addresses(2 * MEMBERS)
        self.addresses, self._peers = free[:MEMBERS], free[MEMBERS:]
        self.processes = {}

    def start(self, member):
        client, peer = f"http://{self.addresses[member]}", f"http://{self._peers[member]}"
        everyone = ",".join(f"m{n}=http://{address}" for n, address in enumerate(self._peers))
        command = [
            *("etcd", f"--name=m{member}", f"--data-dir={self._folder / str(member)}"),
            *(f"--listen-client-urls={client}", f"--advertise-client-urls={client}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
            *(f"--initial-cluster={everyone}", "--pre-vote", *self._flags),
        ]
        with (self._logs / f"etcd-{member}.log").open("a") as log:
            self.processes[member] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def leader(self):
        """Its index, once every member names the same one."""
        for _ in range(300):
            try:
                states = [self._status(address) for address in self.addresses]
            except httpx.HTTPError:
                states = []
            if len({state.get("leader") for state in states}) == 1 and states[0].get("leader"):
                return [s["header"]["member_id"] for s in states].index(states[0]["leader"])
            time.sleep(0.1)
        raise SystemExit(f"etcd has no leader: see {self._logs}")

    def _status(self, address):
        url = f"http://{address}/v3/maintenance/status"
        return httpx.post(url, json={}, trust_env=False).raise_for_status().json()

    def begin_fault(self, kind, member):
        self.processes[member].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)

    def end_fault(self, kind, member):
        if kind == "kill":
            self.processes[member].wait()
            self.start(member)
        else:
            self.processes[member].send_signal(signal.SIGCONT)


class Nodes:
    """The commands of etcd_nodes/main.go."""

    def __init__(self, process, cluster, addresses):
        self._process, self._cluster, self._addresses = process, cluster, addresses

    def _ask(self, line):
        print(line, file=self._process.stdin, flush=True)
        return [float(word) for word in self.answer().split()]

    def answer(self):
        if not (line := self._process.stdout.readline()):
            raise SystemExit("etcd's nodes gave up")
        return line

    def order_s(self):
        return self._ask("order")[0]

    def write_without(self, member):
        self._ask(f"write {self._addresses.index(self._cluster.addresses[member])}")

    def counts(self):
        return dict(zip(("renewals", "lost", "reads"), self._ask("counts"), strict=True))


@contextmanager
def running(out, count, per_connection, spread, reads_per_s=0, flags=()):
    """Gives the cluster and its nodes, once each holds its lease and has its watch."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    out.mkdir(parents=True, exist_ok=True)
    program = out.resolve() / "etcd_nodes"
    subprocess.run(
        ["go", "build", "-o", program, NODES_SOURCE], env=os.environ | DEBIAN_GO, check=True
    )
    with ExitStack() as stack:
        cluster = Cluster(Path(stack.enter_context(tempfile.TemporaryDirectory())), out, flags)
        stack.callback(cluster.stop)
        for member in range(MEMBERS):
            cluster.start(member)
        leader = cluster.leader()
        addresses = cluster.addresses[leader:] + cluster.addresses[:leader]
        command = [
            *(program, f"-members={','.join(addresses)}", f"-nodes={count}", f"-spread={spread}"),
            *(f"-per-connection={per_connection}", f"-reads-per-s={reads_per_s}"),
        ]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        process = stack.enter_context(subprocess.Popen(command, **pipes))
        stack.callback(process.kill)
        nodes = Nodes(process, cluster, addresses)
        nodes.answer()
        shared.note(f"etcd {version()}: {count} nodes, {per_connection} to a connection")
        yield cluster, nodes
