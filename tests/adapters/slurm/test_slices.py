"""Which of Slurm's jobs are sliced, and with which others."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, World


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
def test_one_job_that_allows_no_slices_keeps_all_that_are_tied_to_it_whole(
    world, other, node, het_id
):
    world.slurm.add(1, "g1", "g2", het_id=het_id)
    world.slurm.add(2, node, het_id=het_id, **other)
    world.run()
    assert {spec.pause for spec in specs(world).values()} == {"never"}


def test_too_many_jobs_to_name_are_only_capped(world):
    for number in range(MOST_TIED):
        world.slurm.add(67_000_000 + number, "g1")
    world.run()
    assert specs(world)["g1",].pause == "slice" and len(specs(world)["g1",].external) <= 200
    world.slurm.add(68_000_000, "g1")
    world.run()
    assert specs(world)["g1",].pause == "never"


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


@pytest.mark.parametrize(
    ("job", "pause"),
    [
        ({}, "slice"),
        ({"comment": "wattlease:least_run=0.1"}, "slice"),
        ({"comment": "wattlease:least_run=0.6"}, "never"),
        ({"comment": "wattlease:longest_stall_s=0.5"}, "never"),
        ({"comment": "wattlease:pause=freeze"}, "slice"),
        ({"exclusive": False}, "never"),
    ],
)
def test_a_start_is_asked_for_as_no_more_yielding_than_it_is_sure_to_be(world, job, pause):
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, **job)
    world.run(2)
    assert world.cluster.asked == [(1, pause, None, False)]
