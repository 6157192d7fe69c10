"""The cluster's list follows Slurm's jobs, and no change to it frees a job in an event."""

import msgspec
import pytest

from tests.adapters.slurm.fakes import DAY_S, World
from wattlease.adapters.common.registry import external_jobs
from wattlease.model.jobs import JobSpec


@pytest.fixture
def tied(world):
    world.slurm.add(1, "g1", "g2", exclusive=False)
    world.slurm.add(2, "g2", "g3", exclusive=False)
    world.run()
    world.cluster.begin_event(30)
    world.run()
    return world


def test_a_job_that_ends_in_an_event_frees_none_that_was_tied_to_it(tied):
    before = [view.id for view in tied.cluster.live if view.servers != ("g3",)]
    del tied.slurm.jobs["2"]
    tied.run(20)
    assert [view.id for view in tied.cluster.live] == before
    tied.run(12)
    assert tied.sliced() == {"g1": ["1"], "g2": ["1"]}


def test_the_server_that_it_leaves_gets_a_job_which_is_registered(tied):
    tied.cluster.grants = 1
    del tied.slurm.jobs["2"]
    tied.slurm.add(3, excluded=frozenset({"g4", "g5"}))
    tied.run(3)
    assert tied.running() == ["1", "3"]
    assert ("slurm:3", "g3", "slice") in tied.registered()


def test_a_tied_job_that_is_preempted_is_not_kept_sliced(tied):
    tied.slurm.change("2", preempted=True)
    tied.run(2)
    assert {view.spec.full_speed for view in tied.cluster.live} == {True}


def test_a_job_is_registered_as_soon_as_the_last_on_its_server_has_gone(world):
    world.slurm.add(1, "g1")
    world.run()
    world.cluster.silent = {"g1"}
    del world.slurm.jobs["1"]
    world.slurm.add(2, "g1")
    world.run()
    world.cluster.silent.clear()
    world.run()
    assert world.registered() == [("slurm:2", "g1", "slice")]


@pytest.mark.parametrize("tied", [False, True])
def test_the_smallest_weight_is_one_that_the_cluster_takes(world, tied):
    for id in (1, 2)[: 1 + tied]:
        world.slurm.add(id, "g1", comment="wattlease:weight=1e-7")
    world.run()
    [view] = world.cluster.live
    assert msgspec.json.decode(msgspec.json.encode(view.spec), type=JobSpec).weight < 1e-5


def test_a_job_that_ends_between_two_pages_hides_no_other(world):
    for id in range(1, 6):
        world.slurm.add(id, f"g{id}")
    world.run()
    jobs, first = world.cluster.jobs, world.cluster.live[0]

    def page(**terms):
        listed = jobs(**terms)
        first.state = "done"
        return listed

    world.cluster.jobs = page
    assert len(external_jobs(world.cluster, "slurm:", "running")) == 5


@pytest.mark.parametrize(("limit_min", "pause"), [(10, "never"), (2000, "slice")])
def test_a_comment_takes_no_job_out_of_a_booking_that_counts_on_it(world, limit_min, pause):
    world.slurm.add(1, "g1", limit_min=limit_min)
    world.cluster.book(DAY_S, 60)
    world.run()
    world.slurm.change("1", comment="wattlease:pause=never")
    world.run(2)
    world.restart()
    world.run(2)
    assert world.registered() == [("slurm:1", "g1", pause)]
    world.cluster.windows.clear()
    world.run(2)
    assert world.registered() == [("slurm:1", "g1", "never")]


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("visitor", ["", "wattlease:pause=never"])
def test_nor_does_it_once_another_job_has_come_and_gone(world, visitor, restart):
    world.slurm.add(1, "g1")
    world.cluster.book(DAY_S, 60)
    world.run()
    world.slurm.change("1", comment="wattlease:pause=never")
    if restart:
        world.restart()
    world.run(2)
    world.slurm.add(2, "g1", limit_min=1, runs_s=60, comment=visitor)
    world.run(65)
    assert world.sliced() == {"g1": ["1"]}


