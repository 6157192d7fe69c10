"""An event on one rack of a real local cluster, from the commands and from the page."""

import json

import pytest
from typer.testing import CliRunner

from tests.web.test_live import quick_scenario, visit_a_follower, wait_for
from wattlease.cli.main import app
from wattlease_lab.backends.local.sandbox import Sandbox

LIMIT = "40 kW"
"""Over a rack's peak, so it is accepted whatever caps fail, and far under what a hall draws."""


@pytest.mark.full
def test_a_rack_is_offered_by_the_commands_and_tried_from_the_page(page, tmp_path):
    with Sandbox(quick_scenario(), tmp_path / "logs") as box:
        rack = max(box.client.racks(), key=lambda each: each.power_kw)
        profile = str(box.cluster.folders.credentials.profile_file("operator"))

        def run(*words):
            result = CliRunner().invoke(app, [*words, "--config", profile])
            assert result.exit_code == 0, result.output
            return result.stdout

        where, name = ("--hall", rack.hall, "--rack", rack.name), f"{rack.name} of hall {rack.hall}"
        assert f"in rack {rack.name} of {rack.hall}:" in run("offer", *where)
        terms = "--limit", "1MW", "--within", "20s", "--hold", "1m", "--format", "json"
        preview = json.loads(run("event", "preview", *where, *terms))
        assert 0 < preview["baseline_mw"] * 1e3 < 40

        visit_a_follower(page, box)
        page.set_viewport_size({"width": 360, "height": 740})
        page.select_option("#submit [name=hall]", rack.hall)
        page.select_option("#submit [name=kind]", "limit_mw")
        fields = {"rack": rack.name, "mw": LIMIT, "within": "15"}
        for field, value in (fields | {"name": "trial"}).items():
            page.fill(f"#submit [name={field}]", value)
        page.click("#preview")
        outcome = wait_for(page, "#submit-outcome", ".")
        assert "Would be accepted" in outcome and f"For rack {name}" in outcome
        page.click("#send")
        wait_for(page, "#detail", f"Rack {name} draws")
        wait_for(page, "#detail", "under the target")
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
        assert f"in rack {rack.name}" in run("event", "list")
        assert box.client.cancel_event("trial").request.rack == rack.name
