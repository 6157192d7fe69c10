"""The page and the report on a real local cluster."""

import asyncio
import csv
import re
import time
from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.web import browsing
from tests.web.browsing import text_of, tone
from wattlease.model.api import EventRequest
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.run import run_drill
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

pytestmark = pytest.mark.full

NAMES = ("<script>alert(1)</script>", "=1+1")
STALE_FOR_8_S_OR_MORE = re.compile(r"No fresh data for\s([89]|\d\d)\ss")


def quick_scenario():
    scenario = small_scenario()
    return replace(
        scenario,
        # Few enough jobs for one page of the list.
        jobs=scenario.jobs[:-1],
        site=replace(scenario.site, ramp_mw_per_s=0.1),
        server_types=tuple(replace(kind, boot_s=2) for kind in scenario.server_types),
    )


@pytest.fixture
def sandbox(tmp_path):
    with Sandbox(quick_scenario(), tmp_path / "logs") as box:
        yield box


def wait_for(page, selector, text):
    return browsing.wait_for(page, selector, text, timeout_s=60)


def visit_a_follower(page, sandbox):
    """Its name, and the leader's."""
    leader, cluster = sandbox.client.status().leader, sandbox.cluster
    own = next(node for node in cluster.site.controllers if node.name != leader)
    page.goto(f"https://{own.api}/#token={cluster.folders.credentials.token('operator')}")
    wait_for(page, "#headline", "No event in force")
    wait_until_all_follow(page, sandbox)
    return own.name, leader


def rows(path):
    with path.open(encoding="utf-8-sig") as table:
        return list(csv.DictReader(table))


