"""Which of the kernel's zones are counted, on machines with many sockets or dies."""

import pytest

from tests.devices.fakes import WRAP_UJ, Cpu, FakeClock, FakePowercap
from wattlease.devices.rapl import find_cpus

READ_S = 1e-4


class Sockets(FakePowercap):
    """Counters move between any two reads. Zones that are given the same part share one."""

    def __init__(self, dies_by_socket, *, amd):
        super().__init__(FakeClock(), amd=amd)
        self._tree, dies = {}, []
        for socket, own in enumerate(dies_by_socket):
            suffixes = [f"-die-{die}" for die in range(len(own))] if len(own) > 1 else [""]
            dies += zip((f"package-{socket}{suffix}" for suffix in suffixes), own, strict=True)
        self.cpus = list(dict.fromkeys(cpu for _, cpu in dies))
        self.memory = [] if amd else [Cpu(10.0 + index) for index in range(len(dies))]
        for number, zone in enumerate(dies):
            self._tree[f"intel-rapl:{number:x}"] = zone
        for number, part in enumerate(self.memory):
            self._tree[f"intel-rapl:{number:x}:0"] = "dram", part
        self._clock.sleep(60)

    def _zones(self):
        return self._tree

    def read(self, path):
        self._clock.sleep(READ_S)
        return super().read(path)

    def found(self, *, cap):
        return find_cpus(self, self._clock, cap=cap)


@pytest.mark.parametrize("reads_to_wrap", [None, *range(8, 20)])
def test_dies_that_repeat_their_sockets_counter_count_once(reads_to_wrap):
    first = Cpu(170.0)
    if reads_to_wrap:
        first.energy_uj = WRAP_UJ - 170e6 * (60 + reads_to_wrap * READ_S)
    _, meters = Sockets([[first] * 4, [Cpu(170.0)] * 4], amd=True).found(cap=False)
    assert sum(meter.draw_w() for meter in meters) == pytest.approx(340, 1e-3)


def test_dies_with_counters_of_their_own_all_count_and_are_capped():
    sockets = Sockets([[Cpu(150.0), Cpu(151.0)], [Cpu(152.0), Cpu(153.0)]], amd=False)
    chips, memory = sockets.found(cap=True)
    assert sum(chip.draw_w() for chip in chips) == pytest.approx(606, 1e-3)
    assert sum(part.draw_w() for part in memory) == pytest.approx(46, 1e-3)


def test_zones_numbered_in_hexadecimal_are_found():
    chips, memory = Sockets([[Cpu(200.0)] for _ in range(18)], amd=False).found(cap=True)
    assert (len(chips), len(memory)) == (18, 18)
