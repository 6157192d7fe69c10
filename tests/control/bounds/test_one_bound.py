"""The questions that `bound` answers agree with each other, and its terms add up by server."""

import numpy as np
import pytest

from tests.control.live import LiveSite
from wattlease.control.bounds.acknowledged import confirmed
from wattlease.control.bounds.bound import FaultBudget, bound
from wattlease.control.bounds.leaderless import NoLeases
from wattlease.control.bounds.proposed import Proposed
from wattlease.control.bounds.readings import AS_READ
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.state import ServerTable
from wattlease.model import leases
from wattlease.model.draws import lasting_failed_cap_chance
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobGroup

JOBS = (
    JobGroup("work", 20, pause="default"),
    JobGroup("work", 4, nodes=2),
    JobGroup("work", 8, pausable=False),
)


@pytest.fixture(scope="module")
def holding():
    live = LiveSite(40, jobs=JOBS)
    assert live.event("e", 1, hold_s=600, drop_mw=0.08).result == "accepted"
    live.wait(15)
    return live


def test_with_no_order_outstanding_enough_is_what_is_confirmed(holding):
    view = holding.snapshot()
    orders, at = Proposed(view.top_cap_w, 0.45, view.responsive), view.now + 1
    enough = bound(view, orders, at, FaultBudget.UNSPENT)[WHOLE_SITE]
    assert enough.mean_w == confirmed(view, at)[WHOLE_SITE].mean_w


def test_the_site_each_hall_and_each_rack_lie_between_their_bounds(holding):
    view, true_w = holding.snapshot(), holding.cluster.plant.draws()
    scopes = view.inventory.scopes
    every = [WHOLE_SITE, *range(scopes.halls + len(scopes.racks))]
    ordered, read = confirmed(view, view.now), bound(view, AS_READ, view.now)
    for scope in every:
        assert scopes.total(true_w, scope) <= ordered[scope].high_w
        assert ordered[scope].low_w <= scopes.total(true_w, scope)
        assert read[scope].low_w <= read[scope].likely_w <= read[scope].high_w


def test_each_server_that_acknowledges_gives_the_watts_that_were_proposed_for_it():
    """So an order can be confirmed by a running sum over the acknowledgements."""
    live = LiveSite(40, jobs=JOBS)
    servers = frozenset(server.name for server in live.cluster.servers)
    live.cluster.network.conditions.append(NetworkConditions(receivers=servers, delay_s=0.3))
    before = live.snapshot()
    live.take_offer("e", 1)
    after, at = live.snapshot(), before.now + 1
    orders = Proposed(after.cap_w, 0.45, before.responsive)
    proposed = bound(before, orders, at).terms
    answered = (after.top_cap_w == after.cap_w) & (after.top_run == after.run)
    summed_w = np.where(answered, proposed.level_w, proposed.acknowledged.level_w)
    levels_w = confirmed(after, at).terms.level_w
    assert answered[proposed.owing].sum() > 20
    assert (levels_w <= summed_w + 1).all() and summed_w.sum() < 1.06 * levels_w.sum()


def test_with_no_leases_the_caps_that_are_expected_to_fail_count_too(holding):
    view = holding.snapshot()
    safe_w, peak_w = view.inventory.safe_cap_w.sum(), view.inventory.peak_w.sum()
    its = bound(view, NoLeases(), np.inf, FaultBudget.WHOLE)[WHOLE_SITE]
    expected_w = safe_w + (peak_w - safe_w) * lasting_failed_cap_chance(view.ratings)
    assert its.mean_w > its.levels_w >= expected_w - 1


@pytest.mark.parametrize(
    ("ago_s", "changes", "believed_s"),
    [
        (0.4, {}, 0.4),
        (99.0, {}, 0.6),
        (-5.0, {}, 0.0),
        (np.nan, {}, 0.0),
        (None, {}, 0.0),
        (0.4, {"lapses": 9}, 0.0),
        (0.4, {"session": 9}, 0.0),
    ],
    ids=["true", "before the order", "to come", "no number", "old relay", "lapsed", "restarted"],
)
def test_an_agents_date_is_believed_only_between_the_order_and_its_report(
    holding, ago_s, changes, believed_s
):
    table = ServerTable(holding.leader.inventory, 1, now=10.0)
    row = np.zeros(1, leases.READING_FIELDS)
    for name, value in {"heard": 10.6, **changes}.items():
        row[name] = value
    dates = b"" if ago_s is None else np.array([10.6 - ago_s], "<d").tobytes()
    table.hear_dates(row.tobytes(), dates, 0.0)
    assert 10.6 - table.obeyed_at[0] == pytest.approx(believed_s, abs=0.02)
