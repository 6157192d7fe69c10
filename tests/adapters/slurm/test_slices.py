"""Which of Slurm's jobs are sliced, and with which others."""

import pytest

from tests.adapters.slurm.fakes import DAY_S, World
from wattlease.model.jobs import JobSpec


@pytest.fixture
def world():
    return World(default={"pause": "slice"})


def specs(world):
    return {view.servers: view.spec for view in world.cluster.live}


def test_an_owner_gets_no_deeper_slices_than_the_site_has_allowed_time_to_save_for(world):
    world.slurm.add(1, "g1", comment="wattlease:least_run=0.01")
    world.run()
    assert specs(world)["g1",].least_run is None


def test_jobs_that_share_a_server_have_the_gentlest_share_and_both_weights():
    world = World(default={"least_run": 0.1})
    world.slurm.add(1, "g1", "g2", comment="wattlease:least_run=0.1,workload=infer")
    world.slurm.add(2, "g2", "g5", comment="wattlease:least_run=0.5,longest_stall_s=1")
    world.slurm.add(3, "g3", comment="wattlease:least_run=0.1")
    world.run()
    *tied, alone = (specs(world)[name,] for name in ("g1", "g2", "g5", "g3"))
    for spec in tied:
        assert (spec.pause, spec.external, spec.tenants.in_gang) == ("slice", "slurm:@1", True)
        assert spec.least_run == 0.5
    assert [(x.weight, x.workload) for x in tied] == [(1, "infer"), (2, "train"), (1, "train")]
    assert (alone.external, alone.least_run) == ("slurm:3", 0.1)


NEVER = {"comment": "wattlease:pause=never"}


@pytest.mark.parametrize(("other", "share"), [(NEVER, 0.75), ({"state": "SUSPENDED"}, 1)])
def test_a_job_that_allows_no_slices_is_left_alone_and_offers_allow_for_its_share(
    world, other, share
):
    """A suspended job resumes when the other ends, and then has the node to itself."""
    world.slurm.add(1, "g1", "g2", cpus=2)
    world.slurm.add(2, "g2", cpus=3, **other)
    world.run()
    assert world.sliced() == {"g1": ["1"], "g2": ["1"]}
    assert [specs(world)[x,].tenants.unsliced_share for x in ("g1", "g2")] == [0, share]


@pytest.mark.parametrize("other", [NEVER, {"state": "SUSPENDED"}, {"preempted": True}])
def test_one_component_that_allows_no_slices_keeps_the_others_whole(world, other):
    world.slurm.add(1, "g1", "g2", het_id="1")
    world.slurm.add(2, "g3", het_id="1", **other)
    world.run()
    assert {spec.pause for spec in specs(world).values()} == {"never"}


def test_a_job_that_must_not_be_slowed_keeps_those_on_its_nodes_whole(world):
    world.slurm.add(1, "g1", "g2")
    world.slurm.add(2, "g2", preempted=True)
    world.run()
    assert {spec.pause for spec in specs(world).values()} == {"never"}


def test_any_number_of_jobs_on_a_server_are_sliced(world):
    for number in range(300):
        world.slurm.add(67_000_000 + number, "g1")
    world.run()
    assert len(world.sliced()["g1"]) == 300


def test_a_chain_of_gangs_that_is_too_large_for_one_phase_is_cut():
    world = World(ramp_mw_per_s=0.021)  # It has room for the slices of two servers.
    for number in range(1, 5):
        world.slurm.add(number, f"g{number}", f"g{number + 1}")
    world.run()
    assert world.sliced() == {
        "g1": ["1"],
        "g2": ["1", "2"],
        "g3": [],
        "g4": ["3", "4"],
        "g5": ["4"],
    }
    assert len({spec.external for spec in specs(world).values()}) == 3


def test_newcomers_in_an_event_thaw_nobody_and_no_gang_is_sliced_at_two_phases(world):
    for number, node in enumerate(("g1", "g1", "g2", "g2"), 1):
        world.slurm.add(number, node)
    world.run()
    world.cluster.begin_event(30)
    world.run()
    world.slurm.add(5, "g1")
    world.slurm.add(6, "g1", comment="wattlease:least_run=0.5")
    world.slurm.add(7, "g1", "g2")
    world.run(2)
    assert len(world.cluster.views) == 2
    assert world.sliced() == {"g1": ["1", "2", "5", "7"], "g2": ["3", "4"]}
    world.run(30)
    assert world.sliced() == {"g1": ["1", "2", "5", "6", "7"], "g2": ["3", "4", "7"]}


def test_jobs_that_an_earlier_release_tied_become_tenants(world):
    world.slurm.add(1, "g1")
    world.slurm.add(2, "g1")
    world.cluster.submit_job("old", JobSpec("train", external="slurm:1,2"), ("g1",))
    world.run(2)
    assert world.registered() == [("slurm:@on-g1", "g1", "slice")]


def test_the_end_of_one_tenant_thaws_no_other_in_an_event_and_all_are_lent_time(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.slurm.add(2, "g1", limit_min=2)
    world.run()
    world.cluster.begin_event(600)
    world.run(300)
    assert world.running() == ["1", "2"]
    del world.slurm.jobs["1"]
    world.run(5)
    assert len(world.cluster.views) == 1 and world.sliced() == {"g1": ["2"]}


@pytest.mark.parametrize(
    ("job", "pause"),
    [
        ({}, "slice"),
        ({"comment": "wattlease:least_run=0.1"}, "slice"),
        ({"comment": "wattlease:least_run=0.6"}, "never"),
        ({"comment": "wattlease:longest_stall_s=0.5"}, "slice"),
        ({"comment": "wattlease:pause=freeze"}, "slice"),
        ({"exclusive": False}, "never"),
    ],
)
def test_a_start_is_asked_for_as_no_more_yielding_than_it_is_sure_to_be(world, job, pause):
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, **job)
    world.run(2)
    assert world.cluster.asked == [(1, pause, None, False)]