def wait_until(condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def wait_until_all_follow(page, sandbox):
    """Only then can the cluster lose a controller. A page with no data calls none silent either."""
    wait_until(lambda: all(x.role != "silent" for x in sandbox.client.status().controllers))
    listed = page.locator("#cluster", has_text="leader", has_not_text="silent")
    listed.wait_for(timeout=60_000)


def test_an_event_is_followed_through_the_death_of_the_leader_and_of_the_pages_own_controller(
    page, sandbox
):
    client = sandbox.client
    for name in NAMES:
        client.submit_job(name, JobSpec("molecular", weight=0.01, pause="freeze", checkpoint="api"))
    wait_until(lambda: all(client.job(name).speed > 0.5 for name in NAMES))
    own, leader = visit_a_follower(page, sandbox)

    page.fill("[name=mw]", "0.04 MW")
    page.fill("[name=name]", "evening")
    page.click("#preview")
    assert "Throughput lost" in wait_for(page, "#submit-outcome", "Would be accepted")
    assert client.events().total == 0
    page.click("#send")
    wait_for(page, "#submit-outcome", "Accepted")
    sandbox.begin_fault("kill", leader)
    wait_for(page, "#cluster", f"{leader} silent")
    wait_for(page, "#headline", "Promise being kept")
    wait_for(page, "#jobs", "to keep event evening")
    for name in NAMES:
        wait_for(page, "#jobs", name)

    sandbox.end_fault("kill", leader)
    wait_until_all_follow(page, sandbox)
    sandbox.begin_fault("kill", own)
    assert "does not answer" in wait_for(page, "#verdict", "No fresh data")
    page.wait_for_selector("#power-panel.stale")
    page.locator("#peers a").first.click()
    wait_for(page, "#headline", "Promise being kept")

    page.get_by_role("button", name="Cancel", exact=True).click()
    page.get_by_role("button", name="Cancel the event").click()
    wait_for(page, "#headline", "No event in force")
    wait_until(lambda: client.trace("evening").complete)
    assert "cancelled" in wait_for(page, "#events", "kept")
    with page.expect_download() as download:
        page.get_by_role("button", name="jobs").click()
    assert {NAMES[0], "'=1+1"} <= {row["job"] for row in rows(download.value.path())}


def test_a_lost_quorum_is_remembered_and_only_live_controllers_are_linked(page, sandbox):
    own, leader = visit_a_follower(page, sandbox)
    (third,) = {node.name for node in sandbox.cluster.site.controllers} - {own, leader}
    sandbox.client.submit_event(EventRequest("evening", 3, 600, drop_mw=0.04))
    wait_for(page, "#headline", "Promise being kept")
    sandbox.begin_fault("kill", leader, third)
    page.locator("#headline", has_text=STALE_FOR_8_S_OR_MORE).wait_for(timeout=60_000)
    assert f"{own} answers" in text_of(page, "#verdict")
    sandbox.end_fault("kill", leader, third)
    wait_for(page, "#events", "unknown")
    page.reload()
    wait_for(page, "#headline", "part of the window was not watched")

    wait_until_all_follow(page, sandbox)
    dead = sandbox.client.status().leader
    own, live = (name for name in (own, leader, third) if name != dead)
    api = next(node.api for node in sandbox.cluster.site.controllers if node.name == own)
    page.goto(f"https://{api}/#token={sandbox.cluster.folders.credentials.token('operator')}")
    wait_for(page, "#served-by", f"the leader is {dead}")
    sandbox.begin_fault("kill", dead)
    wait_for(page, "#cluster", f"{dead} silent")
    sandbox.begin_fault("kill", own)
    wait_for(page, "#verdict", "does not answer")
    assert page.locator("#elsewhere a").all_text_contents() == [live]


def test_a_miss_is_called_a_miss(page, tmp_path):
    scenario = quick_scenario()
    # The leader tries no cap that would take so little, so only the event finds them stuck.
    light_w = {kind.name: kind.min_cap_w / 0.87 for kind in scenario.server_types}
    no_cap_works = replace(
        scenario,
        workloads=tuple(
            replace(each, busy_w=light_w[each.server_type], swing=0) for each in scenario.workloads
        ),
        physics=replace(scenario.physics, true_cap_stuck_share=1.0),
        jobs=tuple(replace(group, pausable=False) for group in scenario.jobs),
    )
    with Sandbox(no_cap_works, tmp_path / "logs") as box:
        visit_a_follower(page, box)
        start = box.client.status().at + timedelta(seconds=10)
        request = EventRequest("doomed", 10, 8, drop_mw=0.02, start=start)
        event = box.client.submit_event(request)
        assert event.result == "accepted", event.reason
        wait_for(page, "#headline", "Over the limit")
        wait_for(page, "#events", "missed")
        wait_for(page, "#detail", "The verdict on the last event, “doomed”, is missed")


def test_an_event_is_amended_and_its_id_is_not_accepted_again(page, sandbox):
    visit_a_follower(page, sandbox)
    request = EventRequest("evening", 3, 600, drop_mw=0.03)
    baseline_mw = sandbox.client.submit_event(request).baseline_mw
    wait_for(page, "#headline", "Promise being kept")
    browsing.amend(page, mw="0.29 MW", hold="20")
    wait_for(page, "#amend-outcome", "stays as it was")
    assert sandbox.client.event("evening").request == request
    browsing.amend(page, mw="0.06 MW", within="5")
    wait_for(page, "#events", "amended 1 time")
    amended = sandbox.client.event("evening")
    assert amended.target_mw == pytest.approx(baseline_mw - 0.06)
    assert amended.request.hold_s == 1200
    wait_for(page, "#detail", f"the target of {1000 * amended.target_mw:.1f} kW")
    wait_for(page, "#headline", "Promise being kept")

    sandbox.client.cancel_event("evening")
    wait_for(page, "#headline", "No event in force")
    page.fill("[name=mw]", "0.03 MW")
    page.fill("[name=name]", "evening")
    page.click("#preview")
    wait_for(page, "#submit-outcome", "That event is over")


def test_parking_for_an_event_is_called_shedding(page, tmp_path):
    with Sandbox(small_scenario(), tmp_path / "logs") as box:
        visit_a_follower(page, box)
        assert box.client.submit_event(EventRequest("deep", 80, 60, 0.2)).result == "accepted"
        wait_for(page, "#jobs", "parked")
        page.reload()
        wait_for(page, "#detail", "is due in")
        assert (text_of(page, "#headline"), tone(page)) == ("Shedding", "busy")


def test_the_job_of_a_frozen_agent_is_shown_at_the_safe_cap(page, sandbox):
    visit_a_follower(page, sandbox)
    job = next(x for x in sandbox.client.jobs().items if x.spec.workload == "finetune")
    sandbox.begin_fault("pause", *job.servers)
    wait_for(page, "#jobs", "is silent")
    wait_for(page, "#jobs", "capped at 4.65 kW")  # It keeps its level until its lease ends.
    assert "is silent, and caps itself" in text_of(page, "#jobs")
    assert sandbox.client.nodes(state="silent").items[0].cap_w == 4650


def test_a_report_agrees_with_the_plants_meter_through_a_failover_and_cut_off_servers(tmp_path):
    asyncio.run(run_drill(small_scenario(), tmp_path, Options()))
    (true,) = rows(tmp_path / "reports" / "typical-figures.csv")
    (own,) = rows(tmp_path / "reports" / "cluster" / "typical-figures.csv")
    assert float(own["mean_mw"]) == pytest.approx(float(true["mean_mw"]), rel=0.01)
    own_peak_mw, true_peak_mw = (
        float(figures["target_mw"]) + float(figures["worst_excess_mw"]) for figures in (own, true)
    )
    assert own_peak_mw == pytest.approx(true_peak_mw, rel=0.01)
    assert (own["verdict"], own["unsampled_s"]) == (true["verdict"], "0")
    assert float(own["estimated_share"]) > 0
    assert float(own["delivered_mwh"]) == pytest.approx(float(true["delivered_mwh"]), rel=0.02)
    assert float(own["work_lost"]) == pytest.approx(float(true["work_lost"]), rel=0.1)
    assert own["site"] == true["site"] != ""
