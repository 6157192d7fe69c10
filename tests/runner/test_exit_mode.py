"""Unmodified programs that write their files and exit when told."""

import re
from pathlib import Path

import pytest

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    pause,
    refusal,
    scan,
    shell,
    snapshot,
    stands_still,
    steps,
)
from wattlease.model.jobs import ExitCheckpoint, JobSpec

ENDED = "wattlease: checkpoint-1 failed: a rank has ended, so there is no whole gang to resume\n"

either_way = pytest.mark.parametrize("how", [{"signal": "USR1"}, {"stop_file": "stop"}], ids=str)


def counter(yard, how, to=10**6, code=0, **options) -> JobSpec:
    command = ("sh", str(yard.folder / "counter.sh"), str(to), str(code))
    rule = ExitCheckpoint(("saved",), command, **how)
    return JobSpec("w", command, checkpoint="exit", on_exit=rule, **options)


def scripted(script: str, files=("state",), **options) -> JobSpec:
    rule = ExitCheckpoint(files, ("echo", "resumed"), stop_file="stop")
    return shell(script, checkpoint="exit", on_exit=rule, **options)


@either_way
def test_a_routine_checkpoint_resumes_in_place(yard, how):
    [runner] = yard.launch_gang(counter(yard, how))
    for number in (1, 2):  # The first comes before the program has set its handler.
        runner.save(number, hold=False)
        count = int(Path(snapshot(runner, number).folder, "saved/count").read_text())
        assert advances(runner) and f"resumed at {count}\n" in runner.log(1)
    assert scan(runner).exit_code is None


@either_way
def test_a_moved_program_does_each_step_once(yard, how):
    spec = counter(yard, how, to=40)
    [runner] = yard.launch_gang(spec)
    assert advances(runner)
    [moved] = yard.move([runner], spec, 1)
    assert exit_code(moved) == 0
    done = re.findall(r"step (\d+)", runner.log(1) + moved.log(1))
    assert list(map(int, done)) == list(range(1, 41))


def test_an_abandoned_hold_resumes_but_not_while_paused(yard):
    [runner] = yard.launch_gang(counter(yard, {"signal": "SIGUSR1"}, code=138, pause="freeze"))
    runner.save(1, hold=True)
    eventually(lambda: scan(runner).held == 1)
    pause(runner)
    runner.release()
    assert stands_still(runner) and scan(runner).exit_code is None
    runner.resume()
    assert advances(runner)


def test_one_ranks_order_checkpoints_the_whole_gang(yard):
    gang = yard.launch_gang(counter(yard, {"stop_file": "stop"}, servers=2))
    assert advances(gang[0])
    gang[1].save(1, hold=True)
    assert int(Path(snapshot(gang[0], 1).folder, "saved/count").read_text()) == steps(gang[0])
    assert stands_still(gang[0])
    gang[1].release()
    assert advances(gang[0]) and advances(gang[1])


def test_a_gang_with_a_finished_rank_is_not_resumed(yard):
    script = "[ $RANK = 0 ] && echo done && exit; until [ -f go ]; do date > state; sleep .02; done"
    gang = yard.launch_gang(scripted(script, servers=2))
    eventually(lambda: gang[0].log(1))
    assert stands_still(gang[0])
    gang[1].save(1, hold=False)
    assert refusal(gang[1], 1) == "" and stands_still(gang[1])
    (yard.work("b") / "go").touch()
    assert [exit_code(runner) for runner in gang] == [0, 0]
    assert gang[0].log(1) == "done\n" + ENDED


@pytest.mark.parametrize(
    ("ending", "code"), [("exit 0", 0), ("echo torn > state; exit 1", 1)], ids=["done", "crash"]
)
def test_an_end_just_after_the_order_is_not_taken_for_a_checkpoint(yard, ending, code):
    script = f"echo old > state; echo begun; until [ -f stop ]; do sleep 0.02; done; {ending}"
    [runner] = yard.launch_gang(scripted(script))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert exit_code(runner) == code
    assert runner.snapshot(1) is None and "resumed" not in runner.log(1)


@pytest.mark.parametrize(
    ("spec", "cause"),
    [
        (scripted("true", files=("../*",)), "outside the job's working folder"),
        (scripted("true", files=("/etc/*",)), "outside the job's working folder"),
        (scripted("true", pause="step"), "no steps"),
        (shell("true", checkpoint="exit"), "needs on_exit"),
        (
            shell("true", checkpoint="exit", on_exit=ExitCheckpoint(("a",), ("b",), "KILL")),
            "not a signal that a program can catch",
        ),
    ],
)
def test_a_rule_that_cannot_be_followed_fails_the_job_at_once(yard, spec, cause):
    [runner] = yard.launch_gang(spec)
    assert exit_code(runner) == 127 and cause in runner.log(1)
