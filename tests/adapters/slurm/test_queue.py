"""The queue under a hold: its order, preemption, its size, and answers that are not understood."""

import threading

import pytest

from tests.adapters.slurm.fakes import DAY_S, policy
from wattlease.adapters.slurm import starts
from wattlease.adapters.slurm.ports import SlurmError, SlurmNode

BY_TIER = policy(tiers={"batch": 1, "urgent": 9}, preemptible_partitions=frozenset({"batch"}))
BY_QOS = policy(preempts_qos={"owner": frozenset({"guest"})})


@pytest.fixture
def full(world):
    """Every node is busy, and tomorrow is booked."""
    for number in range(1, 6):
        world.slurm.add(number, f"g{number}", limit_min=720, qos="guest")
    world.cluster.book(DAY_S, 1800)
    world.cluster.grants = 1
    world.run()
    return world


def let_in(world):
    return [job.id for job in world.slurm.jobs.values() if job.reservation]


@pytest.mark.parametrize(
    ("first", "others"),
    [
        ({"submitted_at": 1}, {"submitted_at": 2}),
        ({"handle": "9"}, {}),
        ({"handle": "8_9"}, {"handle": "8_10"}),
        ({"priority": 2, "submitted_at": 3}, {}),
        ({"partitions": ("batch", "urgent")}, {"priority": 99}),
    ],
)
def test_jobs_are_let_in_in_slurms_own_order(full, first, others):
    full.slurm.settings = policy(tiers=BY_TIER.tiers)
    full.restart()
    for number in (13, 12, 11):
        full.slurm.add(number, **first if number == 12 else others)
    del full.slurm.jobs["1"]
    full.run()
    assert let_in(full) == ["12"]


@pytest.mark.parametrize(
    ("policy", "urgent"),
    [(BY_TIER, {"partitions": ("urgent", "batch")}), (BY_QOS, {"qos": "owner"})],
)
def test_a_job_that_may_preempt_is_asked_for_and_let_in_on_a_full_site(full, policy, urgent):
    full.slurm.settings = policy
    full.restart()
    full.slurm.add(10, priority=9, qos="guest")
    full.slurm.add(11, **urgent)
    full.run()
    assert let_in(full) == ["11"] and full.cluster.asked == [(1, "slice", None, True)]
    full.cluster.grants = 9
    full.run(45)
    assert len(full.cluster.reserved) >= 4  # Its victim may take half a minute to end.


def test_a_preemptor_that_the_cluster_refuses_stays_out(full):
    full.slurm.settings, full.cluster.grants = BY_QOS, 0
    full.restart()
    full.slurm.add(11, qos="owner")
    full.run(3)
    assert let_in(full) == [] and full.cluster.asked


@pytest.mark.parametrize("reason", ["Resources", "No suitable topology unit found"])
def test_a_job_that_waits_for_nodes_is_let_in_whatever_slurm_calls_that(full, reason):
    del full.slurm.jobs["1"]
    full.slurm.add(10, reason="Dependency")
    full.slurm.add(11, reason=reason)
    full.run()
    assert let_in(full) == ["11"]


def test_reports_and_registrations_go_on_while_a_long_queue_is_read(full, monkeypatch):
    del full.slurm.jobs["1"], full.slurm.jobs["2"]
    read, pending, slurm = threading.Event(), full.slurm.pending, full.slurm
    slurm.pending = lambda asked=True: (not asked or read.wait(20)) and pending(asked)
    slurm.add(10, "g1")
    slurm.add(11)
    with monkeypatch.context() as patch:
        patch.setattr(starts, "QUEUE_WAIT_S", 0.001)
        reports = len(full.cluster.occupied)
        full.run(5)
    assert len(full.cluster.occupied) >= reports + 5 and let_in(full) == []
    assert ("slurm:10", "g1", "slice") in full.registered()
    read.set()
    full.run()
    assert let_in(full) == ["11"]


@pytest.mark.parametrize("call", ["placed", "steps", "reservations", "nodes", "reserve", "pending"])
def test_whatever_slurm_refuses_or_garbles_is_reported_until_it_is_mended(world, call):
    def fail(*asked):
        if asked == (False,):
            return []
        raise SlurmError(f"{call} failed \udcff")

    world.cluster.book(DAY_S, 1800)
    setattr(world.slurm, call, fail)
    if call == "nodes":
        world.slurm._nodes = list
    world.run(2)
    assert world.cluster.fault == f"{call} failed ?"
    vars(world.slurm).pop("_nodes", None)
    delattr(world.slurm, call)
    world.run(2)
    assert world.cluster.fault is None and world.slurm.holds


@pytest.mark.parametrize("constraint", ["CPU:SKX", "c++&CPU:SKX", "[none|a/b]", "(c++&a/b)|none"])
def test_a_features_name_may_hold_any_sign_that_is_no_operator(full, constraint):
    full.slurm.features = frozenset({"CPU:SKX", "c++", "a/b"})
    full.slurm.add(11, features=constraint)
    del full.slurm.jobs["1"]
    full.run()
    assert let_in(full) == ["11"]


@pytest.mark.parametrize("partitions", [("far",), ("far", "batch")])
def test_no_node_outside_the_site_is_reserved(full, partitions):
    full.slurm.more_nodes = [SlurmNode("far1", "far", cpus=2)]
    full.slurm.add(10, "far1", limit_min=60, partitions=("far",))
    full.slurm.add(11, partitions=partitions)
    full.run(3)
    assert not [it for it in full.slurm.reserved.values() if "far1" in it.nodes]
