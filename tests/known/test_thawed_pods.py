"""A node must thaw a pod that restarts against a probe, or that its kubelet ends."""

import pytest
from msgspec.structs import replace

from tests.adapters.kubernetes.test_pods import owned, pod
from tests.adapters.kubernetes.test_whole_offer import peak_over_target
from tests.known.marks import known, setting_up
from wattlease.kube.objects import PodCondition

REPLICA = owned("ReplicaSet")
PROBED_REPLICA = REPLICA | {"container": {"startupProbe": {}}}


def restarted(it):
    crashed = {"ready": False, "started": False, "lastState": {"terminated": {}}}
    return replace(it, status=pod(status=crashed).status)


def ended_by_its_kubelet(it):
    ended = PodCondition("DisruptionTarget", "True", "TerminationByKubelet")
    return replace(it, status=replace(it.status, conditions=(ended,)))


@pytest.mark.full
@pytest.mark.virtual
@known("a third of the site's pods are thawed at once, and the offer had set 5% aside")
@pytest.mark.parametrize(
    ("fields", "change"),
    [(PROBED_REPLICA, restarted), (REPLICA, ended_by_its_kubelet)],
    ids=["restarted", "ended"],
)
def test_the_whole_offer_is_kept_when_many_lone_pods_are_thawed(fields, change):
    with setting_up():
        peak = peak_over_target(fields, change)
    assert peak <= 1.03
