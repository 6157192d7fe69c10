"""Reading the site changes nothing, and a view of it is frozen."""

import pickle

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.planted import replica
from wattlease.control.leader import Leader
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.state import Ledger
from wattlease.model import api
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.extra_reads import play_twice
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.reserve_draw import draw_reserves


def differences(outcome):
    return [each.message for each in outcome.violations if "extra reads" in each.message]


@pytest.mark.full
@pytest.mark.parametrize("draw", [draw_plan, draw_reserves])
@pytest.mark.parametrize("seed", [4, 5])
def test_extra_reads_change_neither_the_orders_nor_the_record(draw, seed):
    assert not differences(play_twice(draw(seed)))


class NosyLeader(Leader):
    """Each read looks at the site, and counts towards the baseline."""

    def on_digest(self, relay, digest, now):
        super().on_digest(relay, digest, now)
        self.heard_at = now

    def view(self):
        self.sample(view := self.observe(max(self.heard_at, self.latest.now)))
        return view


@pytest.mark.full
def test_a_read_that_observes_is_caught():
    parts = Parts(replica=replica(leader_type=NosyLeader))
    assert len(differences(play_twice(draw_plan(4), parts))) == 2


def parts_of(value, seen):
    """All that can be reached from it, but for the inventory, which lasts as long as the term."""
    if id(value) in seen or isinstance(value, Inventory):
        return
    seen.add(id(value))
    yield value
    held = value if isinstance(value, dict) else getattr(value, "__dict__", {})
    for part in value if isinstance(value, tuple | list) else held.values():
        yield from parts_of(part, seen)


def test_a_view_has_no_writable_array_and_nothing_that_changes_later():
    live = LiveSite(20)
    view = live.snapshot()
    parts = list(parts_of(view, set()))
    arrays = [part for part in parts if isinstance(part, np.ndarray)]
    assert len(arrays) > 50 and not any(array.flags.writeable for array in arrays)
    assert not any(isinstance(part, Allocations | Ledger) for part in parts)

    fields = [
        (part, dict(vars(part))) for part in (*parts, view.inventory) if hasattr(part, "__dict__")
    ]
    before = pickle.dumps(arrays)
    live.end_jobs(2)
    live.take_offer("e", 10)
    live.wait(5)
    assert pickle.dumps(arrays) == before
    assert all(vars(part)[name] is x for part, was in fields for name, x in was.items())


@pytest.mark.parametrize("indicative", [False, True])
def test_only_an_offer_that_may_be_taken_holds_a_start_back(indicative):
    live = LiveSite(20)
    live.end_jobs(3)
    live.wait(20)
    firm = live.ask(api.GetOffer(indicative=indicative)).firm
    live.submit("new")
    live.wait(1)
    assert any(each.firm_mw for each in firm)
    assert (live.state("new") == "queued") != indicative
