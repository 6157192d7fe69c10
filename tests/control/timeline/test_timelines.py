"""An event says where its time went, and names what held its answer up."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.test_memory import change_leader
from tests.control.timeline import holdups
from tests.control.timeline.holdups import calm_site, shed, timeline_of
from wattlease.control.leader import Leader
from wattlease.model import api
from wattlease.model.calls import LONGEST_CALL_S, Call
from wattlease.model.privacy import HIDDEN, visible
from wattlease.model.timeline_words import steps, summary
from wattlease_lab.backends.simulated.network import NetworkConditions


def tallies(live):
    return [each.core.state.event_times for each in live.cluster.controllers if each.alive]


def test_a_calm_event_has_every_time_in_order_and_they_agree_with_the_plant():
    live = LiveSite()
    asked_s, before_mw = live.world.t_s, live.power_mw()
    answer = shed(live, hold_s=3)
    answered_s = live.world.t_s - asked_s
    live.wait(30)
    timeline = timeline_of(live)
    servers = timeline.servers
    times_s = [
        *(0, timeline.taken_s, timeline.judged_s, timeline.ordered_s, servers.half_s),
        *(timeline.confirmed_s, timeline.logged_s, timeline.reached_s, timeline.back_s),
    ]
    assert times_s == sorted(times_s) and servers.half_s <= servers.most_s <= servers.all_s
    assert timeline.logged_s == pytest.approx(answered_s, abs=0.008)
    assert sum(timeline.waits_s.values()) == pytest.approx(timeline.logged_s, abs=2e-4)
    assert (servers.ordered, servers.unanswered, len(servers.last)) == (20, 0, 5)
    assert timeline.leader == live.cluster.leader().name
    truth = [(x.t_s - asked_s, x.site_w / 1e6) for x in live.cluster.samples if x.t_s > asked_s]
    reached_s = next(t_s for t_s, mw in truth if mw <= 1.03 * answer.target_mw)
    back_mw = before_mw - 0.05 * (before_mw - answer.target_mw)
    back_s = next(t_s for t_s, mw in truth if t_s > 13 and mw >= back_mw)
    assert timeline.reached_s == pytest.approx(reached_s, abs=1.5)
    assert timeline.back_s == pytest.approx(back_s, abs=1.5)


def test_frozen_agents_are_named():
    live = calm_site()
    frozen = holdups.freeze_agents(live)
    shed(live)
    timeline = timeline_of(live)
    servers = timeline.servers
    assert timeline.longest == "stragglers" and timeline.waits_s["stragglers"] > 0.4
    assert servers.unanswered == len(frozen) and servers.all_s is None
    assert servers.last and all(x.name in frozen and x.took_s is None for x in servers.last)
    assert summary(timeline).endswith("for 15 servers that never confirmed.")
    seen = visible(live.ask(api.GetEvent("e")), "grid").timeline
    assert seen.longest == "stragglers" and {x.name for x in seen.servers.last} == {HIDDEN}


def test_agents_that_thaw_in_time_are_named_too():
    live = calm_site()
    frozen = holdups.freeze_agents(live)
    for name in frozen:
        live.world.after(0.3, live.cluster.network.processes[name].thaw)
    shed(live)
    timeline = timeline_of(live)
    assert timeline.longest == "stragglers" and timeline.servers.late == len(frozen)
    assert all(x.name in frozen and x.took_s > 0.25 for x in timeline.servers.last)


def test_servers_that_were_known_to_be_silent_are_not_blamed():
    live = calm_site()
    holdups.freeze_agents(live)
    live.wait(5)
    shed(live, share=0.05, baseline_mw=live.power_mw())
    timeline = timeline_of(live)
    assert timeline.servers.unanswered == 0 and "stragglers" not in timeline.waits_s


def freeze_one_relay(live):
    live.cluster.relays[0].freeze()
    return live.cluster.relays[0].name


def delay_one_relay(live):
    name = live.cluster.relays[0].name
    live.cluster.network.conditions.append(NetworkConditions(delay_s=0.4, node=name))
    return name


@pytest.mark.parametrize("slow", [holdups.slow_one_relay, freeze_one_relay, delay_one_relay])
def test_a_slow_relay_is_named(slow):
    live = calm_site()
    relay = slow(live)
    shed(live)
    timeline = timeline_of(live)
    assert (timeline.longest, timeline.servers.slow_relays) == ("relays", (relay,))
    assert {server.relay for server in timeline.servers.last} == {relay}


def test_no_relay_is_named_when_all_are_slow():
    live = calm_site()
    holdups.slow_down(live, 0.02)
    shed(live)
    timeline = timeline_of(live)
    assert (timeline.longest, timeline.servers.slow_relays) == ("servers", ())


@pytest.mark.parametrize("drop_mw", [0.01, 99], ids=["accepted", "refused"])
def test_a_slow_disk_under_the_leader_is_named(drop_mw):
    live = LiveSite()
    leader = holdups.slow_the_disk(live)
    live.event("e", 10, drop_mw=drop_mw)
    timeline = timeline_of(live)
    assert timeline.longest == "disk" and timeline.waits_s["disk"] >= 0.99 * holdups.DISK_S
    assert summary(timeline).endswith(f"for the disk of the leader, {leader}.")


@pytest.mark.parametrize("disk_s", [0.3, 3])
def test_a_slow_disk_that_the_followers_outrun_is_shown_and_not_blamed(disk_s):
    live = LiveSite()
    live.cluster.leader().least_disk_s = disk_s
    shed(live)
    timeline = timeline_of(live)
    assert "disk" not in timeline.waits_s and timeline.logged_s < 0.1
    assert steps(timeline)[-1].name in ("on the leader's disk", "at the target")
    assert timeline.stored_s is None if disk_s > 2 else timeline.stored_s > 0.99 * disk_s


def test_slow_followers_are_not_taken_for_the_leaders_disk():
    live = LiveSite()
    for each in live.cluster.controllers:
        each.least_disk_s = 0.2 * (each is not live.cluster.leader())
    shed(live)
    assert timeline_of(live).longest == "followers"


@pytest.mark.parametrize(("step", "cause"), [("observe", "judging"), ("on_digest", "busy")])
def test_the_leaders_own_work_is_timed_within_its_step(step, cause):
    live = LiveSite()
    leader, process = live.leader, live.cluster.leader()

    def slowly(*given):
        if step == "on_digest" or not leader.ledger.state.events:
            process.compute(0.06 if leader.events.awaiting_servers == (cause == "busy") else 0)
        return getattr(Leader, step)(leader, *given)

    setattr(leader, step, slowly)
    shed(live)
    delattr(leader, step)
    waits_s = timeline_of(live).waits_s
    assert waits_s[cause] >= 0.059 and waits_s.get("servers", 0) < 0.02


def test_a_request_that_waits_for_an_election_says_so():
    live = LiveSite()
    live.cluster.leader().kill()
    follower = next(each for each in live.cluster.controllers if each.alive)
    sent_s = live.world.calendar().timestamp()
    caller = api.Caller("grid", "grid", call=Call("key", sent_s + 10, sent_s))
    request = api.SubmitEvent(api.EventRequest("e", 10, 30, drop_mw=0.01))
    follower.call(follower.life, follower.request, request, lambda _: None, caller)
    timeline = timeline_of(live)
    assert timeline.received.timestamp() == pytest.approx(sent_s, abs=0.01)
    assert timeline.longest == "election" and timeline.leader == live.cluster.leader().name


def test_a_client_cannot_claim_to_have_waited_for_years():
    live = LiveSite()
    leader, now_s = live.cluster.leader(), live.world.calendar().timestamp()
    caller = api.Caller("grid", "grid", call=Call("key", now_s + 10, sent_s=1.0))
    request = api.EventRequest("e", 10, 30, drop_mw=0.01, start=live.world.calendar(60))
    leader.call(leader.life, leader.request, api.SubmitEvent(request), lambda _: None, caller)
    assert timeline_of(live).waits_s["election"] < 1 + LONGEST_CALL_S


def test_a_refusal_has_its_times():
    live = LiveSite()
    assert live.event("e", 10, drop_mw=99).result == "refused"
    timeline = timeline_of(live)
    assert 0 < timeline.taken_s <= timeline.judged_s < timeline.logged_s
    assert (timeline.ordered_s, timeline.confirmed_s, timeline.servers) == (None, None, None)
    assert list(tallies(live)[0].phases) == ["taken", "judged", "stored", "refused"]


def test_a_booking_is_timed_when_it_is_shed_for_even_by_another_leader():
    live = LiveSite()
    shed(live, notice_s=60)
    booked = timeline_of(live)
    change_leader(live)
    live.wait(70)
    timeline = timeline_of(live)
    assert booked.ordered_s is None and timeline.logged_s == booked.logged_s < 0.1
    assert timeline.ordered_s < timeline.servers.all_s < timeline.reached_s < 71.5
    assert timeline.ordered_s > 40 and timeline.confirmed_s is None
    phases = tallies(live)[0].phases
    assert sum(phases["accepted"].counts) == 1 and phases["all_confirmed"].total_s < 0.1


def test_a_logged_timeline_outlives_its_leader_and_is_counted_once_everywhere():
    live = LiveSite()
    shed(live, hold_s=3)
    logged = timeline_of(live)
    change_leader(live)
    live.wait(40)
    timeline = timeline_of(live)
    assert timeline.back_s and replace(timeline, reached_s=logged.reached_s, back_s=None) == logged
    first, second = tallies(live)
    assert first == second and first.longest == {logged.longest: 1}
    assert [sum(each.counts) for each in first.phases.values()] == [1] * 11


def test_the_times_until_the_decision_outlive_a_leader_that_dies_as_it_answers():
    live = LiveSite()
    shed(live)
    change_leader(live)
    timeline = timeline_of(live)
    assert 0 < timeline.ordered_s < timeline.confirmed_s and timeline.longest
    assert (timeline.logged_s, timeline.servers) == (None, None)


def test_an_amendment_leaves_the_timeline_as_it_was():
    live = LiveSite()
    drop_mw = shed(live, share=0.05).request.drop_mw
    before = timeline_of(live)
    assert live.ask(api.AmendEvent("e", 1, drop_mw=2 * drop_mw)).accepted
    assert replace(timeline_of(live), reached_s=None) == replace(before, reached_s=None)


def test_nothing_is_logged_for_a_timeline_while_the_next_answer_is_awaited():
    live = calm_site()
    live.event("refused", 10, drop_mw=99)
    holdups.freeze_agents(live)
    shed(live)
    assert live.leader.ledger.state.events["refused"].timeline.logged_s is None
    assert timeline_of(live, "refused").logged_s < 0.1


def test_a_stream_of_requests_does_not_keep_timelines_out_of_the_log():
    live = LiveSite()
    for number in range(60):
        live.event(str(number), 10, drop_mw=99)
        live.wait(0.1)
    assert live.ask(api.GetEvent("0")).timeline.logged_s
