"""A battery block through its registers, as SunSpec's own client and published models see it."""

import pytest
from pytest import approx
from sunspec2.modbus.client import SunSpecModbusClientDevice
from sunspec2.modbus.modbus import ModbusClientException

from wattlease_lab.plant.battery import BlockRating
from wattlease_lab.plant.registers import ModbusError, Refusal
from wattlease_lab.plant.sunspec import POINTS, SunSpecBlock

REGISTER = {point.name: register for register, point in POINTS.items()}


class Client(SunSpecModbusClientDevice):
    """On a clock that the test moves. The block gives 1 MW, and holds 3.6 s of that when full."""

    def __init__(self, charge=1.0, most_w=1e6, capacity_wh=1000):
        super().__init__()
        self.now = 100.0
        self.own = SunSpecBlock("battery-0", BlockRating(0, most_w, capacity_wh, charge), self.now)
        self.scan()
        self.control = self.models[704][0]

    def read(self, addr, count):
        try:
            return self.own.read(addr, count, self.now)
        except ModbusError as error:
            raise ModbusClientException(str(error)) from error

    def write(self, addr, data):
        self.own.write(addr, data, self.now)

    def set(self, model=704, **points):
        for name, value in points.items():
            point = self.models[model][0].points[name]
            point.cvalue = value
            point.write()

    def get(self, model, *names):
        self.models[model][0].read()
        return [self.models[model][0].points[name].cvalue for name in names]

    def output_w(self, after_s):
        began = self.now
        for step in range(1, round(after_s * 100) + 1):
            self.now = began + step / 100
            self.own.run_to(self.now)
        return self.own.block.output_w


def test_every_point_has_the_place_and_the_type_of_the_published_models():
    client = Client()
    assert [model.model_id for model in client.model_list] == [1, 704, 713, 715]
    formats = {"uint16": ">H", "enum16": ">H", "int16": ">h", "sunssf": ">h", "pad": ">h"}
    formats |= {"uint32": ">I", "int32": ">i"}
    published = {}
    for model in client.model_list:
        assert model.error_info == ""
        for prefix, group in [("", model), *((f"{x}.", each) for x, each in model.groups.items())]:
            for name, point in group.points.items():
                kind = formats.get(point.pdef["type"], f"{2 * point.len}s")
                published[model.model_addr + point.offset] = prefix + name, kind
    ours = {register: point[:2] for register, point in POINTS.items()}
    assert dict(list(ours.items())[1:-2]) == published


def test_it_shows_its_energy_and_leaves_the_rest_unimplemented():
    client = Client(charge=0.25, most_w=20e6, capacity_wh=40e6)
    assert client.get(713, "WHRtg", "WHAvail", "SoC", "SoH", "Sta") == [40e6, 10e6, 25, 100, 0]
    assert client.get(704, "WSetEna", "VarSet", "WMaxLimPct", "PF_SF") == [0, None, None, None]
    assert client.get(1, "SN") == ["battery-0"]


def test_it_moves_to_a_setpoint_in_a_straight_line_and_no_further_than_its_rating():
    client = Client(capacity_wh=1e6)
    client.set(WSet=400_000)
    assert client.output_w(1) == 0
    client.set(WSetEna=1)
    assert [client.output_w(0.1), client.output_w(0.1)] == approx([2e5, 4e5])
    client.set(WSet=3e6)
    assert [client.output_w(0.1), client.output_w(0.5)] == approx([7e5, 1e6])
    client.set(WSetPct=-25, WSetMod=0)
    assert client.output_w(0.2) == approx(-2.5e5)


def test_a_block_beyond_what_a_register_holds_has_a_scale_factor():
    client = Client(most_w=5e9, capacity_wh=1e12)
    client.set(WSet=4e9, WSetEna=1)
    assert client.output_w(1) == approx(4e9)


def test_it_loses_a_twentieth_each_way_and_stops_when_empty_or_full():
    client, slew_s = Client(), 0.1
    client.set(WSet=1e6, WSetEna=1)
    assert [client.output_w(3.6 * 0.95 + slew_s - 0.02), client.output_w(0.04)] == [1e6, 0]
    client.set(WSet=-1e6)
    assert [client.output_w(3.6 / 0.95 + slew_s - 0.02), client.output_w(0.04)] == [-1e6, 0]
    assert client.get(713, "SoC") == [100]


@pytest.mark.parametrize(("enabled", "left_w"), [(0, 0), (1, 1e5)])
def test_it_reverts_when_its_timer_ends_and_a_write_starts_that_again(enabled, left_w):
    client = Client(capacity_wh=1e6)
    client.set(WSetRvrtTms=5, WSetRvrt=1e5, WSetEnaRvrt=enabled, WSet=5e5, WSetEna=1)
    client.output_w(3)
    client.set(WSet=5e5)
    client.output_w(3)
    client.set(715, ControllerHb=7)
    assert client.get(704, "WSetRvrtRem") == [2]
    assert client.get(715, "DERHb", "ControllerHb") == [6, 7]
    client.now += 2.1  # It is not stepped at the moment when the timer ends.
    assert client.get(704, "WSetEna", "WSet") == [enabled, 1e5]
    assert [client.output_w(0), client.output_w(1)] == approx([(5e5 + left_w) / 2, left_w])
    assert client.own.reverted_at == [108]


def test_a_crash_trips_it_at_once_and_it_gives_nothing_until_it_is_ordered_again():
    client = Client(capacity_wh=1e6)
    client.set(WSetRvrtTms=3, WSetEnaRvrt=1, WSetRvrt=1e5, WSet=5e5, WSetEna=1)
    client.output_w(1)
    client.own.set_fault("crash", True, client.now)
    assert (client.output_w(0), client.get(713, "Sta"), client.own.answers) == (0, [2], True)
    with pytest.raises(ModbusError, match="FAILURE"):
        client.set(WSetEna=1)
    client.own.set_fault("crash", False, client.now)
    assert client.output_w(5) == 0
    client.set(WSetEna=1)
    assert client.output_w(0.2) == approx(5e5)


def test_one_that_is_cut_off_goes_on_and_one_that_is_stopped_does_not():
    client = Client(capacity_wh=1e6)
    client.set(WSet=5e5, WSetEna=1)
    client.own.set_fault("cut", True, client.now)
    assert (client.own.answers, client.output_w(1)) == (False, 5e5)
    client.own.set_fault("cut", False, client.now)
    client.set(715, OpCtl=0)
    assert (client.own.answers, client.output_w(1)) == (True, 0)


@pytest.mark.parametrize(
    ("register", "words", "code"),
    [
        (REGISTER["SoC"], [1], Refusal.ADDRESS),
        (REGISTER["VarSetEna"], [1], Refusal.ADDRESS),
        (REGISTER["WSet"] + 1, [1], Refusal.ADDRESS),
        (REGISTER["WSetEna"], [1, 1, 9], Refusal.ADDRESS),
        (REGISTER["WSetEna"], [1, 2], Refusal.VALUE),
    ],
)
def test_a_bad_write_changes_nothing(register, words, code):
    client = Client()
    with pytest.raises(ModbusError, match=code.name):
        client.write(register, b"".join(word.to_bytes(2) for word in words))
    assert client.get(704, "WSetEna") == [0]
