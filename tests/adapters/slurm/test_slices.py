"""Which of Slurm's jobs are sliced, and with which others."""

from random import Random

import pytest

from tests.adapters.slurm.fakes import DAY_S, World
from wattlease.adapters.slurm.parts import MOST_NAMED
from wattlease.adapters.slurm.units import units_of
from wattlease.runner.slurm import all_named, job_ids


@pytest.fixture
def world():
    return World(default={"pause": "slice"})


def specs(world):
    return {view.servers: view.spec for view in world.cluster.live}


def test_jobs_that_share_a_server_are_one_with_the_gentlest_pattern_and_both_weights(world):
    world.slurm.add(1, "g1", "g2", comment="wattlease:least_run=0.1,workload=infer")
    world.slurm.add(2, "g2", "g5", comment="wattlease:least_run=0.5,longest_stall_s=1")
    world.slurm.add(3, "g3", comment="wattlease:least_run=0.1")
    world.run()
    hall_a, hall_b, alone = (specs(world)[key] for key in (("g1", "g2"), ("g5",), ("g3",)))
    for spec in (hall_a, hall_b):
        assert (spec.pause, spec.external) == ("slice", "slurm:1,2")
        assert (spec.least_run, spec.longest_stall_s) == (0.5, 1)
    assert (hall_a.weight, hall_a.workload, hall_b.weight) == (1.5, "train", 1)
    assert (alone.external, alone.least_run) == ("slurm:3", 0.1)


@pytest.mark.parametrize(
    "other",
    [{"comment": "wattlease:pause=never"}, {"state": "SUSPENDED"}, {"preempted": True}],
)
@pytest.mark.parametrize(("node", "het_id"), [("g2", ""), ("g3", "1")])
def test_no_server_of_a_job_that_allows_no_slices_is_sliced(world, other, node, het_id):
    world.slurm.add(1, "g1", "g2", het_id=het_id)
    world.slurm.add(2, node, het_id=het_id, **other)
    world.run()
    sliced = [servers for servers, spec in specs(world).items() if spec.pause != "never"]
    # Job 1 can be sliced on a server of its own, unless the other job could not be lent that time.
    assert sliced == ([] if het_id or "preempted" in other else [("g1",)])


def test_many_jobs_on_one_server_are_all_named_once_an_upgrade_is_finished(world):
    world.cluster.format = 3
    for number in range(MOST_NAMED):
        world.slurm.add(67_000_000 + number, "g1")
    world.run()
    assert specs(world)["g1",].pause == "slice" and len(specs(world)["g1",].external) <= 200
    world.slurm.add(68_000_000, "g1")
    world.run()
    assert specs(world)["g1",].pause == "never"
    world.cluster.format = 4
    world.run()
    assert specs(world)["g1",].pause == "slice"
    assert job_ids(all_named(specs(world)["g1",])) == world.running()


def test_a_small_job_that_joins_a_gang_changes_only_its_own_part(world):
    world.slurm.add(1, "g1", "g2", "g5")
    world.slurm.add(2, "g1")
    world.run()
    before = {view.servers: view.id for view in world.cluster.live}
    world.slurm.add(3, "g5")
    world.run()
    kept = [view.servers for view in world.cluster.live if before[view.servers] == view.id]
    assert kept == [("g1", "g2")]
    assert [(x.external, x.tenants) for x in specs(world).values()] == [
        ("slurm:1", (2,)),
        ("slurm:1", (3,)),
    ]


def test_no_job_is_sliced_at_two_phases_when_its_neighbour_ends_in_an_event(world):
    world.slurm.add(1, "g1", "g5")
    world.slurm.add(2, "g1", "g2")
    world.run()
    world.cluster.begin_event(60)
    del world.slurm.jobs["2"]
    world.run(5)
    assert world.registered() == [("slurm:1,2", "g5", "slice")]
    world.run(300)
    assert world.registered() == [("slurm:1", "g1", "slice"), ("slurm:1", "g5", "slice")]


@pytest.mark.parametrize("seed", range(10))
def test_a_few_capped_servers_cut_a_chain_of_jobs_into_units_that_fit_the_ramp(seed):
    rng, jobs_on, first = Random(seed), {f"n{n:04}": {f"own {n}"} for n in range(1000)}, 0
    while first < 999:
        last = min(first + rng.choice((1, 3, 15)), 999)
        for node in range(first, last + 1):
            jobs_on[f"n{node:04}"].add(f"from {first}")
        first = last
    units = units_of(jobs_on, dict.fromkeys(jobs_on, 1.0), 85, 2000)
    assert max(map(len, units)) <= 85
    assert sum(map(len, units)) > 950
    jobs = [set().union(*map(jobs_on.get, unit)) for unit in units]
    assert sum(map(len, jobs)) == len(set().union(*jobs))


def test_the_end_of_one_tenant_thaws_no_other_in_an_event_and_all_are_lent_time(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.slurm.add(2, "g1", limit_min=2)
    world.run()
    world.cluster.begin_event(600)
    world.run(300)
    assert world.running() == ["1", "2"]
    del world.slurm.jobs["1"]
    world.run(5)
    assert len(world.cluster.views) == 1 and world.registered() == [("slurm:1,2", "g1", "slice")]


def test_nothing_is_sliced_until_an_upgrade_is_finished(world):
    world.cluster.format = 2
    world.slurm.add(1, "g1")
    world.slurm.add(2, "g1")
    world.run()
    assert world.registered() == [("slurm:1", "g1", "never")]
    world.cluster.format = 3
    world.run()
    assert world.registered() == [("slurm:1,2", "g1", "slice")]


@pytest.mark.parametrize(
    ("job", "pause"),
    [
        ({}, "slice"),
        ({"comment": "wattlease:least_run=0.1"}, "slice"),
        ({"comment": "wattlease:least_run=0.6"}, "never"),
        ({"comment": "wattlease:longest_stall_s=0.5"}, "never"),
        ({"comment": "wattlease:pause=freeze"}, "freeze"),
        ({"exclusive": False}, "never"),
    ],
)
def test_a_start_is_asked_for_as_no_more_yielding_than_it_is_sure_to_be(world, job, pause):
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, **job)
    world.run(2)
    assert world.cluster.asked == [(1, pause, None, False)]
