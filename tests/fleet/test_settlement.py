"""A fleet claims the energy that a site would claim for the same requests."""

import pytest

from tests.fleet.live import LOAD_MW, LiveFleet
from wattlease.model import api


def test_overlapping_events_claim_each_watt_hour_once():
    fleet = LiveFleet((1, 1))
    requests = [fleet.request(name, drop_mw=mw) for name, mw in (("a", 0.02), ("b", 0.03))]
    answer, _ = map(fleet.ask, requests)
    fleet.wait(37)
    first, second = (fleet.ask(api.GetTrace(name)).figures.delivered_mwh for name in "ab")
    true_mw = answer.baseline_mw - fleet.power_mw(answer.due, answer.end).mean()
    assert first == pytest.approx(0.02 * 15 / 3600, rel=0.02)
    assert first + second == pytest.approx(true_mw * 15 / 3600, rel=0.02)


def test_a_limit_claims_nothing_for_load_that_had_ended_before_its_start():
    fleet = LiveFleet((1, 1))
    fleet.accepted(limit_mw=0.11, notice_s=25, hold_s=5)
    for job in fleet.sites[0].genesis.running[:5]:
        for site in (0, 1):
            fleet.ask(api.CancelJob(job.id), site=site)
    fleet.wait(52)
    figures = fleet.ask(api.GetTrace("e")).figures
    assert figures.mean_mw < 1.3 * LOAD_MW
    assert figures.counted_from_mw == pytest.approx(figures.mean_mw, rel=0.02)
