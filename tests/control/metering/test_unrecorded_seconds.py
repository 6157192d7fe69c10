"""A baseline is measured. Seconds that nobody recorded are a range, and no drop counts on them."""

import pytest

from tests.control.live import LiveSite
from tests.control.metering.test_baseline_range import assert_inside, true_mw
from tests.control.power.test_booked_drops import restart_controllers
from tests.lab.backends.simulated.sites import GPU
from wattlease.control.metering.free_spans import FreeSpans
from wattlease.control.metering.history import History, Second
from wattlease.ledger.loads import FreeSpan
from wattlease.model import api
from wattlease.model.seconds import UNWATCHED_S
from wattlease_lab.scenario.schema import JobGroup


def lose_all_memory(live):
    """The relays go too, so that no tallies can rebuild the seconds."""
    for relay in live.cluster.relays:
        relay.kill()
        relay.revive()
    restart_controllers(live)


@pytest.mark.parametrize(
    ("lengths_s", "before_s", "unrecorded_s"),
    [
        ([], 0, 10),
        ([1] * 4, 4, 6),
        ([1] * 12, 12, 0),
        ([1] * 12, 7, 3),
        ([1] * 7 + [UNWATCHED_S], 12, 0),
        ([1] * 4 + [8], 12, 8 - UNWATCHED_S),
    ],
)
def test_seconds_before_the_record_and_in_long_gaps_are_unrecorded(
    lengths_s, before_s, unrecorded_s
):
    spans = FreeSpans()
    for count, length_s in enumerate(lengths_s, 1):
        spans.append(FreeSpan(sum(lengths_s[:count]), length_s, 1.0, 1.0))
    assert spans.unrecorded_s(before_s) == pytest.approx(unrecorded_s)


def test_a_short_gap_lies_anywhere_between_its_two_ends():
    history = History(0)
    for at_s, power_w in [*((second, 100.0) for second in range(12)), (15, 80.0)]:
        history.add(Second(at_s, [power_w], [0.0], 1.0))
    mean = history.free[-1].mean()
    assert (mean.power_w - mean.under_w, mean.power_w + mean.over_w) == pytest.approx((92, 100))


def test_a_restart_during_the_return_keeps_the_baseline_from_before_the_event():
    live = LiveSite(24, jobs=(JobGroup("work", 16),), layout={"ramp_mw_per_min": 0.03})
    first = live.event("first", 10, hold_s=60, drop_mw=0.015)
    live.wait(13)
    for number in range(4):
        live.submit(f"new{number}")
    live.wait(59)
    restart_controllers(live)
    live.wait(8)
    second = live.event("second", 10, drop_mw=0.015)
    assert second.baseline_mw == pytest.approx(first.baseline_mw, rel=0.01)
    assert (second.result, second.baseline_range_mw) == ("accepted", None)


def test_no_drop_counts_on_seconds_that_are_not_on_record():
    live = LiveSite()
    live.end_jobs(5)
    lose_all_memory(live)
    live.wait(5)
    truth_mw, refusal = true_mw(live), live.event("early", 10, drop_mw=0.005)
    assert refusal.result == "refused" and "not on record" in refusal.reason
    assert_inside(truth_mw, refusal)
    firm_mw = [refusal.feasible_mw, *(each.firm_mw for each in live.ask(api.GetOffer()).firm)]
    assert max(firm_mw) <= refusal.baseline_range_mw[0] - 20 * GPU.off_w / 1e6
    live.wait(12)
    assert live.event("later", 10, drop_mw=0.005).result == "accepted"


@pytest.mark.parametrize(
    "terms",
    [
        {"limit_mw": 0.1},
        {"drop_mw": 0.02, "baseline_mw": 0.12},
        {"drop_mw": 0.02, "mandatory": True},
    ],
    ids=["limit", "own baseline", "mandatory"],
)
def test_what_needs_no_measured_baseline_or_may_not_be_refused_does_not_wait(terms):
    live = LiveSite()
    lose_all_memory(live)
    live.wait(5)
    answer = live.event("e", 10, **terms)
    assert answer.result == "accepted"
    assert (answer.baseline_range_mw is None) == ("baseline_mw" in terms)


def test_a_gap_since_the_last_reading_is_unrecorded_too():
    """A new leader can answer before it has taken a reading of its own."""
    live = LiveSite()
    live.cluster.leader().core.leader.history.add = lambda *_: False
    live.wait(8)
    answer = live.event("stale", 10, drop_mw=0.005)
    assert answer.fallen_mw >= (8 - UNWATCHED_S) / 10 * answer.baseline_mw
