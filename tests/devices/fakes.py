"""Stand-ins for hardware, each following its driver's or protocol's documented behaviour."""

import base64
import errno
import json
import os
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pynvml

from wattlease.devices.factory import Drivers

NO_BUS = Path(os.devnull)
WRAP_UJ = 262_143_328_850

# The oldest library that is supported lacks these names.
SMOOTHING_ENABLED = getattr(pynvml, "NVML_FI_PWR_SMOOTHING_ENABLED", 251)
SMOOTHING_FLOOR = getattr(pynvml, "NVML_FI_PWR_SMOOTHING_APPLIED_TMP_FLOOR", 255)


class FakeClock:
    def __init__(self):
        self.now = 1000.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds


def eventually(condition: Callable[[], object], timeout_s: float = 20.0) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


class Cpu:
    def __init__(self, want_w):
        self.want_w = want_w
        self.energy_uj = 0.0
        self.limits_uw = [350_000_000, 420_000_000]
        self.enabled = True
        self.locked = False

    @property
    def draw_w(self):
        """The short-term limit is the one that binds at first."""
        return min(self.want_w, max(self.limits_uw) / 1e6) if self.enabled else self.want_w


class FakePowercap:
    """/sys/class/powercap as the kernel's intel_rapl_common.c presents it."""

    def __init__(self, clock, want_w=300.0, *, amd=False):
        self._clock = clock
        self._at = clock.monotonic()
        self.amd = amd
        self.cpus = [Cpu(want_w), Cpu(want_w)]
        self.memory = [Cpu(20.0), Cpu(20.0)]
        self.root = True

    def _zones(self):
        zones = {"intel-rapl-mmio:0": ("package-0", self.cpus[0])}
        for index, cpu in enumerate(self.cpus):
            zones[f"intel-rapl:{index}"] = f"package-{index}", cpu
            zones[f"intel-rapl:{index}:0"] = "core", cpu
            if not self.amd:
                zones[f"intel-rapl:{index}:1"] = "dram", self.memory[index]
        return zones | {"intel-rapl:2": ("psys", self.cpus[0])}

    def _files(self, folder):
        name, part = self._zones()[folder]
        files = {
            "name": name,
            "energy_uj": int(part.energy_uj) % WRAP_UJ,
            "max_energy_range_uj": WRAP_UJ,
            "enabled": int(part.enabled and not part.locked and not self.amd),
        }
        for index, constraint in enumerate(() if self.amd else ("long_term", "short_term")):
            files[f"constraint_{index}_name"] = constraint
            files[f"constraint_{index}_power_limit_uw"] = part.limits_uw[index]
            files[f"constraint_{index}_max_power_uw"] = (350_000_000, 764_000_000)[index]
        return files

    def _advance(self):
        now = self._clock.monotonic()
        for part in (*self.cpus, *self.memory):
            part.energy_uj += part.draw_w * (now - self._at) * 1e6
        self._at = now

    def names(self, folder):
        return sorted(self._files(folder) if folder else ["intel-rapl", *self._zones()])

    def read(self, path):
        self._advance()
        folder, file = path.split("/")
        if file == "energy_uj" and not self.root:
            raise PermissionError(errno.EACCES, "Permission denied")
        return str(self._files(folder)[file])

    def write(self, path, text):
        self._advance()
        folder, file = path.split("/")
        _, part = self._zones()[folder]
        if part.locked or not self.root:
            raise PermissionError(errno.EACCES, "Permission denied")
        if file == "enabled":
            part.enabled = bool(int(text))
        else:
            part.limits_uw[int(file.split("_")[1])] = int(text) // 125_000 * 125_000


