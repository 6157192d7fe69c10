"""A site on loopback, run only through the commands in the manual. Its servers' BMCs are fakes."""

import json
import os
import ssl
import subprocess
import threading
from contextlib import suppress

import httpx
import psutil
import tomli_w

from tests.devices.fakes import FakeBmc
from tests.ports import free_address, gang_ports
from tests.runner.harness import eventually

IDLE_W, MIN_CAP_W, BUSY_W, PEAK_W = 200, 400, 1000, 1200
CONTROLLERS, RELAYS, STORES = ("c0", "c1", "c2"), ("r0", "r1"), ("s0", "s1", "s2")
PATIENCE_S = 120


class Site:
    def __init__(self, folder, servers):
        self.folder, self.processes = folder, {}
        self.bmcs = {f"n{number}": FakeBmc() for number in range(servers)}
        self.apis = {name: free_address() for name in CONTROLLERS}
        self.addresses = {name: free_address() for name in CONTROLLERS}
        self.samples_w = []
        """The true power, many times a second."""
        (folder / "password").write_text("secret")
        (folder / "password").chmod(0o600)
        (folder / "site.toml").write_text(tomli_w.dumps(self._description()))
        self._closed = threading.Event()
        self._meter = threading.Thread(target=self._draw_power)
        self._meter.start()

    @property
    def daemons(self):
        return [*CONTROLLERS, *RELAYS, *STORES, *self.bmcs]

    def close(self):
        self._closed.set()
        self._meter.join()
        for process in (*self.processes.values(), *self._job_processes()):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for process in self.processes.values():
            process.wait()
        for bmc in self.bmcs.values():
            bmc.close()

    def run(self, install, *words):
        profile = {"WATTLEASE_CONFIG": "secrets/tokens/operator.toml"}
        return subprocess.run(
            install.command(*words),
            cwd=self.folder,
            env=os.environ | profile,
            capture_output=True,
            text=True,
        )

    def do(self, install, *words):
        done = self.run(install, *words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def get(self, path):
        """From any controller that answers. None if none does."""
        for name in CONTROLLERS:
            if (answer := self._ask(name, f"/v1/{path}")) and answer.is_success:
                return answer.json()
        return None

    def until(self, path, condition=bool):
        seen = [None]

        def look():
            seen[0] = self.get(path)
            return seen[0] is not None and condition(seen[0])

        try:
            eventually(look, PATIENCE_S)
        except AssertionError:
            raise AssertionError(f"{path} is still {seen[0]}") from None
        return seen[0]

    def await_ready(self, controller):
        eventually(
            lambda: (it := self._ask(controller, "/readiness")) and it.is_success, PATIENCE_S
        )

    def start(self, install, *names):
        for name in names:
            for role, options in self._roles(name).items():
                words = ["run", role, "--site=site.toml", f"--keys=secrets/nodes/{name}", *options]
                with (self.folder / f"{role}-{name}.log").open("a") as log:
                    self.processes[role, name] = subprocess.Popen(
                        install.command(*words), cwd=self.folder, stderr=log
                    )

    def stop(self, *names):
        stopping = [self.processes[role, name] for name in names for role in self._roles(name)]
        for process in stopping:
            process.terminate()
        for process in stopping:
            process.wait(PATIENCE_S)

    def log(self, role, name):
        return (self.folder / f"{role}-{name}.log").read_text()

    def rank(self, server):
        """What that server's agent has recorded of the rank that it runs."""
        (record,) = (self.folder / server / "jobs" / "active").iterdir()
        return json.loads(record.read_bytes())

    def _roles(self, name):
        if name in CONTROLLERS:
            return {"controller": [f"--state=secrets/logs/{name}"]}
        if name in RELAYS:
            return {"relay": []}
        state = f"--state={self.folder / name}"
        if name in STORES:
            return {"store": [state]}
        return dict.fromkeys(("guard", "agent"), (state, f"--watchdog={name}.watchdog"))

    def _ask(self, controller, path):
        secrets = self.folder / "secrets"
        token = (secrets / "tokens" / "operator.token").read_text().strip()
        with suppress(httpx.TransportError):
            return httpx.get(
                f"https://{self.apis[controller]}{path}",
                headers={"Authorization": f"Bearer {token}"},
                verify=ssl.create_default_context(cafile=secrets / "ca.pem"),
                trust_env=False,
            )
        return None

    def _job_processes(self):
        """Keepers and jobs outlive their agents. Each has its rank's folder in its environment."""
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                if any(it.startswith(f"{self.folder}/") for it in process.environ().values()):
                    yield process

    def _draw_power(self):
        while not self._closed.wait(0.05):
            total_w = 0
            for name, bmc in self.bmcs.items():
                want_w = BUSY_W if any((self.folder / name).glob("jobs/active/*")) else IDLE_W
                draw_w = min(want_w, bmc.limit["LimitInWatts"] or PEAK_W)
                bmc.resources[bmc.power_path]["PowerControl"][0]["PowerConsumedWatts"] = draw_w
                total_w += draw_w
            self.samples_w.append(total_w)

    def _description(self):
        kind = {"name": "cpu", "idle_w": IDLE_W, "min_cap_w": MIN_CAP_W, "peak_w": PEAK_W}
        redfish = {
            "urls": {name: bmc.url for name, bmc in self.bmcs.items()},
            "username": "root",
            "password_file": str(self.folder / "password"),
        }
        return {
            "name": "upgraded",
            "ramp_mw_per_s": 1,
            "storage_gb_per_s": 1,
            "server_types": [kind],
            "workloads": [{"name": "w", "server_type": "cpu", "busy_w": BUSY_W, "slowdown": 0.5}],
            "servers": [
                {
                    "names": f"n[0-{len(self.bmcs) - 1}]",
                    "type": "cpu",
                    "hall": "a",
                    "rack_size": 4,
                    "hosts": "127.0.0.1",
                }
            ],
            "controllers": [
                {"name": name, "address": self.addresses[name], "api": api}
                for name, api in self.apis.items()
            ],
            "relays": [{"name": name, "address": free_address()} for name in RELAYS],
            "stores": [{"name": name, "address": free_address()} for name in STORES],
            "ratings": {"cap_settle_s": 1, "meter_lag_s": 1.5},
            "jobs": {"cgroups": False, **gang_ports()},
            "devices": {"types": {"cpu": {"redfish": True}}, "redfish": redfish},
        }
