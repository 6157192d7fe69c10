"""A job in every hall is registered in parts, and is one program to the plant."""

from datetime import UTC, datetime
from random import Random

import numpy as np
import pytest

from tests.lab.scenario.test_schema import BASE, JOBS, SPREAD
from wattlease.model.jobs import Shard
from wattlease_lab.faults import victims
from wattlease_lab.plant.board import Board
from wattlease_lab.plant.files import MemoryFiles
from wattlease_lab.plant.plant import Plant
from wattlease_lab.plant.server import PlantServer
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import ScenarioFault, parse

ITS_SERVERS = [0, 1, 6, 7, 11, 12]


class SpreadSite:
    """Halls of 6, 5 and 5 servers. The spread job has two of each."""

    def __init__(self, workload="", pause="freeze", others=""):
        text = f'{BASE}{workload}\n{others}\n{SPREAD}nodes = 6\npause = "{pause}"'
        self.genesis, self.now = Genesis(parse(text)), 0.0
        hardware = self.genesis.hardware()
        self.board = Board.create(hardware.shape(), 0)
        self.plant = Plant(self.board, hardware, self.genesis.running, lambda *_: (), 0)
        self.plant.begin(0)

    def server(self, index):
        return PlantServer(self.board, index, lambda: self.now, Random(2), MemoryFiles())

    def run(self, seconds):
        for _ in range(round(seconds * 20)):
            self.now += 0.05
            sample = self.plant.step(self.now)
        return sample


def test_it_is_placed_first_in_equal_parts_and_has_no_checkpoint():
    site = SpreadSite(others=JOBS + "count = 1\nnodes = 4")
    assert [job.servers for job in site.genesis.running] == [(0, 1), (6, 7), (11, 12), (2, 3, 4, 5)]
    state = site.genesis.seed(lambda *put: Shard(1, b"", put[-1]), datetime(2030, 1, 1, tzinfo=UTC))
    *parts, other = state.jobs.values()
    assert {(job.spec.external, job.checkpoint) for job in parts} == {("spread:1", None)}
    assert list(site.plant.unfinished()) == [other.number]
    starts = [(line["job"], line["spread"], line["value"]) for line in site.plant.take_lines()]
    assert starts == [("job-1", True, 6), ("job-4", False, 4)]


def test_it_swings_as_one():
    site, seen = SpreadSite("swing = 0.2\nswing_period_s = 2"), set()
    for _ in range(40):
        site.run(0.05)
        seen.add(tuple(np.unique(site.plant.draws()[ITS_SERVERS].round())))
    assert seen == {(560,), (840,)}


def test_one_slow_or_paused_server_holds_back_every_hall():
    site = SpreadSite()
    site.server(12).set_cap(400)
    assert site.run(3).work_rate == pytest.approx(6 * 0.5**0.5)
    site.server(6).pause()
    assert site.run(1).work_rate == 0


@pytest.mark.parametrize(("apart_s", "stops"), [(0.0, []), (1.1, ["timeout"])])
def test_it_times_out_if_its_halls_stop_in_turns(apart_s, stops):
    site = SpreadSite("true_timeout_s = 5", pause="default")
    for tenth in range(150):
        for index in ITS_SERVERS:
            stopped = (tenth - round(apart_s * 10) * (index > 10)) % 22 >= 6
            (site.server(index).pause if stopped else site.server(index).resume)()
        site.run(0.1)
    assert [line["why"] for line in site.plant.take_lines() if "why" in line] == stops


def test_a_rank_that_is_stopped_or_switched_off_is_written_down():
    for harm in (lambda server: server.stop("parked"), PlantServer.shut_down):
        site = SpreadSite()
        harm(site.server(7))
        site.run(0.1)
        last = site.plant.take_lines()[-1]
        assert (last["type"], last["server"]) == ("spread_rank_lost", "box-00007")


@pytest.mark.parametrize("pick", ["random", "hottest", "racks", "hall"])
def test_no_pick_takes_its_servers(pick):
    genesis = SpreadSite().genesis
    fault = ScenarioFault("crash", "agent", at_s=1, share=0.25, pick=pick)
    draws_w, spared = [float(n in ITS_SERVERS) for n in range(16)], genesis.spread_servers()
    names = victims.choose(fault, genesis.site, Random(1), draws_w=draws_w, spared=spared)
    assert len(names) == 4
    assert len(spared) == 6
    assert spared.isdisjoint(names)
