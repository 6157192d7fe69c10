"""A pod's start or end costs a promise no more than the leader has granted."""

import msgspec
import pytest

from tests.adapters.kubernetes.fakes import NODES, KubeWorld
from tests.adapters.kubernetes.test_pods import owned
from wattlease.adapters.kubernetes.tenants import Processors
from wattlease.kube.client import KubeRefusalError
from wattlease.kube.objects import BatchJob, CronJob, KubeNode

FOUR_NODES_A_UNIT = 0.045
"""A ramp limit under which a gang on all five nodes is too large to slice."""
BY_HAND = {"cronjob.kubernetes.io/instantiate": "manual"}
ROUNDING = 0.05 + 1e-6
"""Of a node's unsliced share."""


def gang(name):
    return {"labels": {"wattlease/gang": name}}


def full_world():
    world = KubeWorld(FOUR_NODES_A_UNIT)
    for node in NODES:
        world.add(f"large-{node}", node, 56, **gang(node))
    return world


@pytest.mark.parametrize("promise", ["reserve", "booking", "event"])
@pytest.mark.parametrize(
    "newcomers",
    [
        [(node, owned("Job")) for node in NODES],
        [(node, {"namespace": "mpi"}) for node in NODES],
        [("g1", gang(node)) for node in NODES],
    ],
    ids=["a gang too wide to slice", "gentle pods", "pods that join gangs elsewhere"],
)
def test_tiny_granted_pods_take_no_slices_from_large_ones(promise, newcomers):
    world = full_world()
    world.run(2)
    if promise == "reserve":
        world.arm_reserve()
    else:
        world.cluster.book(3600 * (promise == "booking"), 600)
    world.run(2)
    before, share = world.registrations(), world.sliced_share()
    world.cluster.grants, world.cluster.most_share = 99, 0.1
    for number, (_, fields) in enumerate(newcomers):
        world.add(f"tiny-{number}", **fields)
    world.run(5)
    for number, (node, _) in enumerate(newcomers):
        world.bind(f"tiny-{number}", node)
    world.run(20)
    assert world.registrations() == before or promise == "booking"  # That leaves time to measure.
    assert {spec.least_run for spec in world.specs().values()} == {None}
    assert world.sliced_share() >= share - len(NODES) * ROUNDING


def test_nodes_stay_registered_when_their_gang_ends_under_a_reserve():
    world = full_world()
    for node in NODES[:2]:
        world.add(f"pair-{node}", node, **gang("pair"))
    world.arm_reserve()
    before, world.cluster.grants = world.registrations(), 99
    del world.pods["pair-g1"], world.pods["pair-g2"]
    world.run(20)
    assert world.registrations() == before


def test_under_a_reserve_a_new_gangs_nodes_are_put_in_step_once_the_leader_can_spare_them():
    world = KubeWorld()
    for node in NODES[:2]:
        world.add(f"small-{node}", node)
    world.arm_reserve()
    before = world.registrations()
    for node in NODES[:2]:
        world.add(f"rank-{node}", node, 56, **gang("new"))
    world.run(20)
    assert world.registrations() == before and world.sliced_share() < 1.1
    assert world.cluster.questions[-1].names == ("g1", "g2")
    world.cluster.grants = 1
    world.run(10)
    assert world.sliced_share() == pytest.approx(1.9)


@pytest.mark.parametrize(
    ("ranks", "fields", "asked"),
    [
        (2, {}, 1),
        (2, {"annotations": {"wattlease/pause": "never"}}, 3),
        (2, {"spec": {"activeDeadlineSeconds": 60}}, 3),
        (2, {"annotations": {"wattlease/least-run": "0.5"}}, 3),
        (4, {}, 5),
        (4, {"spec": {"nodeSelector": {"host": "g1"}}}, 1),
    ],
)
def test_a_pod_that_could_end_its_gangs_slices_is_asked_for_with_that_gang(ranks, fields, asked):
    world = KubeWorld(FOUR_NODES_A_UNIT)
    for node in NODES[:ranks]:
        world.add(node, node, 56, **owned("Job"))
    world.arm_reserve()
    assert world.sliced_share() == pytest.approx(0.95 * ranks)
    world.add("new", **owned("Job"), **fields)
    world.run()
    assert world.cluster.questions[-1].servers == asked


