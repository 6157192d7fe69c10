import json
import re
from pathlib import Path
from typing import get_args

from tests.api.test_metrics import scrape
from tests.control.live import LiveSite
from tests.control.timeline import holdups
from wattlease.api.timeline_metrics import timeline_metrics
from wattlease.model.timeline import Phase

DASHBOARD = Path(__file__).parents[2] / "deploy" / "grafana-events.json"


def test_the_histograms_count_each_answer_and_what_it_waited_for():
    live = LiveSite()
    live.event("quick", 10, drop_mw=99)
    holdups.slow_the_disk(live)
    live.event("slow", 10, drop_mw=99)
    slow = holdups.timeline_of(live, "slow")
    samples = {
        (sample.name.removeprefix("wattlease_event_"), *sample.labels.values()): sample.value
        for family in timeline_metrics("s", live.leader.ledger.state.event_times)
        for sample in family.samples
    }
    buckets = ("0.1", "0.25", "1.0", "+Inf")
    assert [samples["phase_seconds_bucket", "s", "refused", x] for x in buckets] == [1, 1, 2, 2]
    assert slow.logged_s < samples["phase_seconds_sum", "s", "refused"] < slow.logged_s + 0.1
    assert samples["phase_seconds_count", "s", "accepted"] == 0
    assert samples["wait_seconds_total", "s", "disk"] >= slow.waits_s["disk"]
    assert samples["longest_waits_total", "s", "disk"] >= 1


def test_the_dashboard_uses_only_metrics_that_exist_and_shows_every_phase(http):
    panels = json.loads(DASHBOARD.read_text())["panels"]
    queries = " ".join(target["expr"] for panel in panels for target in panel["targets"])
    used = set(re.findall(r"\bwattlease_\w+", queries))
    assert used and used <= {name for name, *_ in scrape(http)}
    shown = "|".join(re.findall(r'phase=~"([^"]+)"', queries)).split("|")
    assert set(shown) == set(get_args(Phase))
