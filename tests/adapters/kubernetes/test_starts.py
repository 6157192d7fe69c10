"""One pod's trouble keeps no other pod at the gate."""

import pytest
from msgspec.structs import replace

from tests.adapters.kubernetes.fakes import KubeWorld
from wattlease.kube.client import KubeRefusalError
from wattlease.kube.objects import PodCondition, PodStatus
from wattlease.model.ports import SchedulerError

BOTH_GATES = {"schedulingGates": [{"name": "theirs"}, {"name": "wattlease/power"}]}


@pytest.fixture
def world():
    world = KubeWorld()
    world.arm_reserve()
    world.cluster.grants = 99
    return world


def find_no_node(world, name):
    status = PodStatus(conditions=(PodCondition("PodScheduled", "False", "Unschedulable"),))
    world.pods[name] = replace(world.pods[name], status=status)


@pytest.mark.parametrize("error", [KubeRefusalError(422, "no owner"), SchedulerError("timed out")])
def test_a_pod_that_cannot_be_ungated_takes_one_grant_and_holds_up_nothing(world, error):
    world.failures["a-odd"] = error
    for name in ("a-odd", "b", "c"):
        world.add(name)
    world.run(3)
    world.bind("b", "g1")
    world.bind("c", "g1")
    world.run(70)
    assert world.gated() == {"a-odd"} and not world.cluster.fault
    assert sum(pods for _, pods in world.cluster.reserved) == 3
    world.cluster.armed.clear()
    world.run(3)
    assert not world.switch["namespaces"]
    world.failures.clear()
    world.run(31)
    assert not world.gated()


def test_status_says_that_the_adapter_has_no_right_to_ungate_pods(world):
    world.failures["a"] = KubeRefusalError(403, 'User "adapter" cannot patch resource "pods"')
    world.add("a")
    world.run(5)
    assert "cannot patch" in world.cluster.fault


def test_a_pod_that_finds_no_node_keeps_its_like_waiting_only_while_its_grant_lasts(world):
    world.add("stuck")
    world.run()
    find_no_node(world, "stuck")
    world.add("good")
    world.run(10)
    assert world.gated() == {"good"}
    world.run(3)
    assert not world.gated() and world.switch["held"] == "stuck"


def test_a_pod_at_another_gate_too_loses_ours_once_it_is_held_instead(world):
    world.add("both", spec=BOTH_GATES)
    world.adapter.step(world.now)
    assert world.gated() and not world.switch["held"]
    world.run(2)
    assert not world.gated() and world.switch["held"] == "both" and not world.cluster.questions


def test_with_the_gate_open_a_pod_at_another_gate_too_loses_ours():
    world = KubeWorld()
    world.add("both", spec=BOTH_GATES)
    world.run(3)
    assert not world.gated()
