"""The calls of `amdsmi` that we use, as its source and the kernel's MI300 driver answer them."""

from enum import IntEnum


class AmdSmiError(Exception):
    pass


class Die:
    def __init__(self, address, has_limit=True):
        self.address, self.has_limit = address, has_limit
        self.want_w, self.limit_w = 700, 750
        self.level, self.highest_mhz = "AUTO", 2100

    @property
    def mhz(self):
        return min(self.highest_mhz, 2100 * self.limit_w // self.want_w)

    @property
    def draw_w(self):
        return self.want_w * self.mhz // 2100


class FakeAmdSmi:
    AmdSmiException = AmdSmiError
    AmdSmiClkType = IntEnum("AmdSmiClkType", {"GFX": 0})
    AmdSmiDevPerfLevel = IntEnum("AmdSmiDevPerfLevel", {"AUTO": 0, "MANUAL": 3, "DETERMINISM": 8})

    def __init__(self, dies):
        self.dies = dies
        self.started = self.mean_only = False
        self.root = self.lockable = True

    def amdsmi_init(self):
        self.started = True

    def amdsmi_get_processor_handles(self):
        if not self.started:
            raise AmdSmiError("AMDSMI_STATUS_NOT_INIT")
        return list(self.dies)

    def amdsmi_get_gpu_device_bdf(self, die):
        return die.address

    def amdsmi_get_gpu_asic_info(self, _):
        return {"market_name": "AMD Instinct MI300X"}

    def amdsmi_get_power_info(self, die):
        now, mean = ("N/A", die.draw_w) if self.mean_only else (die.draw_w, "N/A")
        return {"current_socket_power": now, "average_socket_power": mean}

    def amdsmi_get_power_cap_info(self, die):
        if not die.has_limit:
            raise AmdSmiError("Error code:\n\t2 | AMDSMI_STATUS_NOT_SUPPORTED")
        watts = {"": die.limit_w, "default_": 750, "min_": 0, "max_": 750}
        return {f"{key}power_cap": each * 10**6 for key, each in watts.items()}

    def amdsmi_set_power_cap(self, die, sensor, limit_uw):
        self._write(sensor == 0 and isinstance(limit_uw, int) and 0 <= limit_uw <= 750 * 10**6)
        die.limit_w = limit_uw // 10**6 or 750

    def amdsmi_get_gpu_activity(self, _):
        return {"gfx_activity": 100}

    def amdsmi_get_clock_info(self, die, _):
        return {"clk": die.mhz, "min_clk": 500, "max_clk": die.highest_mhz}

    def amdsmi_get_gpu_perf_level(self, die):
        return f"AMDSMI_DEV_PERF_LEVEL_{die.level}"

    def amdsmi_set_gpu_clk_limit(self, die, clock, limit, mhz):
        self._write((clock, limit) == ("sclk", "max") and isinstance(mhz, int))
        die.level = "MANUAL"
        self._write(self.lockable and 500 < mhz <= 2100)
        die.highest_mhz = mhz

    def amdsmi_set_gpu_perf_level(self, die, level):
        self._write(isinstance(level, self.AmdSmiDevPerfLevel))
        die.level = level.name
        if level.name == "AUTO":
            die.highest_mhz = 2100

    def amdsmi_set_gpu_perf_determinism_mode(self, die, mhz):
        self._write(isinstance(mhz, int))
        die.level, die.highest_mhz = "DETERMINISM", mhz

    def _write(self, valid):
        if not (self.root and valid):
            raise AmdSmiError("AMDSMI_STATUS_INVAL" if self.root else "AMDSMI_STATUS_NO_PERM")