@pytest.mark.parametrize(("selector", "share"), [({"host": "g5"}, 1), ({}, 5), ({"a": "b"}, 5)])
def test_pods_with_no_limit_are_asked_for_as_no_more_than_the_nodes_they_can_get(selector, share):
    world = KubeWorld()
    world.arm_reserve()
    for number in range(16):
        world.add(f"p{number}", spec={"nodeSelector": selector}, limited=False, **owned("Job"))
    world.run()
    assert world.cluster.questions[-1].share == pytest.approx(share)


def test_a_part_of_a_gpu_counts_as_one():
    assert Processors.of({"nvidia.com/mig-3g.40gb": "2"}).gpus == pytest.approx(6 / 7)


def cron_run(world, policy, **metadata):
    cron = {"metadata": {"uid": "cron"}, "spec": {"concurrencyPolicy": policy}}
    world.cron_jobs["cron"] = msgspec.convert(cron, CronJob)
    run = {"metadata": {"uid": "run"} | owned("CronJob", "cron") | metadata}
    world.jobs["run"] = msgspec.convert(run, BatchJob)
    return owned("Job", "run")


@pytest.mark.parametrize(
    ("clock", "is_spared"),
    [
        (lambda world: cron_run(world, "Replace"), True),
        (lambda world: cron_run(world, "Forbid"), False),
        (lambda world: cron_run(world, "Replace", annotations=BY_HAND), False),
        (lambda _: {"spec": {"activeDeadlineSeconds": 60}}, True),
        (
            lambda _: {
                "spec": {"activeDeadlineSeconds": 240},
                "annotations": {"wattlease/deadline-s": "60"},
            },
            False,
        ),
    ],
)
def test_a_pod_whose_clock_cannot_be_put_back_is_granted_and_run_at_full_speed(clock, is_spared):
    world = full_world()
    world.arm_reserve()
    world.cluster.grants = 1
    world.add("timed", **clock(world))
    world.run()
    assert world.cluster.questions[-1].full_speed == is_spared
    world.bind("timed", "g1")
    world.run(2)
    assert world.specs()["g1"].full_speed == is_spared
    del world.pods["timed"]
    world.run(2)
    assert world.specs()["g1"].pause == "slice"


def refused_a_loan(world):
    job = {"metadata": {"uid": "x", "name": "x"}, "spec": {"activeDeadlineSeconds": 100}}
    world.jobs["x"] = msgspec.convert(job, BatchJob)
    world.failures["x"] = KubeRefusalError(403, "denied by a policy")
    return owned("Job")


@pytest.mark.parametrize("clock", [lambda world: cron_run(world, "Replace"), refused_a_loan])
def test_such_a_pod_thaws_none_of_its_gang_while_it_waits_at_the_gate(clock):
    world = full_world()
    world.arm_reserve()
    before, world.cluster.grants = world.registrations(), 0
    world.add("timed", **clock(world), **gang("g1"))
    world.run(10)
    assert world.gated() == {"timed"} and world.cluster.questions[-1].full_speed
    assert world.registrations() == before


def test_such_a_pod_of_an_ungated_namespace_takes_no_node_that_a_promise_needs():
    world = full_world()
    world.site.sections["kubernetes"]["ungated"] = ["web"]
    world.restart()
    world.arm_reserve()
    world.add("outsider", "g1", spec={"activeDeadlineSeconds": 60}, namespace="web")
    world.run(10)
    assert world.specs()["g1"].pause == "slice"
    world.cluster.grants = 1
    world.run(20)
    assert world.specs()["g1"].full_speed and world.cluster.questions[-1].full_speed


@pytest.mark.parametrize(
    ("ungated", "all_but"), [([], "wattlease"), (["web"], "wattlease web"), ("others", "")]
)
def test_the_gate_closes_to_every_namespace_that_is_not_ungated(ungated, all_but):
    world = KubeWorld()
    world.site.sections["kubernetes"]["ungated"] = ungated
    world.restart()
    world.add("pending", spec={"schedulingGates": []}, namespace="web")
    world.arm_reserve()
    assert world.switch["allBut"] == all_but and bool(world.switch["held"]) == (not ungated)


