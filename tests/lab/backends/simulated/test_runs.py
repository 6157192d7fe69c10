"""The production cores keep every promise in simulated runs, and a seed replays its run."""

import json
import os
import subprocess
import sys
from operator import attrgetter
from pathlib import Path

import msgspec
import pytest
from typer.testing import CliRunner

from wattlease.cli.main import app
from wattlease_lab.backends.simulated.draw import MONTH_EVENTS, draw_month, draw_plan
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.backends.simulated.sites import FIRST_FRESH_SEED
from wattlease_lab.backends.simulated.variations import VARIATIONS
from wattlease_lab.checks import judge
from wattlease_lab.driver.script import terms_of
from wattlease_lab.record import read_record
from wattlease_lab.scenario.schema import PhysicsSettings, load

SMALL = Path(__file__).parents[4] / "scenarios" / "small.toml"
QUICK_SEEDS = [pytest.param(1, marks=pytest.mark.main_job), 2, 3]
FRESH_SEEDS = range(FIRST_FRESH_SEED, FIRST_FRESH_SEED + 8)
MORE_SEEDS = [pytest.param(seed, marks=pytest.mark.full) for seed in (*range(4, 301), *FRESH_SEEDS)]


@pytest.mark.parametrize("seed", [*QUICK_SEEDS, *MORE_SEEDS])
def test_a_random_run_breaks_nothing(seed):
    assert Run(draw_plan(seed)).play().violations == []


@pytest.mark.full
@pytest.mark.parametrize("seed", "1234")
@pytest.mark.parametrize("kind", ["--minute-ramps", "--fleet", "--late-plans", "--slow-rounds"])
def test_a_random_run_of_another_kind_breaks_nothing(kind, seed):
    result = CliRunner().invoke(app, ["simulate", kind, "--seed", seed])
    assert result.exit_code == 0, result.output


@pytest.mark.full
@pytest.mark.timeout(3600)
@pytest.mark.cores(1)  # The longest test of all: at idle priority, CI would wait for it.
def test_a_month_of_events_breaks_nothing():
    run = Run(draw_month(1))
    outcome = run.play()
    assert outcome.violations == []
    assert len(outcome.figures.events) >= MONTH_EVENTS
    assert run.world.now + run.world.skipped_s >= 30 * 86_400


def test_every_seed_draws_a_valid_plan():
    plans = [draw_plan(seed) for seed in range(1000)]
    assert {plan.standard for plan in plans} == {"budget", "wild"}
    assert {kind for plan in plans for kind in plan.kinds} == {x.__name__ for x in VARIATIONS}


def test_most_fresh_seeds_have_the_default_ratings():
    drawn = [draw_plan(FIRST_FRESH_SEED + number).scenario.physics for number in range(300)]
    rated = [name for name in PhysicsSettings.__struct_fields__ if not name.startswith("true_")]
    ratings = attrgetter(*rated)
    assert 150 < sum(ratings(each) == ratings(PhysicsSettings()) for each in drawn) < 250


def test_a_stored_plan_replays_its_seed_exactly():
    drawn = msgspec.json.encode(draw_plan(2003978))
    assert msgspec.json.encode(msgspec.json.decode(drawn, type=SimPlan)) == drawn


def test_a_seed_gives_the_same_record_in_any_process():
    program = "from wattlease.cli.main import main; main()"
    command = [sys.executable, "-c", program, "simulate", "--seed", "13", "--format", "json"]
    first, second = (
        subprocess.run(command, env=os.environ | {"PYTHONHASHSEED": salt}, capture_output=True)
        for salt in "12"
    )
    assert json.loads(first.stdout)["fingerprint"] == json.loads(second.stdout)["fingerprint"]


def test_a_stored_plan_replays_its_run(tmp_path):
    first, second = (
        CliRunner().invoke(app, ["simulate", *arguments, "--format", "json"])
        for arguments in (["--out", str(tmp_path)], ["--plan", str(tmp_path / "plan.json")])
    )
    assert json.loads(first.stdout)["fingerprint"] == json.loads(second.stdout)["fingerprint"]


@pytest.mark.main_job
def test_a_drills_scenario_gives_a_record_that_the_drills_checkers_pass(tmp_path):
    result = CliRunner().invoke(app, ["simulate", "--scenario", str(SMALL), "--out", str(tmp_path)])
    assert result.exit_code == 0, result.output
    assert judge(read_record(tmp_path), terms_of(load(SMALL))).findings == []


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--month", "--scenario", str(SMALL)], "not both"),
        (["--runs", "2", "--trace"], "for one run"),
        (["--scenario", "absent.toml"], "No such file"),
        (["--plan", "absent.json"], "No such file"),
        (["--plan", str(SMALL)], "malformed"),
        (["--without", "weather"], "no variation is named"),
    ],
)
def test_bad_options_name_the_cause(arguments, cause):
    result = CliRunner().invoke(app, ["simulate", *arguments])
    assert (result.exit_code, cause in result.output) == (2, True)
