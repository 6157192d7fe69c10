"""An edit of the site file breaks no promise, and stops no leader."""

import numpy as np
import pytest
from msgspec import structs
from msgspec.structs import replace

from tests.control.growing import GrowingSite
from tests.control.live import LiveSite
from wattlease.cli.site import proposal
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def edited(live, table, **changes):
    [first, *rest] = getattr(live.site_in_force(), table)
    return {table: (replace(first, **changes), *rest)}


def test_jobs_that_resume_under_a_higher_least_cap_keep_to_the_ramp_limit():
    live = LiveSite(60, changeable=True)
    live.take_offer("e", 5, hold_s=15)
    live.wait(8)
    assert live.apply(**edited(live, "server_types", min_cap_w=4700.0)).applied
    live.ask(api.AmendEvent("e", 1, limit_mw=0.13))
    assert live.apply(**edited(live, "server_types", min_cap_w=6000.0)).applied
    live.wait(40)
    t_s, power_w = np.array([(x.t_s, x.site_w) for x in live.cluster.samples]).T
    assert (power_w - np.interp(t_s - 1, t_s, power_w)).max() <= 50_000
    assert live.status().work_share > 0.99


@pytest.mark.parametrize("table", ["workloads", "server_types"])
def test_a_corrected_rating_is_no_fall_in_load(table):
    live = LiveSite(changeable=True)
    live.event("now", 5, hold_s=100, drop_mw=0.01)
    live.event("booked", 5, notice_s=40, drop_mw=0.02)
    live.wait(10)
    changes = {"busy_w": 5000.0} if table == "workloads" else {"idle_w": 1800.0}
    assert live.apply(**edited(live, table, **changes)).applied
    live.wait(40)
    assert live.ask(api.GetEvent("booked")).fallen_mw < 0.001


def test_a_second_relay_cannot_move_until_the_first_is_up_at_its_new_address():
    live = LiveSite(changeable=True)
    first, second = live.site_in_force().relays
    first = replace(first, address="wrong:1")
    assert live.apply(relays=(first, second)).applied
    live.cluster.relays[0].kill()
    live.wait(3)
    moved = first, replace(second, address="new:1")
    assert "would move or be down" in live.apply(relays=moved).refusals[0]
    assert live.apply(relays=(replace(first, address="right:1"), second)).applied
    live.cluster.relays[0].revive()
    live.wait(3)
    assert live.apply(relays=(replace(first, address="right:1"), moved[1])).applied


def test_a_late_copy_of_a_refused_change_is_refused_by_the_next_leader_too():
    live = LiveSite(changeable=True)
    live.take_offer("e", 5, hold_s=600)
    live.wait(6)
    site = replace(live.site_in_force(), **edited(live, "server_types", idle_w=3000.0))
    asked = replace(proposal(site, live.ask(api.GetSite()))[1], attempt="first")
    assert live.ask(asked).refusals
    live.ask(api.CancelEvent("e"))
    live.cluster.leader().kill()
    live.wait(4)
    assert live.ask(asked).refusals == ["this attempt was refused before"]
    assert live.ask(replace(asked, attempt="second")).applied


def test_added_servers_may_be_switched_on_the_moment_that_the_change_is_applied():
    site = GrowingSite(added=8, jobs=(JobGroup("work", 40, pausable=False),))
    site.cluster.begin()
    event = site.event(0.012, hold_s=100)
    site.wait(20)
    removed = [server for server in site.before.servers if server.name in site.removed]
    assert site.apply(replace(site.after, servers=(*site.after.servers, *removed))).applied
    site.switch(site.added, on=True)
    since = len(site.cluster.samples)
    site.wait(15)
    assert max(x.site_w for x in site.cluster.samples[since:]) < 1.03 * event.target_mw * 1e6


def extreme_edits(site):
    for value in (0.0, 1e-300, 1e-6, 300.0, 5500.0, 1e9, 1e300):
        tables = {"": site, "ratings": site.ratings}
        tables |= {key: getattr(site, key)[0] for key in ("server_types", "workloads")}
        for name, table in tables.items():
            for key, was in structs.asdict(table).items():
                if isinstance(was, int | float):
                    new = replace(table, **{key: value})
                    yield {name: new if name == "ratings" else (new,)} if name else {key: value}


@pytest.mark.full
@pytest.mark.filterwarnings("error")
def test_no_number_that_a_site_file_may_hold_makes_the_leader_fail():
    """The simulator raises whatever a leader does."""
    live = LiveSite(4, jobs=(JobGroup("work", 3),), changeable=True)
    first, applied = live.site_in_force(), 0
    for number, edit in enumerate(extreme_edits(first)):
        if getattr(live.apply(**edit), "applied", False):
            applied += 1
            live.ask(api.GetOffer())
            live.event(f"e{number}", 10, hold_s=1, drop_mw=0.003)
            live.wait(2)
            live.status()
            live.ask(api.CancelEvent(f"e{number}"))
            live.apply(**{key: getattr(first, key) for key in edit})
    assert applied > 20


@pytest.mark.parametrize(("notice_s", "applied"), [(20, False), (600, True)])
def test_slower_caps_are_refused_if_a_booking_would_have_had_to_begin_already(notice_s, applied):
    live = LiveSite(jobs=(JobGroup("work", 20, pausable=False),), changeable=True)
    live.event("e", 10, notice_s=notice_s, drop_mw=0.015)
    slower = replace(live.site_in_force().ratings, cap_settle_s=60.0)
    assert live.apply(ratings=slower).applied == applied
