"""With more servers silent than the fault budget allows, the rest still give what they can."""

import pytest

from tests.control.live import LiveSite
from tests.control.metering.test_baseline_range import assert_inside, true_mw
from wattlease.model import api
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.scenario.schema import JobGroup

SERVERS, HALL = 30, 10


def three_halls(**layout):
    jobs = (JobGroup("work", SERVERS, pause="default"),)
    return LiveSite(SERVERS, layout={"halls": 3, **layout}, jobs=jobs)


def cut_a_hall(live):
    servers = [x for x in live.cluster.servers if hall_of(live, x) == live.cluster.site.halls[0]]
    assert len(servers) == HALL
    live.cluster.network.cut.update(x.name for x in servers)
    return servers


def hall_of(live, server):
    site = live.cluster.site
    return site.servers[site.index_of[server.name]].hall


def lose_the_network(live, for_s):
    conditions = live.cluster.network.conditions
    conditions.append(NetworkConditions(1.0, 0.05))
    live.world.after(for_s, conditions.clear)


def assert_delivered(live, answer, from_mw):
    live.assert_kept(answer)
    assert from_mw - live.window_mw(answer.due, answer.end).mean() >= answer.request.drop_mw


@pytest.mark.parametrize("jobs_end", [False, True])
def test_the_whole_offer_is_a_true_drop_whatever_became_of_a_silent_halls_jobs(jobs_end):
    live = three_halls()
    silent = cut_a_hall(live)
    live.wait(1)
    for server in silent if jobs_end else ():
        server.agent.hardware.stop("done")
    live.wait(14)
    truth_mw, offer = true_mw(live), live.ask(api.GetOffer())
    assert "too many servers are unread" in offer.firm[2].limited_by
    answer = live.event("e", offer.firm[2].deadline_s, hold_s=15, drop_mw=offer.firm[2].firm_mw)
    assert answer.request.drop_mw > 0.15 * truth_mw
    assert_inside(truth_mw, answer)
    assert answer.baseline_mw - answer.fallen_mw == pytest.approx(answer.baseline_range_mw[0])
    assert_delivered(live, answer, truth_mw)


def test_an_offer_stands_while_the_doubt_grows():
    live = three_halls()
    cut_a_hall(live)
    live.wait(2.7)
    firm = live.ask(api.GetOffer()).firm[2]
    live.wait(1.2)
    assert live.ask(api.GetOffer()).firm[2].firm_mw < 0.95 * firm.firm_mw
    live.assert_kept(live.event("e", firm.deadline_s, hold_s=15, drop_mw=firm.firm_mw))


def test_a_quick_drop_is_kept_with_a_hall_cut_off_just_before_it_and_the_leader_killed():
    live = three_halls()
    cut_a_hall(live)
    live.wait(0.1)
    truth_mw = float(true_mw(live))
    answer = live.event("e", 2, hold_s=15, drop_mw=0.25 * truth_mw)
    live.cluster.leader().kill()
    assert answer.baseline_mw == pytest.approx(truth_mw, rel=0.01) and not answer.fallen_mw
    assert_delivered(live, answer, truth_mw)


@pytest.mark.parametrize("sent_s", [0.2, 3.9, 6, 9])
def test_a_drop_that_is_sent_in_a_blip_or_just_after_it_is_kept(sent_s):
    live = three_halls()
    lose_the_network(live, for_s=4)
    live.wait(sent_s)
    truth_mw = float(true_mw(live))
    assert_delivered(live, live.event("e", 10, hold_s=15, drop_mw=0.3 * truth_mw), truth_mw)


def test_a_mandatory_order_is_not_deepened_by_the_doubt_and_promises_nothing():
    live = three_halls()
    cut_a_hall(live)
    live.wait(15)
    answer = live.event("e", 10, drop_mw=0.01, mandatory=True)
    assert (answer.result, answer.feasible_mw) == ("accepted", 0)
    assert answer.ordered_mw == pytest.approx(answer.baseline_mw - 0.01)


def test_a_site_with_a_minutes_ramp_does_not_fall_by_more_than_it_was_asked():
    live = three_halls(ramp_mw_per_min=0.1)
    cut_a_hall(live)
    live.wait(15)
    refusal = live.event("e", 10, drop_mw=0.001)
    assert (refusal.result, refusal.feasible_mw) == ("refused", 0)
    assert "too many servers are unread" in refusal.reason
