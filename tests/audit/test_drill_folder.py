"""The outside checker passes a sound record, and catches a break planted in it."""

import json
import shutil

import pytest

from tests.audit import drill_folder, plant, unusual


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    out = tmp_path_factory.mktemp("sound")
    own, findings = unusual.simulate(unusual.scenario_of("limit-offer"), out)
    assert (own, drill_folder.broken(findings)) == ([], [])
    return out / "limit-offer"


def rules(folder, sound):
    return {rule for rule, _ in drill_folder.check(folder, sound.with_suffix(".toml"))}


@pytest.mark.parametrize(
    ("rule", "kind", "changes"),
    [
        ("reads", "status_read", {"event_ids": []}),
        ("copies", "checkpoint_ack", {"stores": ["store-0", "store-0"]}),
        ("copies", "copies_audit", {"lost": 1}),
        ("progress", "checkpoint_ack", {"progress_s": 0}),
        ("instances", "checkpoint_ack", {"instance": 0}),
        ("instances", "checkpoint_ack", {"type": "instance_start", "pausable": True}),
        ("baseline", "event_answer", {"baseline_mw": 0.28}),
        ("target", "event_answer", {"target_mw": 0.2}),
        ("offer", "event_answer", {"result": "refused", "feasible_mw": 0, "reason": "none"}),
        ("record", "copies_audit", {"type": "other"}),
    ],
)
def test_a_changed_line_is_caught(sound, tmp_path, rule, kind, changes):
    lines = plant.read_lines(sound / "history.jsonl")
    last = plant.of_type(lines, kind)[-1]
    if rule == "progress":  # It may be its job's first, with nothing to fall behind.
        lines.insert(lines.index(last), dict(last))
    last.update(changes)
    shutil.copy(sound / "meter.csv", tmp_path)
    (tmp_path / "history.jsonl").write_text("\n".join(map(json.dumps, lines)))
    assert rule in rules(tmp_path, sound)


@pytest.mark.parametrize(
    ("rule", "t_s", "column", "more"),
    [("deadline", 30, 1, None), ("ramp", 5, 1, 26_000), ("unpausable", 30, 5, 1)],
)
def test_one_changed_sample_is_caught(sound, tmp_path, rule, t_s, column, more):
    header, *rows = (row.split(",") for row in (sound / "meter.csv").read_text().splitlines())
    row = next(row for row in rows if float(row[0]) >= t_s)
    if more is None:  # Just past the 3% that a target allows.
        answer = plant.of_type(plant.read_lines(sound / "history.jsonl"), "event_answer")[-1]
        more = 1.035e6 * answer["target_mw"] - float(row[column])
    row[column] = str(float(row[column]) + more)
    shutil.copy(sound / "history.jsonl", tmp_path)
    (tmp_path / "meter.csv").write_text("\n".join(map(",".join, (header, *rows))))
    assert rule in rules(tmp_path, sound)


def test_a_small_drop_with_a_short_deadline_does_not_pause_the_site(tmp_path):
    unusual.simulate(unusual.scenario_of("tiny", seed=2, scale=4) | {"duration_s": 15}, tmp_path)
    meter = plant.Meter.read(tmp_path / "tiny" / "meter.csv")
    work_rate, work_full, site_w = (
        meter.columns[name][meter.t_s >= 12] for name in ("work_rate", "work_full", "site_w")
    )
    assert 0 < meter.columns["paused_servers"][meter.t_s > 0].max() < 384 / 3
    assert (work_rate / work_full).min() > 0.92 and site_w.min() > 0.8 * site_w[0]


@pytest.mark.full
def test_slow_resumes_under_low_caps_keep_to_the_ramp(tmp_path):
    _, findings = unusual.simulate(unusual.scenario_of("slow", seed=3, scale=11), tmp_path)
    assert drill_folder.broken(findings) == []


@pytest.mark.full
@pytest.mark.parametrize("name", unusual.CASES)
def test_an_unusual_scenario_passes(name, tmp_path):
    _, findings = unusual.simulate(unusual.scenario_of(name), tmp_path)
    assert drill_folder.broken(findings) == []
