"""What a new leader takes from ceilings that were logged under the last inventory."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.ledger import test_inventory
from wattlease.control.servers.ceilings import Ceilings
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.entries import CeilingsSet, InventoryChanged
from wattlease.model import packing
from wattlease.model.rollout import rollout_of

SITE = replace(test_inventory.SITE, ramp_mw_per_min=0.001)
[KIND] = SITE.server_types
ONES, CAPS_W = np.ones(3), [701, 702, 703]
CEILINGS = Ceilings(ONES, np.array(CAPS_W), 0 * ONES, ONES, ONES, ONES)
LOGGED = CeilingsSet(CEILINGS.for_the_log(SITE.digest, history=0, revision=0))
MOVED = replace(SITE, servers=(*SITE.servers[1:], replace(SITE.servers[0], name="new")))


def change(revision, site):
    return InventoryChanged(revision, packing.pack(site))


def inherited(site, *changes):
    state = test_inventory.ledger_after(change(0, SITE), LOGGED, *changes).state
    return Ceilings.logged(state.memory.ceilings, Inventory(site, False), history=0)


@pytest.mark.parametrize("late", [[], [LOGGED]], ids=["before it", "after it too"])
def test_they_follow_their_servers_and_a_new_server_may_hold_anything(late):
    ceilings = inherited(MOVED, change(1, MOVED), *late)
    assert ceilings.cap_w.tolist() == [702, 703, KIND.peak_w]
    assert ceilings.run.tolist() == [False, False, True]
    assert ceilings.grace_s.tolist() == [1, 1, np.ceil(MOVED.longest_grace_s)]


@pytest.mark.parametrize(
    "changed",
    [
        {"server_types": (replace(KIND, safe_cap_w=KIND.min_cap_w + 100),)},
        {"control": rollout_of(set(), set(), {(x.hall, x.rack) for x in SITE.servers})},
    ],
)
def test_so_may_one_that_can_now_raise_its_own_cap(changed):
    site = replace(SITE, **changed)
    assert (inherited(site, change(1, site)).cap_w == KIND.peak_w).all()


def test_a_change_that_does_nothing_leaves_them():
    assert inherited(SITE, change(2, MOVED)).cap_w.tolist() == CAPS_W


@pytest.mark.parametrize("late", [[], [LOGGED]], ids=["before it", "after it too"])
def test_they_do_not_come_back_after_a_term_that_kept_none(late):
    free = test_inventory.SITE
    assert inherited(free, change(1, free), *late) is None
    assert inherited(SITE, change(1, free), *late, change(2, SITE)) is None
