"""`make test` stays within its time, whatever tests are added."""

import json

from tests.budget import Durations, within_budget


def test_the_cheapest_tests_fill_the_budget():
    assert within_budget({"a": 5, "b": 1, "c": 3, "d": 2}, [], budget_s=7) == {"b", "c", "d"}


def test_a_test_of_the_main_job_always_runs_and_leaves_less_for_the_others():
    assert within_budget({"a": 5, "b": 1, "c": 3, "d": 2}, ["a"], budget_s=7) == {"a", "b"}


def test_a_test_with_no_recorded_duration_is_left_out():
    assert within_budget({"new": None, "old": 1}, [], budget_s=1000) == {"old"}


def test_a_case_has_its_own_figure_or_that_of_its_function(tmp_path):
    path = tmp_path / "durations.json"
    path.write_text(json.dumps({"f.py": {"test_a": 0.01, "test_b[x::y]": 2}}))
    names = "test_a[1]", "test_b[x::y]", "test_b[z]"
    assert [Durations(path).of(f"f.py::{name}") for name in names] == [0.01, 2, None]
