"""A grant is a bound on what Slurm then starts, and is true of what can be registered."""

import pytest
from msgspec.structs import replace

from tests.adapters.slurm.fakes import DAY_S, World, policy
from wattlease.adapters.slurm.ports import SlurmNode
from wattlease.adapters.slurm.starts import IDLE_S
from wattlease.api.errors import ApiError

PREEMPTING = {"tiers": {"urgent": 9}, "preemptible_partitions": frozenset({"batch"})}


@pytest.fixture
def booked(world):
    world.cluster.book(DAY_S, 1800)
    world.cluster.grants = 100
    world.run()
    return world


@pytest.mark.parametrize(("most_servers", "nodes"), [(5, 4), (2, 0)])
def test_a_job_takes_no_more_nodes_than_it_was_granted(booked, most_servers, nodes):
    booked.cluster.most_servers = most_servers
    booked.slurm.add(1, cpus=4)
    booked.slurm.needs_nodes["1"] = 4
    booked.run(3)
    assert len(booked.slurm.jobs["1"].nodes) == nodes <= booked.cluster.reserved[0][1]


def test_a_job_whose_worst_is_refused_is_kept_to_the_nodes_that_it_needs(booked):
    booked.cluster.most_servers = 2
    booked.slurm.add(1, cpus=4)
    booked.slurm.needs_nodes["1"] = 4
    booked.run()
    assert booked.cluster.reserved == [("train", 2)]
    assert booked.slurm.jobs["1"].excluded == {"g3", "g4", "g5"}


def test_a_range_of_nodes_is_asked_for_with_those_that_may_come_free(booked):
    booked.slurm.add(9, "g1", "g2", "g3")
    booked.slurm.add(1, most_nodes=4)
    booked.run()
    assert booked.cluster.reserved == [("train", 4)]


@pytest.mark.parametrize("restarted", [False, True])
def test_a_granted_job_that_is_requeued_has_its_own_exclusions_again(booked, restarted):
    booked.slurm.add(9, "g1", "g2", "g3", exclusive=False)
    booked.run()
    booked.slurm.add(1, exclusive=False, excluded=frozenset({"g4"}), admin_comment="ours")
    booked.run(3)
    assert booked.slurm.jobs["1"].nodes == ("g5",)
    booked.cluster.windows.clear()
    booked.run(3)
    booked.slurm.change("1", state="PENDING", nodes=(), reason="BeginTime")
    if restarted:
        booked.restart()
    booked.run(int(IDLE_S) + 1)
    job = booked.slurm.jobs["1"]
    assert (job.excluded, job.reservation, job.admin_comment) == ({"g4"}, "", "ours")


@pytest.mark.parametrize(
    ("grace_s", "in_s", "asked"),
    [(0, 0, True), (120, 0, False), (120, 100, False), (120, 900, True)],
)
def test_no_job_preempts_one_whose_grace_time_would_run_into_an_event(world, grace_s, in_s, asked):
    graces = {"batch": grace_s} if grace_s else {}
    world.slurm.settings = policy(**PREEMPTING, partition_grace_s=graces)
    nodes = world.slurm.nodes
    world.slurm.nodes = lambda: [replace(node, partition="urgent") for node in nodes()]
    world.slurm.add(9, "g1", "g2", "g3", "g4", "g5")
    world.slurm.add(1, partitions=("urgent",))
    world.cluster.book(in_s, 600)
    world.run(2)
    assert bool(world.cluster.asked) == asked


def test_no_job_is_granted_servers_that_an_ended_job_still_holds(booked):
    booked.slurm.add(9, "g1", "g2", "g3", "g4")
    booked.run()
    booked.cluster.silent = {"g1"}
    del booked.slurm.jobs["9"]
    booked.slurm.add(1)
    booked.slurm.add(2)
    booked.run(3)
    assert booked.registered() == [("slurm:1", "g5", "slice")] and booked.running() == ["1"]
    booked.cluster.silent.clear()
    booked.run(3)
    assert len(booked.registered()) == 2


@pytest.mark.parametrize("code", ["invalid", "over_limit"])
def test_while_registering_is_refused_a_job_is_asked_for_as_one_that_is_only_capped(booked, code):
    booked.cluster.refusal = ApiError(code, "no")
    booked.slurm.add(9, "g1")
    booked.slurm.add(1)
    booked.run(2)
    assert [pause for _, pause, *_ in booked.cluster.asked] == ["never"]
    assert booked.cluster.fault == (None if code == "invalid" else str(booked.cluster.refusal))


def test_a_question_that_is_invalid_stops_no_other(booked):
    reserve = booked.cluster.reserve_start

    def reserve_start(workload, servers, **terms):
        if workload == "infer":
            raise ApiError("invalid", "the site has no such workload")
        return reserve(workload, servers, **terms)

    booked.cluster.reserve_start = reserve_start
    booked.slurm.add(1, comment="wattlease:workload=infer", priority=9)
    booked.slurm.add(2)
    booked.run(2)
    assert booked.running() == ["2"]


@pytest.mark.parametrize("why", ["budget", "purge"])
def test_a_job_that_can_be_lent_no_time_is_asked_for_at_full_speed(booked, why):
    booked.slurm.settings = policy(budgeted_qos=frozenset(["trial"] * (why == "budget")))
    booked.slurm.book("class", "g1", 0, 2 * DAY_S, *["PURGE_COMP"] * (why == "purge"))
    booked.slurm.add(1, qos="trial", reservation="class")
    booked.restart()
    booked.run()
    assert booked.cluster.asked == [(1, "never", None, False, "full speed")]


def test_a_job_that_is_granted_empty_nodes_is_kept_off_the_spare_cpus_of_others(booked):
    booked.slurm.add(9, "g1", "g2", "g3", exclusive=False)
    booked.run()
    booked.slurm.add(1, exclusive=False, cpus=4, node_count=2)
    booked.run(2)
    assert booked.slurm.jobs["1"].nodes == ("g4", "g5")


def test_a_job_of_two_partitions_is_kept_to_the_type_of_server_that_it_was_granted(booked):
    booked.slurm.more_nodes = [SlurmNode("c1", "cpu", True, 2, 2)]
    booked.slurm.add(1, partitions=("cpu", "batch"))
    booked.run(2)
    assert booked.cluster.reserved == [("solve", 1)] and booked.slurm.jobs["1"].nodes == ("c1",)


def test_a_job_of_two_partitions_is_asked_for_with_the_hungrier_workload():
    world = World(partitions={"batch": {"workload": "infer"}})
    world.cluster.book(DAY_S, 1800)
    world.cluster.grants = 1
    world.slurm.add(1, partitions=("batch", "other"))
    world.run(2)
    assert world.cluster.reserved == [("train", 1)]


def test_a_job_that_must_join_an_unsliced_one_is_asked_for_on_that_very_node(booked):
    busy = "g1", "g2", "g3", "g4", "g5"
    booked.slurm.add(9, *busy, exclusive=False, limit_min=1, comment="wattlease:pause=never")
    booked.run()
    booked.slurm.add(1, exclusive=False)
    booked.run(2)
    assert booked.cluster.named == [(booked.slurm.jobs["1"].nodes, False)]
