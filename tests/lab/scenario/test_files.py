"""Scenario files, and how one extends another."""

import hashlib
import json
from pathlib import Path

import pytest

from wattlease_lab.scenario.files import read_tables
from wattlease_lab.scenario.schema import ScenarioError, load, parse

SCENARIOS = Path(__file__).parents[3] / "scenarios"
WRITTEN_OUT = {
    "calm": "d8f53aea24caa4cc",
    "campus": "a6f568fbbaf0556c",
    "deep": "edaf2d6d2ef6ad15",
    "failsafe": "62487cf48e64258e",
    "fast": "31776b3ed28f1584",
    "firm": "6a006979316a3d2e",
    "halvard": "580d699d785a7faa",
    "headless": "83b2ee12ec367984",
    "move": "83fc0b905da19cbf",
    "small": "fb6b11f73856da1a",
    "storm": "ddd7fa8057efd130",
}
"""Digests of each scenario's tables, from files that spelled all of them out.

The published figures rest on these, so a change to halvard.toml must not reach them unnoticed.
"""
BASE = """
name = "base"
seed = 1
duration_s = 60
site = { halls = 2, stores = 4 }
server_types = [
  { name = "big", count = 8, idle_w = 100, min_cap_w = 300, peak_w = 1000 },
  { name = "small", count = 8, idle_w = 20, min_cap_w = 30, peak_w = 100 },
]
workloads = [{ name = "flat", server_type = "big", busy_w = 900, slowdown = 0.5 }]
jobs = [{ workload = "flat", count = 2 }, { workload = "flat", count = 3 }]
events = [{ id = "e", at_s = 5, drop_mw = 0.001, deadline_s = 1, hold_s = 1 }]
faults = [{ kind = "kill", target = "leader", at_s = 1 }]
"""


def extending(folder, text, base='"base.toml"'):
    (folder / "base.toml").write_text(BASE)
    (folder / "own.toml").write_text(f"extends = {base}\n{text}")
    return load(folder / "own.toml")


@pytest.mark.parametrize("name", WRITTEN_OUT)
def test_a_shipped_scenario_is_what_it_was_when_written_out(name):
    tables = {key: it for key, it in read_tables(SCENARIOS / f"{name}.toml").items() if it != []}
    digest = hashlib.sha256(json.dumps(tables, sort_keys=True).encode()).hexdigest()
    assert digest.startswith(WRITTEN_OUT[name])


def test_what_a_file_leaves_out_is_inherited(tmp_path):
    assert extending(tmp_path, "") == parse(BASE)


def test_tables_merge_key_by_key(tmp_path):
    scenario = extending(tmp_path, "seed = 2\nsite = { halls = 1 }")
    assert (scenario.seed, scenario.site.halls, scenario.site.stores) == (2, 1, 4)


def test_named_entries_merge_in_place_and_new_ones_come_last(tmp_path):
    new = '{ name = "new", count = 2, idle_w = 20, min_cap_w = 30, peak_w = 40 }'
    scenario = extending(tmp_path, f'server_types = [{new}, {{ name = "big", count = 20 }}]')
    kinds = [(kind.name, kind.count, kind.peak_w) for kind in scenario.server_types]
    assert kinds == [("big", 20, 1000), ("small", 8, 100), ("new", 2, 40)]


def test_other_arrays_are_replaced_whole(tmp_path):
    scenario = extending(tmp_path, 'faults = []\njobs = [{ workload = "flat", count = 1 }]')
    assert (scenario.faults, [job.count for job in scenario.jobs]) == ((), [1])
    assert len(scenario.events) == 1


def test_each_path_is_relative_to_the_file_that_has_it(tmp_path):
    (tmp_path / "deeper").mkdir()
    (tmp_path / "deeper" / "middle.toml").write_text('extends = "../base.toml"\nseed = 7')
    assert extending(tmp_path, "", '"deeper/middle.toml"').seed == 7


@pytest.mark.parametrize(
    ("base", "text", "cause"),
    [
        ('"none.toml"', "", r"own.toml: extends .*none.toml: No such file"),
        ('"own.toml"', "", r"own.toml: extends .*own.toml: .* in a cycle"),
        ('"."', "", "Is a directory"),
        ('["base.toml"]', "", "the path of one file"),
        ('"base.toml"', "colour = 1", "unknown field `colour`"),
        ('"base.toml"', "site = 1", "Expected `object`.*site"),
        ('"base.toml"', "server_types = [{ count = 1 }]", "missing required field `name`"),
        ('"base.toml"', 'workloads = [{ name = "flat" }, { name = "flat" }]', "used 2 times"),
    ],
)
def test_a_bad_extension_names_the_cause(tmp_path, base, text, cause):
    with pytest.raises(ScenarioError, match=cause):
        extending(tmp_path, text, base)


def test_a_cycle_is_named_file_by_file(tmp_path):
    (tmp_path / "other.toml").write_text('extends = "own.toml"')
    with pytest.raises(ScenarioError, match=r"own.toml: .*other.toml: .*own.toml: .*cycle"):
        extending(tmp_path, "", '"other.toml"')


def test_text_cannot_extend():
    with pytest.raises(ScenarioError, match="only a file"):
        parse('extends = "base.toml"')


def test_a_file_saved_on_windows_reads_the_same(tmp_path):
    (tmp_path / "windows.toml").write_text(BASE, encoding="utf-8-sig", newline="\r\n")
    assert load(tmp_path / "windows.toml") == parse(BASE)
