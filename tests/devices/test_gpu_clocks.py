import threading
from contextlib import suppress

import pytest

from tests.devices.fakes import Board, FakeServer, eventually
from tests.devices.sites import CHIPS
from wattlease.devices import settings
from wattlease.devices.factory import open_control, open_gpu_clocks
from wattlease.model.ports import DeviceError


class Rig:
    def __init__(self, note):
        self.server, self.note, self.opened = FakeServer(gpu_w=1100.0), note, []
        self.nvml, self.boards = self.server.nvml, self.server.nvml.boards

    def process(self, **more):
        devices = {"types": {"gpu": CHIPS["types"]["gpu"] | more}}
        clocks = open_gpu_clocks({"devices": devices}, "gpu", self.note, self.server.machine)
        self.opened.append(clocks)
        return clocks

    @property
    def above_idle_w(self):
        return sum(board.draw_w - Board.idle_w for board in self.boards)

    @property
    def locks(self):
        return [board.lock_mhz for board in self.boards]


@pytest.fixture
def rig(tmp_path):
    yield (rig := Rig(tmp_path / "clocks"))
    for clocks in rig.opened:
        with suppress(DeviceError):
            clocks.close()


def hold(clocks, share):
    with suppress(DeviceError):  # That is the failure of the share before.
        clocks.set_share(share)
    clocks.settle()


def test_a_server_with_no_gpus_has_none(tmp_path):
    sections = {"devices": {"types": {"cpu": {"rapl": "cap", "rest_w": 100}}}}
    assert open_gpu_clocks(sections, "cpu", tmp_path / "clocks") is None
    assert open_gpu_clocks(sections, "unlisted", tmp_path / "clocks") is None


@pytest.mark.parametrize("limit_w", [700, 450])
@pytest.mark.parametrize("share", [0.95, 0.75, 0.5, 0.3])
def test_the_first_step_leaves_at_most_the_share_of_a_gpu_at_its_power_limit(rig, share, limit_w):
    for board in rig.boards:
        board.limit_mw = limit_w * 1000
    before_w = rig.above_idle_w
    hold(rig.process(), share)
    assert share / 2 < rig.above_idle_w / before_w <= share


def test_a_share_under_the_lowest_clock_gets_the_lowest(rig):
    hold(rig.process(), 0.1)
    assert rig.locks == [(345, 345)] * 4


def test_shares_are_of_the_free_clock_whoever_set_the_last_one(rig):
    agent = rig.process()
    hold(agent, 0.5)
    first = rig.locks
    for share in 0.5, 0.3, 0.8, 0.5:
        rig.server.clock.sleep(2)
        hold(agent, share)
    agent.close()
    assert rig.locks == first
    hold(rig.process(), 0.5)
    assert rig.locks == first


def test_a_lock_just_after_a_release_is_not_a_share_of_the_last_lock(rig):
    clocks = rig.process()
    hold(clocks, 0.5)
    first = rig.locks
    hold(clocks, 1)
    for board in rig.boards:
        board.lock_mhz = first[0]  # The reading lags.
    hold(clocks, 0.5)
    assert rig.locks == first


def test_a_tighter_share_acts_at_once_when_a_cap_has_taken_the_clock_under_the_lock(rig):
    clocks = rig.process()
    hold(clocks, 0.9)
    for board in rig.boards:
        board.limit_mw = 300_000
    rig.server.clock.sleep(2)
    capped_w = rig.above_idle_w
    hold(clocks, 0.6)
    assert rig.above_idle_w <= 0.6 * capped_w


def test_an_idle_gpu_is_not_taken_for_a_slow_one(rig):
    rig.boards[0].want_w = Board.idle_w
    in_use_mhz = rig.boards[1].mhz
    hold(rig.process(), 0.5)
    assert all(0 <= in_use_mhz / 2 - highest < 15 for _, highest in rig.locks)


def test_another_process_undoes_the_locks_and_a_lock_that_is_not_ours_stays(rig):
    hold(rig.process(), 0.5)
    other = rig.process()
    other.release()
    other.settle()
    assert rig.locks == [None] * 4
    rig.boards[0].lock_mhz = (1200, 1200)
    hold(other, 1)
    assert rig.locks[0] == (1200, 1200)


