"""`wattlease statement` settles an event that real daemons kept."""

import csv
from datetime import timedelta

import pytest

from tests.daemons.installed import Rehearsal
from tests.daemons.test_installed import wait_for
from tests.settlement.october import CONTRACT_FILE, OSLO
from wattlease.model.api import EventRequest

pytestmark = pytest.mark.full


def lost_server_s(site):
    """It goes on rising until the job is back at full speed."""
    return sum(job.lost_s * job.servers for job in site.client.trace("e").costs)


def test_a_real_client_settles_a_month():
    with Rehearsal() as site:
        site.run_job("j", pause="freeze")
        wait_for(lambda: site.client.offer().firm[2].firm_mw > 800e-6)
        event = site.client.submit_event(EventRequest("e", 10, 4.5, drop_mw=800e-6))
        assert event.result == "accepted"
        months = sorted({f"{at.astimezone(OSLO):%Y-%m}" for at in (event.due, event.end)})
        wait_for(lambda: site.client.event("e").state == "ended" and lost_server_s(site))
        least_s = lost_server_s(site)
        hour = event.due.replace(minute=0, second=0, microsecond=0)
        readings = (f"{hour + timedelta(minutes=30 * x)},{1 + (x < 0)}" for x in range(-2200, 4))
        (site.folder / "meter.csv").write_text("\n".join(["start,kW", *readings]))
        (site.folder / "contract.toml").write_text(f'called = ["e"]\n{CONTRACT_FILE.read_text()}')
        for month in months:
            said = site.say(f"statement {month} --contract contract.toml --meter meter.csv")
            assert "24,000.00 EUR" in said

        def rows(part):
            files = (site.folder / f"statement-{month}" / part for month in months)
            texts = (file.read_text("utf-8-sig") for file in files)
            return [row for text in texts for row in csv.DictReader(text.splitlines())]

        intervals = rows("intervals.csv")
        assert {(x["baseline_mw"], x["metered_mw"]) for x in intervals} == {("0.002", "0.001")}
        assert sum(float(x["paid_mwh"]) for x in intervals) == pytest.approx(1e-6, rel=1e-4)
        [cost] = (row for row in rows("money.csv") if row["kind"] == "jobs")
        assert cost["item"] == "default"
        assert least_s - 1e-3 < 3600 * float(cost["quantity"]) < lost_server_s(site) + 1e-3
