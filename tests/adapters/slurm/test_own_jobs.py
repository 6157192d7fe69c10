"""Lending by each server, while the adapter is dead and no leader can name a deputy."""

import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.adapters.slurm.fakes import DAY_S
from tests.agent.fakes import KIND, Bench
from wattlease.adapters.slurm.own_jobs import AGAIN_S, LONGEST_SPREAD_S, OwnJobs
from wattlease.adapters.slurm.ports import JobStep
from wattlease.daemons.deputy import CAPPED_S, PAUSED_S, Deputy


def cover(world, turns, every_s=AGAIN_S, adapter=False):
    slurm = world.slurm
    own = OwnJobs(slurm, "g1", slurm.now, world._log)
    for _ in range(turns):
        own.lend([job.id for job in slurm.placed() if "g1" in job.nodes], lambda: slurm.now)
        world.run(int(every_s), adapter=adapter)
    return own


@pytest.mark.parametrize("every_s", [AGAIN_S, AGAIN_S + 2 * LONGEST_SPREAD_S])
def test_every_limit_outlasts_an_event_whose_adapter_and_controllers_all_died(world, every_s):
    slurm = world.slurm
    slurm.book("class", "g1", 0, 40)
    slurm.add(1, "g1", limit_min=2, het_id="1")
    slurm.add(2, "login1", limit_min=1, het_id="1")
    slurm.add(3, "g1", reservation="class")
    slurm.add(4, "g2", limit_min=2)
    slurm.step_list = [JobStep("1", "0", 1, slurm.now)]
    world.run(20)
    world.cluster.begin_event(300)
    cover(world, 20, every_s)
    assert slurm.timed_out == ["4"]


@pytest.mark.parametrize("event_s", [0, 300, 2000])
def test_the_adapter_leaves_a_job_the_time_for_which_its_server_slowed_it(world, event_s):
    world.slurm.add(1, "g1", limit_min=60, admin_comment="ours")
    world.run()
    if event_s:
        world.cluster.begin_event(event_s)
    world.restart()
    cover(world, 40)
    world.run()
    job = world.slurm.jobs["1"]
    assert (job.limit_min, job.admin_comment) == (60 + 34, "ours")


@pytest.mark.parametrize(("turns", "kept_min"), [(1, 1), (20, 17)])
def test_once_the_slowing_is_over_a_job_keeps_only_the_time_that_it_lost(world, turns, kept_min):
    slurm = world.slurm
    slurm.add(1, "g1", limit_min=60, admin_comment="ours")
    slurm.add(2, "g1", limit_min=60)
    slurm.step_list = [JobStep("1", "0", 30, slurm.now)]
    own = cover(world, turns)
    del slurm.jobs["2"]
    own.settle(lambda: slurm.now)
    assert (slurm.jobs["1"].limit_min, slurm.jobs["1"].admin_comment) == (60 + kept_min, "ours")
    assert slurm.step_list[0].limit_min == 30 + kept_min


@pytest.mark.parametrize("adapter_first", [True, False])
def test_what_the_adapter_has_lent_is_not_taken_back(world, adapter_first):
    world.slurm.add(1, "g1", limit_min=60)
    world.cluster.begin_event(1800)
    world.run(3, adapter=adapter_first)
    own = cover(world, 1)
    world.run(3)
    before = world.slurm.jobs["1"]
    own.settle(lambda: world.slurm.now)
    assert world.slurm.jobs["1"] == before and before.limit_min > 90


def test_nothing_is_changed_that_the_adapter_has_lent(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.cluster.begin_event(1000)
    world.run(2)
    cover(world, 19, adapter=True)
    assert world.logged.count("limit_set") == 1


@pytest.mark.parametrize("booked", [False, True])
def test_a_job_that_a_live_adapter_takes_for_free_gains_little_more_than_the_time(world, booked):
    world.slurm.add(1, "g1", limit_min=3000)
    if booked:
        world.cluster.book(DAY_S, 600)
    world.run()
    before_min = world.slurm.jobs["1"].limit_min
    cover(world, 30, adapter=True)
    assert 24 <= world.slurm.jobs["1"].limit_min - before_min <= 32


@pytest.mark.parametrize(
    ("in_use", "lease", "leased", "told"),
    [
        (4, {"run": False}, True, (False, True)),
        (4, {"run": False}, False, (True, True)),
        (4, {}, False, (True, False)),
        (3, {}, True, (False, False)),
        (3, {"cap_w": KIND.min_cap_w}, True, (True, False)),
        (3, {"run": False}, True, (True, True)),
    ],
)
def test_an_agent_covers_its_jobs_only_where_no_leader_could(in_use, lease, leased, told):
    heard = []
    bench = Bench(lender=SimpleNamespace(cover=lambda *state: heard.append(state[:2])))
    for _ in range(5):
        bench.deliver(replace(bench.lease(rise=True, **lease), format=in_use))
        bench.wait(1)
    bench.wait(0 if leased else 10)
    assert heard[-1] == told


@pytest.mark.parametrize(("paused", "wait_s"), [(True, PAUSED_S), (False, CAPPED_S)])
def test_a_passing_lapse_asks_nothing_of_slurm_and_covering_ends_with_the_lapse(paused, wait_s):
    deputy, started, ends = Deputy("site.toml", "g1"), threading.Event(), []
    deputy._cover = lambda _, over: ends.append(over) or started.set()
    for now, slowed in ((0, True), (wait_s - 1, True), (wait_s, False), (wait_s + 1, True)):
        deputy.cover(slowed, paused, now)
    assert not started.wait(0.05)
    deputy.cover(True, paused, 2 * wait_s + 1)
    assert started.wait(60) and not ends[0].is_set()
    deputy.cover(False, False, 2 * wait_s + 2)
    assert ends[0].is_set()
