"""A dump of a program's own never passes for a save that was ordered."""

import re
from pathlib import Path
from random import Random

import pytest

from tests.runner.harness import eventually, scan, snapshot
from tests.runner.test_habits import MATURE, job, starts
from tests.runner.test_owners_check import STEP
from wattlease.model.jobs import REHEARSAL_S
from wattlease.runner.own_dumps import QUICK_GAP_S, Rhythm

DUMPS_EVERY_400_STEPS = """
listen()
def dump():
    Path("draft").write_text(str(step)); os.rename("draft", "state")
step = int(Path("state").read_text()) if os.path.exists("state") else 0
print("ready from", step, flush=True)
last = None
while step != last:
    step += 1
    time.sleep(0.01)
    step % 400 or dump()
    step % 10 or print("at", step, flush=True)
    if told and not last:
        last = step + 80
        print("told at", step, flush=True)
"""


def order_at(runner, number, step):
    """Gives the steps from before the order that it cost."""
    eventually(lambda: f"\nat {step}\n" in runner.log(1).rpartition("ready")[2], 60)
    runner.save(number, hold=False)
    eventually(lambda: runner.snapshot(number), 60)
    starts(runner, number + 1)
    told, resumed = (re.findall(rf"{x} (\d+)", runner.log(1))[-1] for x in ("told at", "from"))
    return max(0, int(told) - int(resumed))


@pytest.mark.full
class TestOrdersThatComeJustBeforeADump:
    @pytest.fixture(autouse=True)
    def mature(self, hasten):
        hasten(MATURE)

    def test_its_first_dump_proves_nothing_and_the_next_order_avoids_its_second(self, yard):
        [runner] = yard.launch_gang(job(yard, DUMPS_EVERY_400_STEPS, check=STEP))
        assert order_at(runner, 1, 330) == 0 and scan(runner).rehearsal == "due"
        assert order_at(runner, 2, 730) < 400 and scan(runner).rehearsal == "failed"
        runner.save(3, hold=False)
        assert snapshot(runner, 3) and runner.log(1).count("told at") == 2

    @pytest.mark.parametrize("servers", [1, 2])
    def test_a_program_that_was_seen_to_dump_is_found_out_by_one_order(self, yard, servers):
        gang = yard.launch_gang(job(yard, DUMPS_EVERY_400_STEPS, check=STEP, servers=servers))
        assert order_at(gang[0], 1, 730) < 400 and scan(gang[0]).rehearsal == "failed"

    def test_its_twin_that_also_saves_when_told_passes_and_loses_nothing(self, yard):
        [runner] = yard.launch_gang(job(yard, DUMPS_EVERY_400_STEPS + "dump()", check=STEP))
        assert order_at(runner, 1, 330) == order_at(runner, 2, 730) == 0
        assert scan(runner).rehearsal == "passed"


@pytest.mark.full
def test_an_order_that_finds_no_good_moment_gets_a_copy_of_the_last_dump(yard, hasten):
    hasten(f"{MATURE}; exit_mode.MOMENT_PATIENCE_S = 0.2")
    [runner] = yard.launch_gang(job(yard, DUMPS_EVERY_400_STEPS, check=STEP))
    eventually(lambda: "at 500" in runner.log(1), 60)
    runner.save(1, hold=False)
    assert Path(snapshot(runner, 1).folder, "state").read_text() == "400"
    assert "told at" not in runner.log(1) and scan(runner).rehearsal == "due"


def run_until_told(earlier_run_s, load_s, gap_s, ordered_s):
    """When a program with regular dumps is told, and when its next dump would come."""
    rhythm, age_s, next_s = Rhythm(earlier_run_s), 0.0, load_s + gap_s
    while age_s < ordered_s or not rhythm.is_clear(age_s):
        age_s += 0.05
        if age_s >= next_s:
            rhythm, next_s = rhythm.with_dump(age_s), next_s + gap_s
    return age_s, next_s


def test_no_rhythm_passes_two_orders_unless_it_is_about_as_quick_as_the_programs_stop():
    random, lucky = Random(0), 0
    for _ in range(300):
        gap_s = random.choice([10, 15, 20, 30, 60, 61, random.uniform(QUICK_GAP_S + 0.1, 90)])
        load_s, stop_s = random.choice([0, 1, random.uniform(0, 50)]), gap_s * random.random() / 3
        told_s, next_s = run_until_told(0.0, load_s, gap_s, REHEARSAL_S)
        if next_s <= told_s + stop_s:
            lucky += 1
            told_s, next_s = run_until_told(told_s + stop_s, load_s, gap_s, REHEARSAL_S)
        assert next_s > told_s + stop_s, (load_s, gap_s, stop_s)
        assert told_s - (next_s - gap_s) <= 1.2 * REHEARSAL_S
    assert lucky > 10


@pytest.mark.parametrize("ordered_s", [1900, 3599, 5000])
def test_a_late_rehearsal_still_risks_only_a_minute_of_a_program_that_dumps(ordered_s):
    told_s, next_s = run_until_told(0.0, 5, 1800, ordered_s)
    assert told_s - (next_s - 1800) <= 1.2 * REHEARSAL_S
