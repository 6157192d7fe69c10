"""What an operator sees of a silent adapter, unregistered load, risks and a doubted meter."""

import re

import pytest
from msgspec.structs import replace
from rich.console import Console

from tests.api.conftest import cluster, http  # noqa: F401
from tests.api.fakes import STATUS, canned
from tests.api.test_metrics import ALERTS, scrape
from wattlease.cli.status import render
from wattlease.model import api, views

TROUBLED = replace(
    STATUS,
    at_risk=True,
    risks=[views.Risk('[b]"peak"', "hall0", "too many servers are silent")],
    unregistered_servers=7,
    scheduler_silent=True,
    site_meter_fault="it reads a third of the servers' sum",
)


def text_of(status: views.Status) -> str:
    console = Console(width=200)
    with console.capture() as captured:
        console.print(render(status))
    return captured.get()


@pytest.mark.parametrize(
    "words",
    [
        'Event [b]"peak" in hall0 is at risk: too many servers are silent',
        "scheduler's adapter is not reporting",
        "7 of the servers draw power for no known job",
        "not believed: it reads a third",
    ],
)
def test_status_says_so(words):
    assert words in text_of(TROUBLED) and words not in text_of(STATUS)


@pytest.mark.parametrize("metric", ["scheduler_silent", "unregistered_servers", "site_meter_fault"])
def test_an_alert_fires(cluster, http, metric):  # noqa: F811
    name = f"wattlease_{metric}"
    assert re.search(rf"expr: max by \(site\) \({name}\) (== 1|> 0)\n", ALERTS.read_text("utf-8"))
    assert scrape(http)[name,] == 0
    cluster.answer(lambda asked: TROUBLED if asked == api.GetStatus() else canned(asked))
    samples = scrape(http)
    assert samples[name,] == (7 if metric == "unregistered_servers" else 1)
    assert samples["wattlease_event_at_risk", '[b]"peak"'] == 1
