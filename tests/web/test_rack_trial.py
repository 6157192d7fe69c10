"""An event on one rack or one feed of a real local cluster, from the commands and from the page."""

import json

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.web.test_live import quick_scenario, visit_a_follower, wait_for, wait_until
from wattlease.cli.main import app
from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.scenario.schema import ScenarioFeed

SHED = 0.06
"""Of the rack's baseline. Its jobs swing by 3%, so only shedding brings it this low."""


def rack_that_offers_most(client):
    """Not the busiest, which may hold a job that is never paused, and so have little to give."""

    def firm_mw(rack):
        return client.offer(hall=rack.hall, rack=rack.name).firm[-1].firm_mw

    return max(client.racks(), key=firm_mw)


def true_kw(box, rack):
    draws_w = box.draws_w()
    inside = (x for x in box.cluster.site.servers if (x.hall, x.rack) == (rack.hall, rack.name))
    return sum(draws_w[server.name] for server in inside) / 1e3


@pytest.mark.full
def test_a_rack_is_offered_by_the_commands_and_tried_from_the_page(page, tmp_path):
    with Sandbox(quick_scenario(), tmp_path / "logs") as box:
        rack = rack_that_offers_most(box.client)
        profile = str(box.cluster.folders.credentials.profile_file("operator"))

        def run(*words):
            result = CliRunner().invoke(app, [*words, "--config", profile])
            assert result.exit_code == 0, result.output
            return result.stdout

        where, name = ("--hall", rack.hall, "--rack", rack.name), f"{rack.name} of hall {rack.hall}"
        assert f"in rack {rack.name} of {rack.hall}:" in run("offer", *where)
        terms = "--limit", "1MW", "--within", "20s", "--hold", "1m", "--format", "json"
        baseline_kw = 1e3 * json.loads(run("event", "preview", *where, *terms))["baseline_mw"]
        assert 0 < baseline_kw < 1.3 * rack.power_kw
        limit_kw = round((1 - SHED) * baseline_kw, 1)

        visit_a_follower(page, box)
        page.set_viewport_size({"width": 360, "height": 740})
        page.select_option("#submit [name=hall]", rack.hall)
        page.select_option("#submit [name=kind]", "limit_mw")
        fields = {"rack": rack.name, "mw": f"{limit_kw} kW", "within": "15"}
        for field, value in (fields | {"name": "trial"}).items():
            page.fill(f"#submit [name={field}]", value)
        wait_until(lambda: true_kw(box, rack) > limit_kw)
        page.click("#preview")
        outcome = wait_for(page, "#submit-outcome", ".")
        assert "Would be accepted" in outcome and f"For rack {name}" in outcome
        page.click("#send")
        wait_for(page, "#detail", f"Rack {name} draws")
        wait_for(page, "#detail", "under the target")
        wait_until(lambda: true_kw(box, rack) <= limit_kw)
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
        assert f"in rack {rack.name}" in run("event", "list")
        assert box.client.cancel_event("trial").request.rack == rack.name


@pytest.mark.full
def test_a_feed_is_offered_by_the_commands_and_limited_from_the_page(page, tmp_path):
    scenario = quick_scenario()
    feeds = ScenarioFeed((0,)), ScenarioFeed(tuple(range(1, scenario.site.halls)))
    with Sandbox(replace(scenario, feeds=feeds), tmp_path / "logs") as box:
        profile = str(box.cluster.folders.credentials.profile_file("operator"))

        def run(*words):
            result = CliRunner().invoke(app, [*words, "--config", profile])
            assert result.exit_code == 0, result.output
            return result.stdout

        assert "in feed-1:" in run("offer", "--scope", "feed-1")
        assert "feed feed-1" in run("status")
        run("limit", "book", "--scope", "feed-0", "--floor", "1MW", "--within", "20s")
        assert "feed-0" in run("limit", "list")
        limit_kw = round((1 - SHED) * 1e3 * box.client.offer(scope="feed-1").baseline_mw, 1)

        visit_a_follower(page, box)
        wait_for(page, "#scopes", "Feed feed-1: ")
        page.select_option("#scope", "feed-1")
        wait_for(page, "#offer-scope", "for feed feed-1")
        page.select_option("#submit [name=hall]", "feed-1")
        page.select_option("#submit [name=kind]", "limit_mw")
        for field, value in {"mw": f"{limit_kw} kW", "within": "15", "name": "sale"}.items():
            page.fill(f"#submit [name={field}]", value)
        page.click("#preview")
        assert "For feed feed-1" in wait_for(page, "#submit-outcome", "Would be accepted")
        page.click("#send")
        wait_for(page, "#detail", "Feed feed-1 draws")
        wait_for(page, "#scopes", "target")
        assert "in feed-1" in run("event", "list")
        assert box.client.cancel_event("sale").request.scope == "feed-1"