def test_the_owners_stated_lock_is_never_passed_and_comes_back(rig):
    clocks = rig.process(gpu_locked_mhz=[1005, 1005])
    for board in rig.boards:
        board.want_w = Board.idle_w
    hold(clocks, 0.9)
    assert rig.locks == [(345, 900)] * 4
    hold(clocks, 1)
    assert rig.locks == [(1005, 1005)] * 4


def test_the_same_share_locks_again_what_something_else_has_reset(rig):
    clocks = rig.process()
    hold(clocks, 0.5)
    first, rig.boards[2].lock_mhz = rig.locks, None
    hold(clocks, 0.5)
    assert rig.locks == first


def test_gpus_are_locked_side_by_side_and_the_caller_waits_for_none(rig):
    all_and_the_caller = threading.Barrier(5, timeout=20)
    rig.nvml.after_set = all_and_the_caller.wait
    clocks = rig.process()
    clocks.set_share(0.5)
    all_and_the_caller.wait()
    clocks.settle()


def test_a_lost_gpu_is_reported_and_the_others_are_locked(rig):
    rig.boards[0].lost = True
    clocks = rig.process()
    with pytest.raises(DeviceError, match="GPU 0"):
        hold(clocks, 0.5)
    assert all(rig.locks[1:]) and not clocks.is_ready()


def test_a_release_that_failed_is_tried_again(rig):
    clocks = rig.process()
    hold(clocks, 0.5)
    rig.nvml.settable = False
    with pytest.raises(DeviceError, match="Permission"):
        hold(clocks, 1)
    assert not clocks.is_ready()
    rig.nvml.settable = True
    assert eventually(clocks.is_ready) and rig.locks == [None] * 4


def test_a_note_that_cannot_be_written_stops_no_lock(rig):
    rig.note.mkdir()
    clocks = rig.process()
    hold(clocks, 0.5)
    assert all(rig.locks)
    hold(clocks, 1)
    assert not any(rig.locks)


def test_the_cap_and_the_throttle_both_outlast_a_reload_of_the_driver(rig):
    control = open_control(settings.read({"devices": CHIPS}), "gpu", "n0", rig.server.machine)
    clocks = rig.process()
    hold(clocks, 0.5)
    control.draw_w()
    rig.nvml.unload()
    rig.nvml.loaded = True

    def both_work():
        with suppress(DeviceError):
            control.draw_w()
        with suppress(DeviceError):
            hold(clocks, 0.5)
            return control.draw_w()

    assert eventually(both_work) and all(rig.locks)


def test_a_power_floor_is_counted_as_the_lowest_cap_and_leaves_no_throttle(rig):
    control = open_control(settings.read({"devices": CHIPS}), "gpu", "n0", rig.server.machine)
    for board in rig.boards:
        board.floor_w = 0
    lowest_w, clocks = control.range_w()[0], rig.process()
    assert clocks.is_ready()
    for board in rig.boards:
        board.floor_w = 630
    assert control.range_w()[0] == lowest_w + 4 * (630 - 200)
    with pytest.raises(DeviceError, match="lowest limits"):
        control.set_cap(2500)
    assert eventually(lambda: not clocks.is_ready())


def test_a_gpu_that_hangs_holds_up_no_later_share_of_the_others(rig):
    first, answering = threading.Lock(), threading.Event()
    rig.nvml.after_set = lambda: first.acquire(blocking=False) and answering.wait()
    clocks = rig.process()
    try:
        for share in 0.5, 0.1:
            with pytest.raises(DeviceError, match="does not answer"):
                hold(clocks, share)
        assert rig.locks.count((345, 345)) == 3
    finally:
        answering.set()
    assert eventually(clocks.is_ready) and rig.locks == [(345, 345)] * 4


def test_a_server_that_its_bmc_caps_can_have_its_gpus_throttled(rig):
    types = {"gpu": {"redfish": True, "gpus": 4}}
    sections = {"devices": {"types": types, "redfish": {"urls": {"n0": "http://127.0.0.1:1"}}}}
    rig.opened.append(clocks := open_gpu_clocks(sections, "gpu", rig.note, rig.server.machine))
    hold(clocks, 0.1)
    assert rig.locks == [(345, 345)] * 4
