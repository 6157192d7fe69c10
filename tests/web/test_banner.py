"""What the banner and the figures claim, in states that scripted controllers hold still."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.api.fakes import COUNTS, NO_LEADER, NOON, canned
from tests.web.browsing import event, script, status_with, text_of, tone, visit, wait_for
from wattlease.model import views

pytestmark = pytest.mark.full

PEAK = event("peak")
HALLS = [views.HallView("north", 22.0, None, COUNTS), views.HallView("south", 9.5, None, COUNTS)]
MINUTE = timedelta(minutes=1)


def show(page, cluster, status, **answers):
    script(cluster, GetStatus=status, **answers)
    visit(page, cluster)


def test_an_event_that_has_started_is_in_force_long_before_its_deadline(page, cluster):
    slow = event("slow", due=NOON + timedelta(seconds=80), state="booked")
    show(page, cluster, status_with(slow, power_mw=38.0))
    assert "“slow” is due in 1 min 10 s" in wait_for(page, "#verdict", "An event has started")
    script(cluster, GetStatus=status_with(replace(slow, state="shedding"), power_mw=38.0))
    assert wait_for(page, "#headline", "Shedding") == "Shedding"
    assert text_of(page, "#target-title") == "Target, not yet due"


@pytest.mark.parametrize(
    ("changes", "headline", "colour", "verdict"),
    [
        ({"verdict": "missed"}, "Promise missed earlier", "bad", "missed"),
        ({"unwatched": True}, "was not watched", "warn", "unknown"),
    ],
)
def test_a_window_that_was_missed_or_not_watched_is_not_green_again(
    page, cluster, changes, headline, colour, verdict
):
    show(page, cluster, status_with(replace(PEAK, **changes)))
    wait_for(page, "#headline", headline)
    assert (tone(page), text_of(page, "#events .chip")) == (colour, verdict)
    script(cluster, GetStatus=status_with(replace(PEAK, state="ended", verdict=verdict)))
    assert f"“peak”, is {verdict}" in wait_for(page, "#verdict", "No event in force")
    assert verdict in text_of(page, "#alerts")


def test_an_excess_is_remembered_before_the_log_has_it_and_after_a_reload(page, cluster):
    show(page, cluster, status_with(PEAK, power_mw=35.0))
    wait_for(page, "#headline", "Over the limit")
    script(cluster, GetStatus=status_with(PEAK))
    wait_for(page, "#headline", "over the limit earlier")
    page.reload()
    wait_for(page, "#headline", "over the limit earlier")
    assert tone(page) == "warn"
    script(cluster, GetStatus=status_with(event("next")))
    wait_for(page, "#headline", "Promise being kept")


def test_after_an_outage_the_banner_waits_for_the_logs_word(page, cluster):
    show(page, cluster, status_with(PEAK))
    wait_for(page, "#headline", "Promise being kept")
    page.route("**/v1/status", lambda route: route.abort("timedout"))
    assert "c0, which serves this page, answers" in wait_for(page, "#verdict", "No fresh data")
    assert "leader" not in text_of(page, "#served-by")
    script(cluster, GetStatus=status_with(PEAK, at=PEAK.due + MINUTE))
    page.unroute("**/v1/status")
    wait_for(page, "#headline", "checking the time with no data")
    script(cluster, GetStatus=status_with(PEAK, at=PEAK.due + 2 * MINUTE))
    wait_for(page, "#headline", "Promise being kept")


def test_a_status_that_never_comes_is_given_up_on_and_asked_for_again(page, cluster):
    show(page, cluster, status_with(PEAK))
    wait_for(page, "#headline", "Promise being kept")
    page.route("**/v1/status", lambda _: None, times=1)
    wait_for(page, "#verdict", "No fresh data")
    script(cluster, GetStatus=status_with(PEAK, at=PEAK.due + MINUTE))
    wait_for(page, "#headline", "checking the time with no data")


def test_kept_is_not_said_without_readings(page, cluster):
    show(page, cluster, status_with(PEAK, servers=views.ServerCounts(leased=4, silent=96)))
    wait_for(page, "#headline", "most servers are silent")
    blind = {"site_meter_fault": "it reads low", "scheduler_silent": True}
    script(cluster, GetStatus=status_with(PEAK, unregistered_servers=7, **blind))
    wait_for(page, "#headline", "meter is not believed")
    for alert in ("it reads low", "adapter is silent", "7 servers busy with no known job"):
        assert alert in text_of(page, "#alerts")
    wait_for(page, "#work-title", "Known jobs")


def test_of_two_events_the_binding_target_is_shown(page, cluster):
    loose = event("loose", target_mw=36.0)
    show(page, cluster, status_with(loose, PEAK))
    detail = wait_for(page, "#detail", "under the target of 32.00 MW. “peak” holds")
    assert "Also in force: “loose”, 36.00 MW" in detail
    script(cluster, GetStatus=status_with(replace(loose, verdict="missed"), PEAK))
    wait_for(page, "#detail", "the target of 32.00 MW, which “peak” sets. “loose” holds")
    wait_for(page, "#target-mw", "32.00 MW")


def test_the_event_at_risk_is_named_with_its_hall(page, cluster):
    south = event("local", hall="south", target_mw=10.0)
    later = event("later", "north", state="booked", start=NOON + MINUTE, due=NOON + 2 * MINUTE)
    risk = views.Risk("local", "south", "too many are silent")
    status = status_with(PEAK, south, later, halls=HALLS, at_risk=True, risks=[risk])
    show(page, cluster, status)
    detail = wait_for(page, "#detail", "At risk: “local” in hall south (too many are silent)")
    assert detail.startswith("Hall south draws 9.50 MW, 500.0 kW under the target of 10.00 MW")
    assert text_of(page, "#headline") == "On target, but at risk"
    status = replace(status, risks=[views.Risk("later", "north", "jobs have grown")])
    script(cluster, GetStatus=status)
    assert "“later” in hall north" in wait_for(page, "#verdict", "A later event is at risk")
    script(cluster, GetStatus=replace(status, events=[later]))
    assert "At risk: “later” in" in wait_for(page, "#verdict", "A booked event is at risk")


def test_power_is_judged_by_the_target_that_is_owed_now(page, cluster):
    deeper = PEAK.due + MINUTE
    steps = [views.Target(PEAK.due, deeper, 32.0), views.Target(deeper, PEAK.end, 27.5)]
    amended = replace(PEAK, target_mw=28.0, fallen_mw=0.5, revision=1, targets=steps)
    show(page, cluster, status_with(amended))
    assert "becomes 27.50 MW in 1 min" in wait_for(page, "#verdict", "a deeper target is to come")
    assert "target 32.00 MW, then 27.50 MW" in text_of(page, "#events")
    script(cluster, GetStatus=status_with(amended, at=deeper, power_mw=28.5))
    assert "over the target of 27.50 MW" in wait_for(page, "#verdict", "Over the limit")


def test_a_cancelled_booking_is_listed_with_its_slot(page, cluster):
    page.context.new_cdp_session(page).send("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    show(page, cluster, status_with(event("off", state="cancelled", verdict="none")))
    row = wait_for(page, "#events", "cancelled")
    assert "1 Jul 2030 12:00:10\nto 1 Jul 2030 12:30:10\nnever opened" in row
    assert text_of(page, "#headline") == "No event in force"


def test_the_offer_names_its_scope_and_baseline(page, cluster):
    status = status_with(replace(PEAK, baseline_mw=40.0), halls=HALLS)

    def answer(asked):
        if getattr(asked, "hall", None) and isinstance(canned(asked), views.Offer):
            return views.Offer(asked.hall, 12.0, [views.Firm(10, 4.996, "caps")])
        return status if isinstance(canned(asked), views.Status) else canned(asked)

    cluster.answer(answer)
    visit(page, cluster)
    wait_for(page, "#offer-panel", "for the whole site, from its baseline of 38.00 MW")
    assert "40.00 MW" in wait_for(page, "#power-panel", "Event's baseline")
    page.select_option("#scope", "south")
    offer = wait_for(page, "#offer-panel", "for hall south, from its baseline of 12.00 MW")
    assert "4.99 MW\t7.01 MW" in offer


def test_a_rack_that_is_pointed_at_keeps_up(page, cluster):
    show(page, cluster, status_with())
    page.wait_for_selector("#halls canvas[width]:visible")
    page.hover("#halls canvas", position={"x": 3, "y": 3})
    wait_for(page, "#rack", "100.0 kW; 90 leased")
    script(cluster, GetRacks=[views.RackView("r1", "hall0", 70, views.ServerCounts(silent=100))])
    wait_for(page, "#rack", "70.00 kW by estimate; 100 silent")


@pytest.mark.parametrize(("role", "links"), [("silent", ["c2"]), ("follower", ["c2", "c1"])])
def test_a_dead_leader_is_not_the_first_link(page, cluster, role, links):
    def led_by(leader, *roles):
        members = [views.ControllerView(f"c{n}", "", role) for n, role in enumerate(roles)]
        script(cluster, GetStatus=status_with(leader=leader, controllers=members))
        wait_for(page, "#served-by", f"the leader is {leader}")

    visit(page, cluster)
    led_by("c1", "follower", "leader", "follower")
    led_by("c2", "follower", role, "leader")
    cluster.answer(lambda _: NO_LEADER)
    wait_for(page, "#headline", "No fresh data")
    assert page.locator("#elsewhere a").all_text_contents() == links


def test_full_stores_refusals_and_a_roll_call_are_labelled(page, cluster):
    storage = views.StorageView(0, 5, 0, [views.StoreRoom("s1", 0, 100, full=True)], [])
    roll_call, refusals = views.RollCallView(1, ["n1"], [], False), views.RefusalsView(3, "e", NOON)
    show(page, cluster, status_with(PEAK, storage=storage, roll_call=roll_call, refusals=refusals))
    for alert in ("1 store full", "3 requests refused", "Restored jobs wait"):
        wait_for(page, "#alerts", alert)


def test_an_event_with_two_risks_counts_once(page, cluster):
    risks = [views.Risk("peak", None, why) for why in ("too many are silent", "jobs have grown")]
    show(page, cluster, status_with(PEAK, at_risk=True, risks=risks))
    assert "1 event at risk" in wait_for(page, "#alerts", "at risk")


def test_an_events_times_gain_their_date_once_the_day_is_over(page, cluster):
    page.clock.set_fixed_time(NOON)
    show(page, cluster, status_with(replace(PEAK, state="ended", verdict="kept")))
    assert str(NOON.year) not in wait_for(page, "#events", "kept")
    page.clock.set_fixed_time(NOON + timedelta(days=2))
    wait_for(page, "#events", str(NOON.year))


def test_an_event_that_has_just_ended_is_not_given_an_earlier_ones_verdict(page, cluster):
    earlier = event("earlier", state="ended", verdict="unknown", end=NOON - MINUTE)
    show(page, cluster, status_with(earlier, replace(PEAK, state="ended", verdict="pending")))
    said = wait_for(page, "#verdict", "No event in force")
    assert "The last event, “peak”, is being judged" in said and "earlier" not in said


def test_an_event_that_another_cut_back_is_never_plainly_kept(page, cluster):
    eased = replace(PEAK, eased_by=["alice"])
    show(page, cluster, status_with(eased))
    wait_for(page, "#headline", "less than was asked for")
    assert tone(page) == "warn"
    script(cluster, GetStatus=status_with(replace(eased, state="ended", verdict="kept")))
    assert "“alice” cut it back" in wait_for(page, "#verdict", "No event in force")
    assert "cut back by alice" in wait_for(page, "#events", "less than asked")
    assert tone(page, "#events .chip") == "warn"
