"""The daemons as an operator starts them: separate processes, from a site file and their keys."""

import json
import os
import resource
import signal
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.api.errors import ApiError
from wattlease.client.blocking import Client
from wattlease.config import sitefile
from wattlease.model.timing import Timing
from wattlease.security.credentials import Credentials
from wattlease.security.profile import Profile

WATTLEASE = [sys.executable, "-c", "from wattlease.cli.main import main; main()"]


def light(role):
    return [sys.executable, "-c", f"from wattlease.cli.server import {role}_main as m; m()"]


def wait_for(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder):
        self.folder, self.secrets, self.processes = folder, Credentials(folder / "secrets"), {}
        (folder / "site.toml").write_text(sitefile.dumps(small_site(servers=2, relays=2)))
        self.command("init site.toml")

    def command(self, words):
        subprocess.run([*WATTLEASE, *words.split()], cwd=self.folder, check=True)

    def start(self, role, name, *options, site="site.toml", keys=None):
        command = light(role) if role in ("agent", "guard") else [*WATTLEASE, "run", role]
        command += ["--site", site, "--keys", keys or self.secrets.node_folder(name), *options]
        with (self.folder / f"{role}-{name}.log").open("w") as log:
            self.processes[role, name] = subprocess.Popen(command, cwd=self.folder, stderr=log)

    def start_server(self, name):
        for role in ("guard", "agent"):
            self.start(role, name, "--state", name, "--watchdog", f"{name}/watchdog")

    def events(self, role, name):
        lines = (self.folder / f"{role}-{name}.log").read_text().split("\n")[:-1]
        return [json.loads(line)["event"] for line in lines]

    def reload(self):
        for (role, name), process in self.processes.items():
            if role != "guard":
                before = self.events(role, name).count("reloaded")
                process.send_signal(signal.SIGHUP)
                wait_for(lambda r=role, n=name, b=before: self.events(r, n).count("reloaded") > b)

    def stop(self):
        for process in self.processes.values():
            process.terminate()
        return [process.wait(30) for process in self.processes.values()]

    def client(self, token):
        return Client(Profile.read(self.secrets.profile_file(token)), timeout_s=60)


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    for process in cluster.processes.values():
        process.kill()
        process.wait()


def loaded_by(*modules):
    code = f"import sys, wattlease.cli.server, {', '.join(modules)}; print(*sys.modules)"
    return set(subprocess.check_output([sys.executable, "-c", code], text=True).split())


def test_the_agent_and_guard_import_nothing_heavy():
    heavy = {"numpy", "typer", "rich", "aiohttp", "httpx", "asyncio"}
    assert not loaded_by("wattlease.daemons.agent", "wattlease.shards.shipper") & heavy
    assert not loaded_by("wattlease.daemons.guard") & {*heavy, "cryptography", "hashlib"}


def test_an_agent_refuses_an_unsafe_timing_budget(cluster):
    path = cluster.folder / "site.toml"
    path.write_text(sitefile.dumps(replace(sitefile.load(path), timing=Timing(lease_s=60))))
    cluster.start_server("n0")
    assert [process.wait(60) for process in cluster.processes.values()] == [2, 2]
    assert "unsafe timing" in (cluster.folder / "agent-n0.log").read_text()


def test_a_controller_with_no_room_for_a_new_log_says_so_without_a_traceback(cluster):
    words = "run controller --site site.toml --keys secrets/nodes/c0 --state empty"
    ended = subprocess.run(
        [*WATTLEASE, *words.split()],
        cwd=cluster.folder,
        capture_output=True,
        text=True,
        timeout=60,
        # Python would cache cut-off bytecode under this limit.
        env=os.environ | {"PYTHONDONTWRITEBYTECODE": "1"},
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1024, 1024)),
    )
    assert ended.returncode == 1
    assert "error: cannot use the database" in ended.stderr
    assert "Traceback" not in ended.stderr


def test_a_controller_is_not_held_to_a_shells_limit_on_open_files(cluster):
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(1000, hard - 1), hard))
    try:
        cluster.start("controller", "c0", "--state", "secrets/logs/c0")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
    pid = cluster.processes["controller", "c0"].pid
    wait_for(lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE) == (hard, hard))


def test_a_cluster_serves_through_a_rotation_of_keys_and_tokens_and_stops_cleanly(cluster):
    for name in ("c0", "c1", "c2"):
        cluster.start("controller", name, "--state", f"secrets/logs/{name}")
    for name in ("r0", "r1"):
        cluster.start("relay", name)
    cluster.start("store", "s0", "--state", "s0")
    cluster.start_server("n0")
    with cluster.client("operator") as operator, cluster.client("read") as reader:
        wait_for(lambda: reader.nodes().items[0].heard_s is not None and reader.status().steady)
        wait_for(lambda: "link_up" in cluster.events("store", "s0"))
        cluster.command("keys revoke site.toml read")
        for step in ("add", "switch", "drop"):
            cluster.command(f"keys rotate site.toml {step}")
            cluster.reload()
        time.sleep(small_site().timing.lease_s)
        status = operator.status()
        with pytest.raises(ApiError, match="does not know that token"):
            reader.status()
    assert (status.servers.silent, status.lapses) == (1, 0)
    assert set(cluster.stop()) == {0}
    assert {cluster.events(*node)[-1] for node in cluster.processes} == {"stopped"}
