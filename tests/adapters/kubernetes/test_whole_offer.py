"""What the meter shows when many pods change at once, in an event that took the whole offer.

The adapter and the nodes' rules say which pods are sliced. A simulated site then draws accordingly.
"""

import pytest
from msgspec.structs import replace

from tests.adapters.kubernetes.test_pods import (
    PROBED,
    STARTED,
    USUAL,
    Registrations,
    ended_by_its_kubelet,
    owned,
    pod,
)
from tests.control.jobs.test_shared_servers import SERVERS, amendment, shared_site
from wattlease.kube.pods import objection


def peak_over_target(fields, change):
    """Each server has one pod with these `fields`, and a third of them undergo the `change`."""
    registered = Registrations()(*(pod(node, node, gpus=8, **fields) for node in ("g1", "g2")))
    spec = registered["g1"]
    live = shared_site(spec.tenants.unsliced_share if spec.pause == "slice" else 1.0)
    event = live.take_offer("all", 5)
    live.wait(8)
    changed = change(pod(gpus=8, **fields))
    if objection(changed, USUAL):
        for job in live.cluster.genesis.running[: SERVERS // 3]:
            live.ask(amendment(live, job.id, left_alone=("thawed",), unsliced_share=1.0))
    live.wait(30)
    return live.window_mw(event.due, event.end).max() / event.target_mw


def deleted(it):
    return replace(it, metadata=replace(it.metadata, deletion_timestamp=STARTED))


@pytest.mark.full
@pytest.mark.virtual
def test_the_whole_offer_is_kept_while_a_large_gang_of_pods_is_being_deleted():
    assert peak_over_target(owned("Job"), deleted) <= 1.03


def restarted(it):
    crashed = {"ready": False, "started": False, "lastState": {"terminated": {}}}
    return replace(it, status=pod(status=crashed).status)


@pytest.mark.full
@pytest.mark.virtual
@pytest.mark.parametrize(
    ("fields", "change"),
    [
        ({"container": {"startupProbe": {}}}, restarted),
        (PROBED, restarted),
        ({}, ended_by_its_kubelet),
    ],
    ids=["restarted", "restarted with lent time", "ended"],
)
def test_the_whole_offer_is_kept_when_many_lone_pods_restart_or_are_ended(fields, change):
    assert peak_over_target(owned("ReplicaSet") | fields, change) <= 1.03