def test_a_pod_of_another_namespace_takes_no_power_until_it_has_a_grant():
    world = KubeWorld()
    world.add("large", "g1", 32)
    world.arm_reserve()
    before, world.cluster.grants = world.sliced_share(), 0
    world.add("outsider", "", 32, namespace="web")
    world.run(20)
    assert world.gated() == {"outsider"} and world.sliced_share() == before > 0
    assert world.cluster.questions[-1].share == 0.5
    world.cluster.grants = 1
    world.run(2)
    assert not world.gated()


def test_a_replacing_cronjobs_pod_of_another_namespace_is_granted_and_run_at_full_speed():
    world = KubeWorld()
    world.add("large", "g1", 56)
    world.arm_reserve()
    world.cluster.grants = 1
    world.add("outsider", namespace="web", **cron_run(world, "Replace"))
    world.run()
    world.bind("outsider", "g1")
    world.run(2)
    assert world.cluster.questions[-1].full_speed and world.specs()["g1"].full_speed


def test_a_pod_that_is_tied_to_nodes_outside_the_site_needs_no_grant():
    world = KubeWorld()
    node = {"metadata": {"name": "infra", "labels": {"host": "infra"}}}
    world.nodes["infra"] = msgspec.convert(node, KubeNode)
    world.arm_reserve()
    world.cluster.grants = 0
    for host in ("infra", "g1", "unheard-of"):
        world.add(host, spec={"nodeSelector": {"host": host}}, namespace="web")
    world.run(2)
    assert world.gated() == {"g1", "unheard-of"}


def test_a_new_adapter_takes_no_needed_node_for_a_deadline_from_before_the_policy():
    world = full_world()
    world.arm_reserve()
    world.add("old", "g1", spec={"activeDeadlineSeconds": 60})
    world.restart()
    world.run(10)
    assert world.specs()["g1"].pause == "slice" and world.cluster.questions[-1].full_speed


def test_a_job_of_another_namespace_is_lent_time_since_its_node_may_be_capped():
    world = KubeWorld()
    job = {"metadata": {"uid": "x", "name": "x"}, "spec": {"activeDeadlineSeconds": 100}}
    world.jobs["x"] = msgspec.convert(job, BatchJob)
    world.add("outsider", "g1", namespace="web", **owned("Job"))
    world.run(2)
    assert world.jobs["x"].spec.active_deadline_seconds == 400


def test_a_job_is_lent_ahead_for_a_reserve_and_stays_sliced_if_its_loans_then_fail():
    world = KubeWorld()
    job = {"metadata": {"uid": "x", "name": "x"}, "spec": {"activeDeadlineSeconds": 900}}
    world.jobs["x"] = msgspec.convert(job, BatchJob)
    world.add("timed", "g1", **owned("Job"))
    world.arm_reserve()
    lent_s = world.jobs["x"].spec.active_deadline_seconds - 900
    world.failures["x"] = KubeRefusalError(403, "cannot patch resource")
    world.cluster.begin_event(900)
    world.run(895)
    assert "cannot_lend" in world.logged and world.specs()["g1"].pause == "slice"
    assert lent_s == 300 + 4 * 900, "it must also outlast a firing with every adapter dead"


def test_a_job_is_lent_a_whole_event_as_it_is_booked_and_then_needs_no_other_loan():
    world = KubeWorld()
    job = {"metadata": {"uid": "x", "name": "x"}, "spec": {"activeDeadlineSeconds": 900}}
    world.jobs["x"] = msgspec.convert(job, BatchJob)
    world.add("timed", "g1", **owned("Job"))
    world.cluster.book(100, 900)
    world.run(3)
    before = world.registrations()
    world.failures["x"] = KubeRefusalError(403, "cannot patch resource")
    world.run(995)
    assert "cannot_lend" in world.logged and world.registrations() == before
    assert world.jobs["x"].spec.active_deadline_seconds == 900 + 300 + 900
    del world.failures["x"]
    world.run(60)
    assert world.jobs["x"].spec.active_deadline_seconds <= 900 + 300 + 900 + 60
