"""Who sets the floor on the speed of another scheduler's job."""

import pytest
from msgspec.structs import replace

from tests.adapters.kubernetes.fakes import KubeWorld
from tests.adapters.slurm.fakes import DAY_S, World, site_with
from wattlease.adapters.common.grants import asked_floor

SITE = {
    "default": {"least_speed": 0.2},
    "accounts": {"Vision": {"least_speed": 0.5}},
    "qos": {"gold": {"least_speed": 0.6}},
}


def floors(world):
    return {view.servers[0]: view.spec.least_speed for view in world.cluster.live}


@pytest.mark.parametrize(
    ("job", "floor"),
    [
        ({}, 0.2),
        ({"account": "vision"}, 0.5),
        ({"account": "vision", "qos": "gold"}, 0.6),
        ({"qos": "gold"}, 0.6),
        ({"comment": "wattlease:least_speed=0.4"}, 0.4),
        ({"comment": "wattlease:pause=never,least_speed=0.4"}, 0.4),
        ({"qos": "gold", "comment": "wattlease:least_speed=0.4"}, 0.6),
        ({"comment": "wattlease:least_speed=40"}, 0.2),
    ],
)
def test_a_slurm_comment_can_raise_the_sites_floor_and_cannot_lower_it(job, floor):
    world = World(**SITE)
    world.slurm.add(1, "g1", **job)
    world.run()
    assert floors(world) == {"g1": floor}


def test_a_shared_server_has_the_highest_floor_of_its_tenants():
    world = World(**SITE)
    world.slurm.add(1, "g1", "g2")
    world.slurm.add(2, "g2", qos="gold")
    world.run()
    assert floors(world) == {"g1": 0.2, "g2": 0.6}


@pytest.mark.parametrize("pause", ["slice", "never"])
def test_a_comment_that_raises_the_floor_waits_for_the_end_of_the_event(pause):
    world = World(default={"pause": pause})
    world.slurm.add(1, "g1")
    world.run()
    world.cluster.begin_event(30)
    world.run()
    world.slurm.jobs["1"] = replace(world.slurm.jobs["1"], comment="wattlease:least_speed=0.9")
    world.run(5)
    assert floors(world) == {"g1": None}
    world.run(60)
    assert floors(world) == {"g1": 0.9}


def test_a_slurm_job_with_a_floor_is_asked_for_with_that_floor_and_keeps_it():
    world = World()
    world.cluster.book(DAY_S, 60)
    world.cluster.grants = 1
    world.slurm.add(1, comment="wattlease:least_speed=0.5")
    world.run(2)
    assert world.cluster.asked == [(1, "slice", None, False, 0.5)]
    world.run(5)
    assert list(floors(world).values()) == [0.5]


@pytest.mark.parametrize(("speed", "full_speed"), [(0.5, False), (0.95, True)])
def test_across_types_of_server_a_floor_is_covered_by_caps_alone_or_by_full_speed(
    speed, full_speed
):
    site = site_with({})
    assert asked_floor(site, site.workloads, "slice", speed) == ("train", "never", None, full_speed)


def test_of_one_types_workloads_the_question_names_that_with_the_highest_floor():
    site = site_with({})
    train, _, _ = site.workloads
    frail = replace(train, name="frail", busy_w=5900, slowdown=1.0)
    site = replace(site, workloads=(train, frail))
    assert [asked_floor(site, site.workloads, "never", x).workload for x in (0.3, 0.9)] == [
        "train",
        "frail",
    ]


def kube_world():
    world = KubeWorld()
    world.site.sections["kubernetes"]["namespaces"]["gold"] = {"least_speed": 0.6}
    world.restart()
    return world


def test_a_pods_annotation_can_raise_its_namespaces_floor_and_cannot_lower_it():
    world, wish = kube_world(), {"wattlease/least-speed": "0.4"}
    world.add("a", "g1")
    world.add("b", "g2", annotations=wish)
    world.add("c", "g3", annotations=wish, namespace="gold")
    world.add("d", "g3")
    world.run(2)
    assert floors(world) == {"g1": None, "g2": 0.4, "g3": 0.6}


def test_a_pod_with_a_floor_is_asked_for_with_that_floor_and_binds_the_node_that_it_joins():
    world = kube_world()
    world.add("a", "g1")
    world.arm_reserve()
    world.cluster.grants = 1
    world.add("b", namespace="gold")
    world.run(2)
    [asked] = world.cluster.questions
    assert (asked.least_speed, asked.share, asked.full_speed) == (0.6, 1, False)
    world.bind("b", "g1")
    world.run(3)
    assert floors(world) == {"g1": 0.6}
