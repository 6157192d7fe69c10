"""The plant's watts and speeds, against values worked out by hand."""

import asyncio
import statistics
import subprocess
import sys

import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec, start
from wattlease.model.ports import DeviceError
from wattlease_lab.plant.record import merge_samples
from wattlease_lab.plant.switches import PlantSwitches


def test_a_sample_has_the_columns_of_the_meter_file():
    rig = Rig(spec())
    assert rig.plant.header == (
        "t_s,site_w,work_rate,work_full,paused_servers,paused_unpausable,off_servers,"
        "hall0_w,hall1_w"
    )
    assert rig.run(1).row() == "1.0000,1000.0,2.0000,2.0000,0,0,0,900.0,100.0"


def test_a_gang_swings_together_and_never_past_the_peak():
    rig = Rig(spec(2, "wave"))
    seen = [tuple(rig.run(0.05).halls_w) for _ in range(80)]
    assert seen.count((1000, 1000)) == seen.count((400, 400)) == 40


def test_a_lowered_cap_starts_from_the_most_that_the_job_can_want():
    rig = Rig(spec())
    rig.servers[0].set_cap(350)
    assert rig.draw_w(1) == approx((950 + 350) / 2)
    assert rig.draw_w(1) == approx(350)


def test_a_raised_cap_turns_from_where_it_had_got_to():
    rig = Rig(spec())
    rig.servers[0].set_cap(350)
    rig.run(1)
    rig.servers[0].set_cap(850)
    assert rig.draw_w(0.5) == approx(650 + 200 / 4)
    assert rig.draw_w(1.5) == approx(850)


def test_a_repeated_cap_does_not_begin_again_and_caps_stay_in_range():
    rig = Rig(spec())
    rig.servers[0].set_cap(5)
    rig.run(1)
    rig.servers[0].set_cap(5)
    assert rig.draw_w(1) == approx(300)


def test_a_command_counts_from_its_own_time():
    rig = Rig(spec())
    rig.now += 0.01
    rig.servers[0].pause()
    rig.now += 0.04
    assert rig.draw_w(0) == approx(900 - 800 * 0.04 / 0.2)


def test_a_pause_is_a_straight_line_and_the_other_ranks_spin():
    rig = Rig(spec(2, pause="never"))
    rig.servers[0].pause()
    sample = rig.run(0.1)
    assert sample.halls_w == approx([500, 900])
    assert (sample.work_rate, sample.paused_servers, sample.paused_unpausable) == (0, 1, 1)
    rig.servers[0].resume()
    assert rig.draw_w(0.1) == approx(700)


def test_a_job_goes_at_its_slowest_servers_speed():
    rig = Rig(spec(2))
    rig.servers[0].set_cap(300)
    rig.servers[1].set_cap(700)
    sample = rig.run(2)
    assert (sample.work_rate, sample.work_full) == approx((2 * 2 * (200 / 800) ** 0.5, 4))
    before_s = rig.servers[1].scan().progress_s
    rig.run(3)
    rig.now += 0.02
    assert rig.servers[1].scan().progress_s - before_s == approx(3.02 * 0.5)


def test_the_meter_shows_the_draw_of_its_lag_ago_even_between_steps():
    rig = Rig(spec())
    rig.servers[0].set_cap(350)
    rig.run(1.5)
    assert rig.servers[0].read_w() == approx(650)
    rig.now += 0.03
    assert rig.servers[0].read_w() == approx(650 - 300 * 0.03)


def test_a_meter_has_a_fixed_bias_and_fresh_noise():
    biased = Rig(servers=500, meter_bias=0.1)
    readings = [server.read_w() for server in biased.servers.values()]
    assert 90 <= min(readings) < 91 and 109 < max(readings) <= 110
    assert readings == [server.read_w() for server in biased.servers.values()]
    noisy = Rig(meter_noise=0.05).servers[0]
    assert statistics.stdev(noisy.read_w() for _ in range(5000)) == approx(5, rel=0.05)


def test_each_cap_command_fails_by_itself_and_stuck_servers_always():
    rig = Rig(spec(500), servers=500, cap_fail_rate=0.2, cap_stuck_share=0.02)
    over = []
    for _ in range(12):
        for server in rig.servers.values():
            server.set_cap(300)
        rig.run(2)
        over.append(int((rig.plant.draws() > 301).sum()))
    assert over[0] == approx(10 + 490 * 0.2, abs=25)
    assert over[1] == approx(10 + 490 * 0.04, abs=12)
    assert over[-1] == rig.plant.stuck().sum() == 10
    assert rig.plant.ignored_caps().sum() == approx(500 * 12 * 0.2, rel=0.1)


def test_a_crash_loses_the_job_and_a_boot_resets_the_cap():
    rig = Rig(spec())
    server = rig.servers[0]
    server.set_cap(300)
    server.write(55.0)
    rig.plant.crash(0, rig.now)
    sample = rig.run(3)
    assert (sample.halls_w[0], sample.off_servers, sample.work_full) == (10, 1, 2)
    assert (server.scan(), rig.plant.take_changes()) == (None, [(0, False)])
    rig.plant.restore_power(0, rig.now)
    assert (rig.draw_w(4.9), rig.plant.take_changes()) == (100, [])
    rig.run(0.1)
    assert (rig.plant.take_changes(), server.read()) == ([(0, True)], 0)
    server.launch(start(2, spec()))
    assert rig.draw_w(0.1) == approx(500)
    assert rig.draw_w(0.1) == approx(900)


def test_a_switch_turns_on_only_a_server_that_has_power_and_is_in_reach():
    rig = Rig()
    switches = PlantSwitches(rig.board, rig.site.index_of, lambda: rig.now)
    rig.servers[0].shut_down()
    rig.plant.crash(1, rig.now)
    assert rig.run(0.05).off_servers == 2
    rig.plant.set_cut(0, True)
    for call in (switches.is_on, switches.turn_on):
        with pytest.raises(DeviceError, match="out of reach"):
            asyncio.run(call("s0"))
    rig.plant.set_cut(0, False)
    for name in ("s0", "s1"):
        asyncio.run(switches.turn_on(name))
    rig.run(0.05)
    assert [asyncio.run(switches.is_on(name)) for name in ("s0", "s1")] == [True, False]


def test_plants_for_separate_halls_merge_and_count_a_moved_job_once():
    left, right = Rig(spec(), halls=["0"]), Rig(spec(), halls=["1"])
    samples = [[left.run(1)], [right.run(1)]]
    left.servers[0].stop("moved")
    right.servers[1].launch(start(2, spec(), job=1))
    samples[0].append(left.run(1))
    samples[1].append(right.run(1))
    merged = merge_samples(samples, left.plant.take_lines() + right.plant.take_lines())
    assert [sample.values() for sample in merged] == [
        [1, 1000, 2, 2, 0, 0, 0, 900, 100],
        [2, 1000, 2, 2, 0, 0, 0, 100, 900],
    ]


def test_another_process_shares_the_plant_without_numpy(tmp_path):
    rig = Rig(spec(), folder=tmp_path)
    program = f"""
import pathlib, random, sys
import wattlease_lab.plant.shipper, wattlease_lab.plant.switches
from wattlease_lab.plant import board, files, server
shared = board.Board.open(pathlib.Path({str(tmp_path / "board")!r}))
own = server.PlantServer(shared, 0, lambda: 1000.0, random.Random(1), files.MemoryFiles())
own.set_cap(400)
print(own.scan().token, own.read_w(), "numpy" in sys.modules)
"""
    output = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert output.split() == ["1", "900.0", "False"]
    assert rig.draw_w(2) == approx(400)
