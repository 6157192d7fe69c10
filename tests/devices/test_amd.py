import pytest
from msgspec.structs import replace

from tests.devices.fake_amdsmi import Die, FakeAmdSmi
from tests.devices.fakes import FakeServer
from wattlease.devices import settings
from wattlease.devices.doctor import survey
from wattlease.devices.factory import open_clock_locks, open_control
from wattlease.model.ports import DeviceError

DEVICES = settings.read(
    {"devices": {"types": {"gpu": {"gpus": 2, "gpu_vendor": "amd", "rest_w": 500}}}}
)
LAYOUTS = {
    "plain": [("05:00.0", True), ("26:00.0", True)],
    "partitioned": [(f"{bus}:00.{part}", not part) for bus in ("05", "26") for part in range(4)],
    "two dies": [("c1:00.0", True), ("c6:00.0", False), ("c9:00.0", True), ("ce:00.0", False)],
}


class Server:
    def __init__(self, note, layout="plain"):
        self.dies = [Die(f"0000:{address}", first) for address, first in LAYOUTS[layout]]
        self.smi, self._note, nvidia = FakeAmdSmi(self.dies), note / "clocks", FakeServer()
        nvidia.nvml.loaded = False
        self.machine = replace(nvidia.machine, load_amdsmi=lambda: self.smi)
        self.control = open_control(DEVICES, "gpu", "n0", self.machine)

    def locks(self):
        return open_clock_locks(DEVICES.types["gpu"], self._note, self.machine)


@pytest.mark.parametrize("mean_only", [False, True])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_board_is_metered_and_capped_once_and_each_die_locked(tmp_path, layout, mean_only):
    server = Server(tmp_path, layout)
    server.smi.mean_only = mean_only
    assert server.control.draw_w() == 1900
    found = server.control.limits()
    server.control.set_cap(1301)
    assert server.control.cap_w() == 1300 >= server.control.draw_w()
    server.locks().set_share(0.5)
    assert {die.highest_mhz for die in server.dies if die.address.endswith(".0")} == {600}
    server.control.restore(found)
    assert server.control.cap_w() == 2000


def test_no_limit_of_nothing_is_sent_since_that_lifts_it(tmp_path):
    server = Server(tmp_path)
    with pytest.raises(DeviceError, match="lowest limits"):
        server.control.set_cap(500)
    assert [die.limit_w for die in server.dies] == [225, 225]


@pytest.mark.parametrize("found", [("AUTO", 2100), ("MANUAL", 1700), ("DETERMINISM", 1900)])
def test_another_process_puts_back_the_clock_and_the_level_that_were_found(tmp_path, found):
    server = Server(tmp_path)
    for die in server.dies:
        die.level, die.highest_mhz = found
    for share, highest_mhz in (0.1, 505), (0.5, found[1] // 2):
        server.locks().set_share(share)
        assert [die.highest_mhz for die in server.dies] == [highest_mhz] * 2
    server.locks().set_share(1)
    assert [(die.level, die.highest_mhz) for die in server.dies] == [found] * 2


def test_a_refused_lock_leaves_the_level_as_it_was(tmp_path):
    server = Server(tmp_path)
    server.smi.lockable = False
    with pytest.raises(DeviceError, match="GPU 0: AMDSMI_STATUS_INVAL"):
        server.locks().probe()
    assert [die.level for die in server.dies] == ["AUTO"] * 2


def test_a_board_that_is_gone_or_takes_no_limit_fails(tmp_path):
    gone, unprivileged = Server(tmp_path), Server(tmp_path)
    gone.dies.pop()
    unprivileged.smi.root = False
    with pytest.raises(DeviceError, match="shows 1 GPUs"):
        gone.control.draw_w()
    with pytest.raises(DeviceError, match="NO_PERM"):
        unprivileged.control.set_cap(1300)


def test_doctor_lists_them(tmp_path):
    last = survey(Server(tmp_path).machine)[-1]
    assert last.detail == "AMD Instinct MI300X, draws 700 W, limit 750 W, range 225 to 750 W"