@pytest.mark.parametrize("started", [True, False])
def test_a_job_is_registered_as_it_was_granted_unless_it_changed_while_it_waited(world, started):
    world.cluster.book(DAY_S, 60)
    world.cluster.grants = 2
    world.slurm.add(1)
    world.slurm.unstartable = set() if started else {"1"}
    world.run()
    world.slurm.change("1", comment="wattlease:pause=never")
    world.run(15)
    world.slurm.unstartable = set()
    world.run(5)
    assert world.registered() == [("slurm:1", "g1", "slice" if started else "never")]


def test_a_component_is_not_granted_as_sliced_since_another_may_forbid_that(world):
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, het_id="1")
    world.run()
    assert world.cluster.asked == [(1, "never", None, False)]


def test_a_job_that_is_joined_before_a_booking_is_registered_as_it_now_is(world):
    world.slurm.add(1, "g1")
    world.cluster.book(DAY_S, 60)
    world.run()
    world.slurm.add(2, "g1", comment="wattlease:pause=never")
    world.run(2)
    [view] = world.cluster.live
    assert (view.spec.tenants.sliced, view.spec.tenants.unsliced_share) == (("1",), 0.5)


@pytest.mark.parametrize("in_s", [0, 30])
@pytest.mark.parametrize("preempted", [False, True])
@pytest.mark.parametrize("pause", ["slice", "freeze"])
def test_a_job_that_is_told_to_end_stays_sliced_until_it_has_gone(pause, preempted, in_s):
    """Slices let it save before Slurm kills it, and the event has counted on no more."""
    world = World(default={"pause": pause})
    world.slurm.add(1, "g1", "g2")
    world.cluster.book(in_s, 60)
    world.run(3)
    [view] = world.cluster.live
    world.slurm.change("1", state="COMPLETING", preempted=preempted)
    world.run(2)
    assert world.registered() == [("slurm:1", "g1", "g2", "slice")]
    world.slurm.change("1", nodes=("g2",))
    world.restart()
    world.run(2)
    assert world.cluster.live == [view] and view.servers == ("g2",)
    assert world.cluster.occupied[-1].keys() == {"g2"}
    del world.slurm.jobs["1"]
    world.run()
    assert world.registered() == []


def test_a_job_that_is_told_to_end_before_an_event_thaws_none_that_is_tied_to_it(world):
    world.slurm.add(1, "g1", "g2", exclusive=False)
    world.slurm.add(2, "g2", exclusive=False)
    world.run()
    world.slurm.change("2", state="COMPLETING")
    world.run(2)
    assert world.sliced() == {"g1": ["1"], "g2": ["1", "2"]} and len(world.cluster.views) == 2


def test_jobs_that_an_earlier_release_registered_stay_so_while_their_first_loans_wait(
    world, monkeypatch
):
    for id in range(1, 6):
        world.slurm.add(id, f"g{id}", limit_min=600)
    world.run()
    for id in world.slurm.jobs:
        world.slurm.change(id, admin_comment="")
    monkeypatch.setattr("wattlease.adapters.slurm.limits.CHANGES_PER_PASS", 1)
    world.restart()
    world.run(6)
    assert len(world.cluster.views) == len(world.cluster.live) == 5


def teams(world):
    return {view.servers[0]: view.team for view in world.cluster.live}


def test_a_jobs_account_is_its_team_unless_it_was_registered_with_none(world):
    world.slurm.add(1, "g1", account="vision")
    world.cluster.submit_job("old", JobSpec("train", external="slurm:1"), ("g1",))
    world.run(2)
    (before,) = world.cluster.live
    world.slurm.add(2, "g2", account="vision")
    world.slurm.add(3, "g3", account="(null)")
    world.run(20)
    assert teams(world) == {"g1": "default", "g2": "vision", "g3": "default"}
    assert before in world.cluster.live


def test_a_shared_server_stays_with_its_team_until_that_has_left(world):
    world.slurm.add(1, "g1", exclusive=False, account="speech", cpus=2)
    world.slurm.add(2, "g1", exclusive=False, account="vision", cpus=8)
    world.run(2)
    for id in (3, 4, 5):
        world.slurm.add(id, "g1", exclusive=False, account="speech", cpus=16)
    world.run(20)
    assert teams(world) == {"g1": "vision"}
    del world.slurm.jobs["2"]
    world.run(2)
    assert teams(world) == {"g1": "speech"} and len(world.cluster.views) == 1
