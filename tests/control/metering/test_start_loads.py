"""A limit claims nothing for load that ended before its start, whatever held its scope then."""

import pytest

from tests.control.events.test_schedules import intervals, submit
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

JOB_MW = 0.00495
SITE, HALL, OTHER_HALL = {}, {"hall": "1"}, {"hall": "0"}
RACK, OTHER_RACK = ({"hall": "1", "rack": f"1-gpu-{n}"} for n in (1, 0))


@pytest.fixture
def live():
    return LiveSite(layout={"halls": 2, "rack_size": 5})


def end_two_jobs_in_the_rack(live):
    servers = {n for n, x in enumerate(live.cluster.site.servers) if x.rack == RACK["rack"]}
    first, second, *_ = (x for x in live.cluster.genesis.running if x.servers[0] in servers)
    live.ask_together([api.CancelJob(first.id), api.CancelJob(second.id)])


def accepted(live, *times, **terms):
    answer = live.event(*times, **terms)
    assert answer.result == "accepted", answer.reason
    return answer


def figures_after(live, answer):
    live.wait(live.seconds(answer.end) - live.world.t_s + 6)
    return live.ask(api.GetTrace(answer.id)).figures


@pytest.mark.parametrize("booked", [False, True], ids=["at_once", "booked"])
@pytest.mark.parametrize(
    ("held", "limited"),
    [
        (OTHER_HALL, SITE),
        (OTHER_RACK, SITE),
        (SITE, SITE),
        (SITE, HALL),
        (OTHER_RACK, HALL),
        (SITE, RACK),
        (OTHER_HALL, RACK),
    ],
    ids=lambda scope: "_".join(scope.values()) or "site",
)
def test_a_limit_that_starts_in_another_event_counts_from_the_load_left(
    live, held, limited, booked
):
    left_mw = live.ask(api.GetOffer(**limited)).baseline_mw - 2 * JOB_MW
    terms = {"hold_s": 10, "limit_mw": left_mw - 0.003, **limited}
    answer = accepted(live, "e", 10, notice_s=30, **terms) if booked else None
    accepted(live, "first", 10, hold_s=25, drop_mw=0.003, **held)
    live.wait(12)
    end_two_jobs_in_the_rack(live)
    live.wait(18)
    answer = answer or accepted(live, "e", 10, **terms)
    figures = figures_after(live, answer)
    assert figures.counted_from_mw == pytest.approx(left_mw, rel=0.015)


def test_a_site_limit_and_a_halls_drop_together_claim_the_true_energy(live):
    left_mw = live.power_mw() - 2 * JOB_MW
    accepted(live, "first", 10, hold_s=60, drop_mw=0.003, **OTHER_HALL)
    live.wait(12)
    end_two_jobs_in_the_rack(live)
    live.wait(18)
    answer = accepted(live, "e", 10, hold_s=20, limit_mw=left_mw - 0.008)
    figures = figures_after(live, answer)
    true_mw = left_mw - live.window_mw(answer.due, answer.end).mean() - 0.003
    assert figures.delivered_mwh == pytest.approx(true_mw * 20 / 3600, rel=0.1)


@pytest.mark.parametrize("limited", [SITE, RACK], ids=["site", "rack"])
@pytest.mark.parametrize("killed_s", [-1, 0.5])
def test_so_it_does_if_the_leader_dies_at_the_start(live, limited, killed_s):
    left_mw = live.ask(api.GetOffer(**limited)).baseline_mw - 2 * JOB_MW
    answer = accepted(live, "e", 5, hold_s=10, notice_s=30, limit_mw=left_mw - 0.003, **limited)
    accepted(live, "first", 10, hold_s=40, drop_mw=0.003, **OTHER_HALL)
    live.wait(12)
    end_two_jobs_in_the_rack(live)
    live.wait(live.seconds(answer.start) - live.world.t_s + killed_s)
    live.cluster.leader().kill()
    assert figures_after(live, answer).counted_from_mw == pytest.approx(left_mw, rel=0.015)


def test_jobs_that_end_after_its_start_stay_in_the_load(live):
    accepted(live, "first", 10, hold_s=40, drop_mw=0.003, **OTHER_HALL)
    live.wait(15)
    answer = accepted(live, "e", 10, hold_s=10, notice_s=5, limit_mw=0.11)
    live.wait(6.5)
    end_two_jobs_in_the_rack(live)
    assert figures_after(live, answer).counted_from_mw == answer.baseline_mw


def test_a_schedules_later_limits_count_from_the_load_left(live):
    full_mw = live.power_mw()
    booked = submit(live, intervals(live, [0.105, 0.1], notice_s=30, each_s=40)).booked
    live.wait(35)
    end_two_jobs_in_the_rack(live)
    live.wait(82)
    from_mw = [live.ask(api.GetTrace(x.event)).figures.counted_from_mw for x in booked]
    assert from_mw == pytest.approx([full_mw, full_mw - 2 * JOB_MW], rel=0.015)


@pytest.mark.parametrize("limited", [SITE, RACK], ids=["site", "rack"])
def test_leases_that_lapsed_in_the_other_event_are_no_fall_in_load(live, limited):
    limit_mw = live.ask(api.GetOffer(**limited)).baseline_mw - 0.003
    answer = accepted(live, "e", 10, hold_s=20, notice_s=40, limit_mw=limit_mw, **limited)
    accepted(live, "first", 10, hold_s=40, drop_mw=0.003, **OTHER_HALL)
    live.wait(20)
    for controller in live.cluster.controllers:
        controller.kill()
        live.world.after(25, controller.revive)
    assert figures_after(live, answer).counted_from_mw == answer.baseline_mw


def test_load_that_came_during_the_other_event_counts_too():
    live = LiveSite(layout={"halls": 2}, jobs=(JobGroup("work", 16),))
    whole_mw = live.power_mw() + 2 * JOB_MW
    accepted(live, "first", 10, hold_s=90, drop_mw=0.003, **OTHER_HALL)
    live.wait(12)
    for number in range(4):
        live.submit(f"new{number}")
    live.wait(45)
    assert live.status().jobs["running"] == 18, "only the free hall starts its two"
    answer = accepted(live, "e", 10, hold_s=10, limit_mw=whole_mw - 0.01)
    assert figures_after(live, answer).counted_from_mw == pytest.approx(whole_mw, rel=0.015)
