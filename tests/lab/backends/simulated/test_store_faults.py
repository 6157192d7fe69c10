"""Each fault of the stores and the log, against the product and a core without its rule."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.planted import replica
from tests.lab.backends.simulated.sites import site
from wattlease.raft import Node
from wattlease.store.core import StoreCore
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.parts import PRODUCTION, Parts
from wattlease_lab.backends.simulated.plan import SimPlan, StoreFault
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup


class HoardingStore(StoreCore):
    def _raise_fence(self, news):
        super()._raise_fence(replace(news, void=(0, 0)))


class EagerStore(StoreCore):
    def admit_write(self, key, token):
        refusal = super().admit_write(key, token)
        return None if refusal == "unfenced" else refusal


class UnsurveyedStore(StoreCore):
    def _sync(self, sync):
        return super()._sync(replace(sync, survey=False))


class ForgetfulNode(Node):
    def __init__(self, name, stored, *rest):
        hard_state = replace(stored.hard_state, blank=False)
        super().__init__(name, replace(stored, hard_state=hard_state), *rest)


BROKEN = {
    "no_stores": (Parts(store=HoardingStore), "nothing owns it"),
    "orphan_store": (Parts(store=EagerStore), "before any leader had told it"),
    "restore": (Parts(store=UnsurveyedStore), "has been deleted"),
    "empty_majority": (Parts(replica=replica(node_type=ForgetfulNode)), "most disks were lost"),
}


def complaints(kind, parts):
    jobs = JobGroup("work", 1, nodes=2, checkpoint_gb=2), JobGroup("work", 2, checkpoint_gb=1)
    plan = SimPlan(site(6, jobs=jobs), "wild", store_faults=(StoreFault(kind, 1, 20),))
    return [finding.message for finding in Run(finish(plan), parts).play().violations]


@pytest.mark.parametrize("kind", [*BROKEN, "tight_stores"])
def test_the_product_comes_through(kind):
    assert complaints(kind, PRODUCTION) == []


@pytest.mark.parametrize("kind", BROKEN)
def test_a_core_without_the_rule_is_caught(kind):
    parts, complaint = BROKEN[kind]
    assert complaint in "; ".join(complaints(kind, parts))
