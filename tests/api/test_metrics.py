import re
from pathlib import Path

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tests.api.fakes import NO_LEADER, STANDING, STATUS, canned
from wattlease.model import api

ALERTS = Path(__file__).parents[2] / "deploy" / "alerts.yml"


def scrape(http):
    families = text_string_to_metric_families(http.get("/metrics").text)
    return {
        (
            sample.name,
            *(value for key, value in sample.labels.items() if key != "site"),
        ): sample.value
        for family in families
        for sample in family.samples
    }


def test_the_site_is_reported_in_base_units(http):
    samples = scrape(http)
    assert samples["wattlease_target_watts",] == 32e6
    assert samples["wattlease_offer_watts", "10"] == 22e6
    assert samples["wattlease_jobs", "queued"] == 0
    assert samples["wattlease_store_up", "s0"] == 0
    assert samples["wattlease_store_free_bytes", "s1"] == 80e9
    assert samples["wattlease_term", "c0"] == 3
    assert samples["wattlease_transport_drops_total", "garbled"] == 2


def test_without_a_quorum_no_stale_figure_is_given(cluster, http):
    cluster.answer(lambda _: NO_LEADER)
    samples = scrape(http)
    assert samples["wattlease_quorum",] == 0
    assert {name for name, *_ in samples} == {
        "wattlease_quorum",
        "wattlease_leader",
        "wattlease_ready",
    }


def test_the_alerts_use_only_metrics_that_exist(http, cluster):
    status = replace(STATUS, standing_limits=[STANDING])
    cluster.answer(lambda asked: status if asked == api.GetStatus() else canned(asked))
    used = set(re.findall(r"\bwattlease_\w+", ALERTS.read_text()))
    assert used
    assert used <= {name for name, *_ in scrape(http)}
