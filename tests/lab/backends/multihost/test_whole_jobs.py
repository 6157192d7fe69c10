"""A spread job on a plant for each hall, put together again, against the same job on one plant."""

from random import Random

import numpy as np
import pytest

from tests.lab.plant.test_spread_jobs import ITS_SERVERS, SpreadSite
from wattlease_lab.backends.multihost.whole_jobs import WholeJobs
from wattlease_lab.plant.board import Board
from wattlease_lab.plant.plant import Plant
from wattlease_lab.plant.record import PartialJob
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.record import parse_line

START = 1_900_000_000
T_S = np.arange(1, 800) * 0.024


def play(genesis, halls, late):
    """One server of hall 0 is capped, and from 3 s the job stops for 1.2 s in every 2.4.

    Hall 2 does that `late` steps after the others.
    """
    hardware, now, rates, partial = genesis.hardware(), 0.0, [], []
    board = Board.create(hardware.shape(halls), 0, calendar_s=START)
    plant = Plant(board, hardware, genesis.running, lambda *_: (), 0, halls)
    plant.begin(0)
    servers = {
        n: PlantServer(board, n, lambda: max(0, now - 0.01), Random(2), None)
        for n in ITS_SERVERS
        if board.has(n)
    }
    if 0 in servers:
        servers[0].set_cap(400)
    for step, now in enumerate(T_S.tolist()):
        for index, server in servers.items():
            since = step - 125 - late * (index > 10)
            (server.pause if since >= 0 and since % 100 < 50 else server.resume)()
        rates.append(plant.step(now).work_rate)
        partial += plant.take_partial_jobs()
    return rates, partial, [parse_line(line) for line in plant.take_lines()]


@pytest.mark.parametrize(("late", "lines"), [(0, 1), (4, 1), (46, 2)])
def test_the_parts_give_the_work_and_the_timeout_of_the_whole(late, lines):
    genesis = SpreadSite("true_timeout_s = 5", pause="default").genesis
    true_rates, _, true_lines = play(genesis, None, late)
    rates, partial, histories = zip(*(play(genesis, [x], late) for x in "012"), strict=True)
    jobs = WholeJobs(genesis.running, genesis.hardware(), partial, START)
    assert np.sum(rates, 0) + jobs.work_rate(T_S) == pytest.approx(true_rates)
    start, *stops = jobs.history((line for history in histories for line in history), T_S)
    assert (start, len(true_lines)) == (true_lines[0], lines)
    assert [(x.t_s, x.why) for x in stops] == [
        (pytest.approx(x.t_s), x.why) for x in true_lines[1:]
    ]


def test_throttles_on_two_machines_in_turn_starve_a_job_that_neither_would():
    genesis = SpreadSite("true_least_run = 0.2", pause="default").genesis

    def steps(from_s, until_s):
        shares = np.where((from_s <= T_S) & (until_s > T_S), 0.1, 1)
        return [PartialJob(t_s, "job-1", 1, [], q) for t_s, q in zip(T_S, shares, strict=True)]

    jobs = WholeJobs(genesis.running, genesis.hardware(), [steps(0, 9), steps(9, 18)], START)
    (stop,) = jobs.history([], T_S)
    assert (stop.t_s, stop.why) == (pytest.approx(16 / 0.9, abs=0.05), "timeout")


def test_a_job_swings_at_the_same_moments_whenever_its_machine_was_booted():
    genesis = SpreadSite("swing = 0.1\nswing_period_s = 6", pause="default").genesis

    def power_w(up_s):
        hardware = genesis.hardware()
        board = Board.create(hardware.shape(["0"]), up_s, calendar_s=START)
        plant = Plant(board, hardware, genesis.running, lambda *_: (), up_s, ["0"])
        return [plant.step(up_s + t_s).site_w for t_s in T_S[:400].tolist()]

    assert np.ptp(first_w := power_w(100.0)) > 100
    assert power_w(100.6) == pytest.approx(first_w, abs=1)
