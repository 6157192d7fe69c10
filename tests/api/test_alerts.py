"""The shipped rules, as Prometheus evaluates them."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.full

ALERTS = Path(__file__).parents[2] / "deploy" / "alerts.yml"
STEPS = 200
"""Of a minute each."""


@pytest.fixture
def expect(tmp_path):
    promtool = shutil.which("promtool") or pytest.fail("this test needs promtool on PATH")

    def expect(series, alert, firing, label="site", rules=None):
        """`firing` gives, for each time, the label's values for which the alert fires."""
        query = f'group by ({label}) (ALERTS{{alertname="{alert}", alertstate="firing"}})'
        checks = [
            {
                "expr": query,
                "eval_time": at,
                "exp_samples": [{"labels": f'{{{label}="{x}"}}', "value": 1} for x in values],
            }
            for at, values in firing.items()
        ]
        inputs = [{"series": name, "values": values} for name, values in series.items()]
        (tmp_path / "alerts.yml").write_text(rules or ALERTS.read_text())
        test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
        (tmp_path / "test.yml").write_text(
            json.dumps({"rule_files": ["alerts.yml"], "tests": [test]})
        )
        done = subprocess.run(
            [promtool, "test", "rules", tmp_path / "test.yml"], capture_output=True
        )
        assert done.returncode == 0, (done.stdout + done.stderr).decode()

    return expect


def site(name, quorum=f"1x{STEPS}", up=f"1x{STEPS}"):
    series = {}
    for number in range(3):
        target = f'job="wattlease",instance="{name}{number}"'
        series[f'wattlease_quorum{{{target},site="{name}"}}'] = quorum
        series[f"up{{{target}}}"] = up
    return series


@pytest.mark.parametrize("others", [{}, site("south")], ids=["alone", "beside another"])
def test_a_dead_site_is_named_for_as_long_as_it_is_dead(expect, others):
    north = site("north", "1x5 stale _x150 1x40", "1x5 0x150 1x40")
    firing = {"4m": [], "8m": ["north"], "150m": ["north"], "170m": []}
    expect(north | others, "WattleaseNoLeader", firing)


def test_a_site_without_a_quorum_is_named(expect):
    expect(site("north", "0x9") | site("south"), "WattleaseNoLeader", {"3m": ["north"]})


def test_a_site_that_is_no_longer_scraped_is_forgotten(expect):
    retired = site("north", "1x5 stale", "1x5 stale")
    expect(retired | site("south"), "WattleaseNoLeader", {"10m": []})


def test_a_controller_that_was_never_seen_alive_is_named(expect):
    series = site("south") | {'up{job="wattlease",instance="north0"}': "0x9"}
    expect(series, "WattleaseScrapeFailing", {"5m": ["north0"]}, label="instance")


def test_a_site_may_have_a_contract_of_its_own(expect):
    own = """
      - record: wattlease:contract_watts
        expr: vector(2e6)
        labels: { within_seconds: "10", site: small }
"""
    offers = {"small": "3000000x4 1000000x9", "large": "3000000x14", "ample": "7000000x14"}
    series = {
        f'wattlease_offer_watts{{site="{x}",within_seconds="10"}}': y for x, y in offers.items()
    }
    firing = {"4m": ["large"], "10m": ["large", "small"]}
    expect(series, "WattleaseOfferBelowContract", firing, rules=ALERTS.read_text() + own)


def test_a_store_that_fills_is_named_before_it_is_full(expect):
    series = {
        'wattlease_store_free_bytes{site="north",name="s1"}': "100-1x99",
        'wattlease_store_size_bytes{site="north",name="s1"}': "100x99",
    }
    expect(series, "WattleaseStoreFilling", {"80m": [], "92m": ["s1"]}, label="name")


def test_servers_that_are_cut_off_raise_an_alert_before_they_are_back(expect):
    series = {'wattlease_servers{site="north",state="silent"}': "0x4 8x5 0x5"}
    expect(series, "WattleaseServersSilent", {"4m": [], "6m": ["north"], "13m": []})


def test_a_server_that_stays_stuck_raises_an_alert(expect):
    series = {'wattlease_servers{site="north",state="stuck"}': "0 1 0x2 1x5 0x5"}
    expect(series, "WattleaseServersStuck", {"2m": [], "8m": ["north"], "13m": []})


def test_a_silent_adapter_raises_an_alert_that_names_its_standing_limit(expect):
    series = {'wattlease_limit_adapter_silent{site="north",standing_limit="feed"}': "0x4 1x2 0x5"}
    firing = {"3m": [], "6m": ["feed"], "10m": []}
    expect(series, "WattleaseLimitAdapterSilent", firing, label="standing_limit")
