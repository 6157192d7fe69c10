"""The page and the report on a real local cluster."""

import asyncio
import csv
import time

import pytest
from msgspec.structs import replace

from wattlease.drill.local.cluster import Options
from wattlease.drill.run import run_drill
from wattlease.drill.sandbox import Sandbox, small_scenario
from wattlease.model.jobs import JobSpec

pytestmark = pytest.mark.full

NAMES = ("<script>alert(1)</script>", "=1+1")


@pytest.fixture
def sandbox(tmp_path):
    scenario = small_scenario()
    quick = replace(
        scenario,
        # Few enough jobs for one page of the list.
        jobs=scenario.jobs[:-1],
        site=replace(scenario.site, ramp_mw_per_s=0.1),
        server_types=tuple(replace(kind, boot_s=2) for kind in scenario.server_types),
    )
    with Sandbox(quick, tmp_path / "logs") as box:
        yield box


def wait_for(page, selector, text):
    page.locator(selector, has_text=text).first.wait_for(timeout=60_000)
    return page.inner_text(selector)


def rows(path):
    with path.open(encoding="utf-8-sig") as table:
        return list(csv.DictReader(table))


def wait_until(condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_an_event_is_followed_through_the_death_of_the_leader_and_of_the_pages_own_controller(
    page, sandbox
):
    client, api_of = sandbox.client, {c.name: c.api for c in sandbox.cluster.site.controllers}
    for name in NAMES:
        client.submit_job(name, JobSpec("molecular", weight=0.01, pause="freeze", checkpoint="api"))
    wait_until(lambda: all(client.job(name).speed > 0.5 for name in NAMES))
    leader = client.status().leader
    own = next(name for name in api_of if name != leader)
    page.goto(
        f"https://{api_of[own]}/#token={sandbox.cluster.folders.credentials.token('operator')}"
    )
    wait_for(page, "#headline", "No event in force")

    page.fill("[name=mw]", "0.04")
    page.fill("[name=name]", "evening")
    page.click("#preview")
    assert "Work lost" in wait_for(page, "#submit-outcome", "Would be accepted")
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
    page.locator("#cluster", has_not_text="silent").wait_for(timeout=60_000)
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
