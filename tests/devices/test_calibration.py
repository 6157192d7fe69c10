import random

import pytest

from tests.devices.fakes import FakeClock, FakeServer
from tests.devices.sites import CHIPS
from wattlease.devices import settings
from wattlease.devices.calibration import calibrate, calibrate_throttle
from wattlease.devices.factory import open_control
from wattlease.devices.load import ProcessLoad
from wattlease.model.ports import DeviceError


class Ramp:
    def __init__(self, clock, level_w, settle_s):
        self._clock, self._settle_s = clock, settle_s
        self._from_w = self.to_w = level_w
        self._since = 0.0

    def move(self, to_w):
        now = self._clock.now
        self._from_w, self.to_w, self._since = self.at(now), to_w, now

    def at(self, when):
        share = min(1.0, max(0.0, (when - self._since) / self._settle_s))
        return self._from_w + share * (self.to_w - self._from_w)


class SlowServer:
    """A control and its load, with known times. It takes caps down to 1 kW but holds only 2."""

    sample_s = 0.25

    def __init__(self, busy_w=3800.0):
        self.clock = FakeClock()
        self._rng = random.Random(1)
        self._busy_w = busy_w
        self._cap, self._want = Ramp(self.clock, 3000, 2.0), Ramp(self.clock, busy_w, 0.4)
        self.share = Ramp(self.clock, 1.0, 0.3)
        self.cap_w = 3000.0
        self.on_freeze = lambda: None

    def draw_w(self):
        seen = self.clock.now - 0.5
        free_w = min(self._cap.at(seen), self._want.at(seen))
        return (900 + self.share.at(seen) * (free_w - 900)) * self._rng.gauss(1, 0.005)

    def set_cap(self, cap_w):
        self.cap_w = cap_w
        self._cap.move(max(cap_w, 2000))

    def range_w(self):
        return 1000, 4000

    def limits(self):
        return {"cap": self.cap_w}

    def restore(self, limits):
        self.set_cap(limits["cap"])

    def freeze(self):
        self._want.move(900)
        self.on_freeze()

    def thaw(self):
        self._want.move(self._busy_w)

    def calibrate(self, watch_s=10):
        return calibrate(self, self, self.clock, (0, 0), watch_s=watch_s, rounds=3)

    def throttle(self, set_share):
        found = self.calibrate()
        return calibrate_throttle(self, set_share, self.clock, found, watch_s=10, rounds=2)


def test_known_levels_and_times_are_found_and_the_cap_is_restored():
    server = SlowServer()
    found = server.calibrate()
    assert (found.idle_w, found.min_cap_w, found.busy_w) == pytest.approx((900, 2000, 3800), 0.01)
    assert found.cap_settle_s == pytest.approx(2.0, abs=0.15)
    assert found.pause_settle_s == pytest.approx(0.4, abs=0.1)
    assert found.meter_lag_s == pytest.approx(0.5 + server.sample_s, abs=0.06)
    assert found.meter_noise == pytest.approx(0.005, abs=0.002)
    assert server.cap_w == 3000


@pytest.mark.parametrize(
    ("busy_w", "watch_s", "cause"), [(1900, 10, "too light"), (3800, 3, "did not settle")]
)
def test_no_figure_is_made_up(busy_w, watch_s, cause):
    server = SlowServer(busy_w)
    with pytest.raises(DeviceError, match=cause):
        server.calibrate(watch_s)
    assert server.cap_w == 3000


def test_a_running_agent_is_noticed():
    server = SlowServer()
    draw_w = server.draw_w

    def meddle():
        server.draw_w = lambda: server.set_cap(2222) or draw_w()

    server.on_freeze = meddle
    with pytest.raises(DeviceError, match="stop the agent"):
        server.calibrate()


def test_every_chips_setting_is_restored_after_an_interrupt():
    class Interrupted:
        def freeze(self):
            raise KeyboardInterrupt

    server = FakeServer()
    server.nvml.boards[1].limit_mw = 555_000
    server.powercap.cpus[1].enabled = False
    control = open_control(settings.read({"devices": CHIPS}), "gpu", "n0", server.machine)
    with pytest.raises(KeyboardInterrupt):
        calibrate(control, Interrupted(), server.clock, (0, 0), watch_s=5, rounds=1)
    assert server.gpu_limits_w == [700, 555, 700, 700]
    assert [cpu.limits_uw for cpu in server.powercap.cpus] == [[350_000_000, 420_000_000]] * 2
    assert [cpu.enabled for cpu in server.powercap.cpus] == [True, False]


def test_a_load_that_cannot_start_is_an_error(tmp_path):
    with pytest.raises(DeviceError, match="cannot start"):
        ProcessLoad([str(tmp_path / "none")])


def test_a_throttles_depth_and_time_are_measured_and_it_is_let_go():
    server = SlowServer()
    found = server.throttle(lambda share: server.share.move(max(share, 0.3)))
    assert found.first_share == pytest.approx(0.3, abs=0.01)
    assert found.settle_s == pytest.approx(0.3, abs=0.1)
    assert found.deepest_w == pytest.approx(900 + 0.3 * 1100, 0.01)
    assert (server.cap_w, server.share.to_w) == (3000, 1)


def test_a_throttle_with_no_effect_gets_no_time():
    assert SlowServer().throttle(lambda _: None).settle_s is None


def test_an_interrupt_lets_the_throttle_go():
    def interrupted(share):
        server.share.move(share)
        if share < 1:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        (server := SlowServer()).throttle(interrupted)
    assert (server.share.to_w, server.cap_w) == (1, 3000)