class Board:
    """Its draw above idle goes with its clock, and the square of a voltage that has a floor."""

    idle_w = 120.0
    steps_mhz = range(345, 1981, 15)

    def __init__(self, want_w):
        self.want_w = want_w
        self.limit_mw = 700_000
        self.lost = False
        self.lock_mhz = None
        self.floor_w = None

    def _draw_at(self, mhz):
        share = mhz / self.steps_mhz[-1]
        return self.want_w - max(0, self.want_w - self.idle_w) * (1 - share * max(0.7, share) ** 2)

    @property
    def busy(self):
        return self.want_w > self.idle_w

    @property
    def _highest_mhz(self):
        return self.lock_mhz[1] if self.lock_mhz else self.steps_mhz[-1]

    @property
    def mhz(self):
        allowed = [
            mhz
            for mhz in self.steps_mhz
            if self.busy and mhz <= self._highest_mhz and self._draw_at(mhz) <= self.limit_mw / 1000
        ]
        return max(allowed, default=self.steps_mhz[0])

    @property
    def draw_w(self):
        return max(min(self._draw_at(self._highest_mhz), self.limit_mw / 1000), self.floor_w or 0)


class FakeNvml:
    """The calls of `pynvml` that we use, with its own error classes and field structure."""

    NVMLError = pynvml.NVMLError
    NVML_SUCCESS = pynvml.NVML_SUCCESS
    NVML_FI_DEV_POWER_INSTANT = pynvml.NVML_FI_DEV_POWER_INSTANT
    NVML_CLOCK_GRAPHICS = pynvml.NVML_CLOCK_GRAPHICS
    nvmlClocksEventReasonGpuIdle = pynvml.nvmlClocksEventReasonGpuIdle

    def __init__(self, count=4, want_w=650.0):
        self.boards = [Board(want_w) for _ in range(count)]
        self.loaded = True
        self.instant = True
        self.persistent = True
        self.after_set = lambda: None
        self.settable = True
        self._generation = 0
        self._started = None
        self.starts = 0
        """The library counts them, and ends only at as many shutdowns."""

    def unload(self):
        self.loaded = False
        self._generation += 1
        for board in self.boards:
            board.limit_mw, board.lock_mhz = 700_000, None

    def _board(self, handle):
        generation, board = handle
        if not self.starts:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_UNINITIALIZED)
        if not self.loaded or generation != self._generation:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_DRIVER_NOT_LOADED)
        if board.lost:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_GPU_IS_LOST)
        return board

    def nvmlInit(self):
        if not self.loaded:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_DRIVER_NOT_LOADED)
        if self._started is None:
            self._started = self._generation
        self.starts += 1

    def nvmlShutdown(self):
        if self._started is None:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_UNINITIALIZED)
        self.starts -= 1
        if not self.starts:
            self._started = None

    def nvmlDeviceGetCount(self):
        return len(self.boards)

    def nvmlDeviceGetHandleByIndex(self, index):
        return self._started, self.boards[index]

    def nvmlDeviceGetName(self, handle):
        self._board(handle)
        return "NVIDIA H200"

    def nvmlDeviceGetFieldValues(self, handle, fields):
        board, values = self._board(handle), []
        known = {pynvml.NVML_FI_DEV_POWER_INSTANT: int(board.draw_w * 1000)} if self.instant else {}
        if board.floor_w is not None:
            known[SMOOTHING_ENABLED] = int(board.floor_w > 0)
            known[SMOOTHING_FLOOR] = board.floor_w or 630
        for field in fields:
            values.append(value := pynvml.c_nvmlFieldValue_t())
            if field in known:
                value.valueType, value.value.uiVal = (
                    pynvml.NVML_VALUE_TYPE_UNSIGNED_INT,
                    known[field],
                )
            else:
                value.nvmlReturn = pynvml.NVML_ERROR_NOT_SUPPORTED
        return values

    def nvmlDeviceGetClockInfo(self, handle, kind):
        assert kind == pynvml.NVML_CLOCK_GRAPHICS
        return self._board(handle).mhz

    def nvmlDeviceGetCurrentClocksEventReasons(self, handle):
        return 0 if self._board(handle).busy else pynvml.nvmlClocksEventReasonGpuIdle

    def nvmlDeviceGetSupportedMemoryClocks(self, handle):
        self._board(handle)
        return [3201, 2201]

    def nvmlDeviceGetSupportedGraphicsClocks(self, handle, memory_mhz):
        if memory_mhz not in self.nvmlDeviceGetSupportedMemoryClocks(handle):
            raise pynvml.NVMLError(pynvml.NVML_ERROR_NOT_FOUND)
        return list(reversed(self._board(handle).steps_mhz))

    def nvmlDeviceSetGpuLockedClocks(self, handle, lowest_mhz, highest_mhz):
        if not (isinstance(lowest_mhz, int) and isinstance(highest_mhz, int)):
            raise TypeError("ctypes takes only an integer")
        if lowest_mhz > highest_mhz:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_INVALID_ARGUMENT)
        self._lock(handle, (lowest_mhz, highest_mhz))

    def nvmlDeviceResetGpuLockedClocks(self, handle):
        self._lock(handle, None)

    def _lock(self, handle, lock_mhz):
        board = self._board(handle)
        if not self.settable:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_NO_PERMISSION)
        board.lock_mhz = lock_mhz
        self.after_set()

    def nvmlDeviceGetPowerUsage(self, handle):
        return int(self._board(handle).draw_w * 1000)

    def nvmlDeviceGetPowerManagementLimitConstraints(self, handle):
        self._board(handle)
        return [200_000, 750_000]

    def nvmlDeviceGetPowerManagementDefaultLimit(self, handle):
        self._board(handle)
        return 700_000

    def nvmlDeviceGetPowerManagementLimit(self, handle):
        return self._board(handle).limit_mw

    def nvmlDeviceSetPowerManagementLimit(self, handle, limit_mw):
        board = self._board(handle)
        if not isinstance(limit_mw, int):
            raise TypeError("ctypes takes only an integer")
        if not self.settable:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_NO_PERMISSION)
        if not 200_000 <= limit_mw <= 750_000:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_INVALID_ARGUMENT)
        board.limit_mw = limit_mw
        self.after_set()

    def nvmlDeviceGetPersistenceMode(self, handle):
        self._board(handle)
        return int(self.persistent)


class FakeServer:
    """Two CPUs and four GPUs."""

    def __init__(self, clock=None, *, cpu_w=300.0, gpu_w=650.0, amd=False):
        self.clock = clock or FakeClock()
        self.powercap = FakePowercap(self.clock, cpu_w, amd=amd)
        self.nvml = FakeNvml(4, gpu_w)
        self.machine = Drivers(self.powercap, lambda: self.nvml, self.clock, pci_devices=NO_BUS)

    @property
    def cpu_limits_w(self):
        return [max(cpu.limits_uw) / 1e6 for cpu in self.powercap.cpus]

    @property
    def gpu_limits_w(self):
        return [board.limit_mw / 1000 for board in self.nvml.boards]


SYSTEM = "/redfish/v1/Systems/1"
CHASSIS = "/redfish/v1/Chassis/1"
RESET = f"{SYSTEM}/Actions/ComputerSystem.Reset"


class FakeBmc:
    """A Redfish service on loopback, with basic authentication and entity tags."""

    def __init__(self, schema="Power", tls=None):
        self.requests = []
        self.answering = threading.Event()
        self.answering.set()
        self.keep_alive = True
        self.redirects = {}
        self.version = 1
        self.matches = lambda etag: etag == f'W/"{self.version}"'
        self.writers = {}
        """By path: what takes a change in place of the usual, and gives the status."""
        self.power_path = f"{CHASSIS}/{schema}"
        self.limit, power = _power_resource(schema)
        self.reset = {"target": RESET, "ResetType@Redfish.AllowableValues": ["On", "ForceOff"]}
        self.resources = {
            "/redfish/v1/Systems": {"Members": [{"@odata.id": SYSTEM}]},
            SYSTEM: {
                "PowerState": "On",
                "Links": {"Chassis": [{"@odata.id": CHASSIS}]},
                "Actions": {"#ComputerSystem.Reset": self.reset},
            },
            CHASSIS: {
                schema: {"@odata.id": self.power_path},
                "Links": {"ComputerSystems": [{"@odata.id": SYSTEM}]},
            },
            self.power_path: power,
        }
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
        self._server.bmc = self
        self._server.handle_error = lambda *_: None
        if tls is not None:
            self._server.socket = tls.wrap_socket(self._server.socket, server_side=True)
        self.url = f"http{'s' if tls else ''}://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=(0.01,), daemon=True).start()

    def close(self):
        self.answering.set()
        self._server.shutdown()
        self._server.server_close()

    busy = ()
    password = "secret"
    refusals = most_refusals = 0
    """Of the password, in a row, which is what locks an account."""
    reset_answer = None

    def sent(self, method):
        return [body for seen, _, body in self.requests if seen == method]

    def answer(self, method, path, headers, body):
        self.requests.append((method, path, body))
        self.answering.wait()
        right = base64.b64encode(f"root:{self.password}".encode()).decode()
        if headers["Authorization"] != f"Basic {right}":
            self.refusals += 1
            self.most_refusals = max(self.most_refusals, self.refusals)
            return 401, _error("no")
        self.refusals = 0
        if method == "POST" and self.reset_answer:
            return self.reset_answer
        if method == "POST" and path == RESET:
            return self._reset(body["ResetType"])
        if path in self.busy:
            return 503, _error("busy")
        if path not in self.resources:
            return 404, _error("no such resource")
        if method == "PATCH":
            return self._patch(path, headers["If-Match"], body)
        return 200, self.resources[path]

    def _reset(self, kind):
        if kind not in self.reset["ResetType@Redfish.AllowableValues"]:
            return 400, _error("not in the list of acceptable values")
        if self.resources[SYSTEM]["PowerState"] != "Off":
            return 409, _error("already on")
        self.resources[SYSTEM]["PowerState"] = "PoweringOn"
        return 204, None

    def _patch(self, path, etag, body):
        if not self.matches(etag):
            return 412 if etag else 428, _error("precondition")
        if path in self.writers:
            return self.writers[path](body), _error("so says the BMC")
        change = body.get("PowerLimitWatts") or body["PowerControl"][0]["PowerLimit"]
        watts = change.get("SetPoint", change.get("LimitInWatts"))
        if watts is not None and not (isinstance(watts, int) and 300 <= watts <= 1200):
            return 400, _error(f"{watts} is out of range")
        self.limit.update(change)
        self.version += 1
        return 204, None


def _power_resource(schema):
    if schema == "Power":
        limit = {"LimitInWatts": None, "LimitException": "LogEventOnly", "CorrectionInMs": 1000}
        return limit, {"PowerControl": [{"PowerConsumedWatts": 810, "PowerLimit": limit}]}
    limit = {"SetPoint": 1200, "ControlMode": "Disabled", "AllowableMin": 300, "AllowableMax": 1200}
    return limit, {"PowerWatts": {"Reading": 810.0}, "PowerLimitWatts": limit}


def _error(message):
    return {"error": {"message": "failed", "@Message.ExtendedInfo": [{"Message": message}]}}


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        bmc = self.server.bmc
        sent = self.rfile.read(int(self.headers["Content-Length"] or 0))
        status, body = bmc.answer(self.command, self.path, self.headers, json.loads(sent or "0"))
        content = body if isinstance(body, bytes) else json.dumps(body).encode() if body else b""
        self.send_response(308 if self.path in bmc.redirects else status)
        self.send_header("Location", bmc.redirects.get(self.path, self.path))
        self.send_header("ETag", f'W/"{bmc.version}"')
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)
        self.close_connection = not bmc.keep_alive

    do_PATCH = do_POST = do_GET

    def log_message(self, *_):
        pass
