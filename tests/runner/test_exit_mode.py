"""Unmodified programs that write their files and exit when told."""

import os
import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    fails_its_check,
    pause,
    refusal,
    scan,
    shell,
    snapshot,
    stands_still,
    steps,
)
from tests.shards import trees
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.runner.folders import hand_over
from wattlease.runner.settings import JobSettings, job_account

ENDED = "wattlease: checkpoint-1 failed: a rank has ended, and its check does not print done\n"

either_way = pytest.mark.parametrize("how", [{"signal": "USR1"}, {"stop_file": "stop"}], ids=str)


def checking(script: str) -> tuple[str, ...]:
    """A check that prints `none` with no `state`, and otherwise runs this."""
    unsaved = "[ -e done ] && echo done && exit; [ ! -e state ] && echo none && exit"
    return "sh", "-c", f"{unsaved}; {script}"


def counter(yard, how, to=10**6, code=0, **options) -> JobSpec:
    command = ("sh", str(yard.folder / "counter.sh"), str(to), str(code))
    rule = ExitCheckpoint(("saved",), command, check=yard.check("step", "saved/count"), **how)
    return JobSpec("w", command, checkpoint="exit", on_exit=rule, **options)


def scripted(script: str, files=("state",), check="echo 1", **options) -> JobSpec:
    rule = ExitCheckpoint(
        files, ("sh", "-c", "echo resumed; touch done"), stop_file="stop", check=checking(check)
    )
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


def test_a_resume_that_fails_does_not_cost_the_checkpoint_just_taken(yard):
    rule = ExitCheckpoint(("state",), ("sh", "-c", "echo unfit; exit 3"), stop_file="stop")
    rule = replace(rule, check=checking("echo 1"))
    script = "echo begun; until [ -f stop ]; do sleep 0.02; done; echo work > state"
    [runner] = yard.launch_gang(shell(script, checkpoint="exit", on_exit=rule))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=False)
    eventually(lambda: "unfit" in runner.log(1))
    # The agent gives up the upload of a rank that has ended.
    assert stands_still(runner) and scan(runner).exit_code is None
    assert Path(snapshot(runner, 1).folder, "state").read_text() == "work\n"
    runner.release()
    assert exit_code(runner) == 3


def test_one_ranks_order_checkpoints_the_whole_gang(yard):
    gang = yard.launch_gang(counter(yard, {"stop_file": "stop", "independent": True}, servers=2))
    assert advances(gang[0])
    gang[1].save(1, hold=True)
    assert int(Path(snapshot(gang[0], 1).folder, "saved/count").read_text()) == steps(gang[0])
    assert stands_still(gang[0])
    gang[1].release()
    assert advances(gang[0]) and advances(gang[1])


def test_a_gang_with_a_finished_rank_is_not_resumed(yard):
    script = "[ $RANK = 0 ] && echo done && exit; until [ -f go ]; do date > state; sleep .02; done"
    gang = yard.launch_gang(scripted(f"{script}; touch done", servers=2))
    eventually(lambda: gang[0].log(1))
    assert stands_still(gang[0])
    gang[1].save(1, hold=False)
    assert refusal(gang[1], 1) == "" and stands_still(gang[1])
    (yard.work("b") / "go").touch()
    assert [exit_code(runner) for runner in gang] == [0, 0]
    assert gang[0].log(1) == "done\n" + ENDED


@pytest.mark.parametrize(
    ("pause", "ending", "code"),
    [
        pytest.param("sleep 2;", "touch done", 0, id="done after a last phase"),
        pytest.param("sleep 2;", "echo torn > state; exit 1", 125, id="crash after a last phase"),
        pytest.param("", "touch done", 0, id="done"),
        pytest.param("", "echo torn > state; exit 1", 125, id="crash"),
    ],
)
def test_an_end_just_after_the_order_is_not_taken_for_a_checkpoint(yard, pause, ending, code):
    script = f"echo old > state; {pause} echo begun; until [ -f stop ]; do sleep 0.02; done"
    script += f"; {pause} {ending}"
    [runner] = yard.launch_gang(scripted(script, check="grep -c old state"))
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


SLOW_WRITER = """
trap 'for i in 1 2 3 4 5; do echo $i >> state; sleep 0.1; [ $i = $1 ] && exit $1; done; exit' USR1
echo begun; while :; do sleep 0.02; done
"""


def wrapped(yard, code=0, also="") -> JobSpec:
    """The usual wrapper, whose `wait` returns as soon as the signal comes."""
    (yard.folder / "writer.sh").write_text(SLOW_WRITER)
    script = f"trap 'kill -USR1 $child' USR1; {also} sh {yard.folder}/writer.sh {code} & child=$!"
    command = ("bash", "-c", f"{script}; wait $child")
    rule = ExitCheckpoint(("state",), command, "USR1", check=checking("grep 5 state"))
    return JobSpec("w", command, checkpoint="exit", on_exit=rule)


@pytest.mark.parametrize("also", ["", "sleep 1000 &"], ids=["alone", "with a monitor"])
def test_the_files_are_taken_only_once_the_wrappers_program_has_ended(yard, also):
    [runner] = yard.launch_gang(wrapped(yard, also=also))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert Path(snapshot(runner, 1).folder, "state").read_text().split() == list("12345")
    assert ("sleep did not end" in runner.log(1)) == bool(also)


def test_a_program_that_fails_after_its_wrapper_has_left_gives_no_checkpoint(yard):
    [runner] = yard.launch_gang(wrapped(yard, code=3))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert fails_its_check(runner)


def test_what_a_failed_program_left_behind_is_killed_at_the_deadline(yard, hasten):
    hasten("telling.DEADLINE_S = 3")
    [runner] = yard.launch_gang(wrapped(yard, code=3, also="(trap : TERM; sleep 1000; :) &"))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert exit_code(runner) == 125


@pytest.mark.parametrize("code", [1, 85, 137])
def test_the_exit_code_of_a_program_that_was_told_decides_nothing(yard, code):
    [runner] = yard.launch_gang(counter(yard, {"signal": "USR1"}, code=code))
    runner.save(1, hold=False)
    assert snapshot(runner, 1) and advances(runner)


def waiting_program(yard, files, first=":"):
    script = f"{first}; echo begun; until [ -f stop ]; do sleep 0.02; done; date +%N > state"
    spec = scripted(script, ("state", *files))
    [runner] = yard.launch_gang(spec)
    eventually(lambda: runner.log(1))
    return runner, spec


def test_a_folder_comes_back_from_a_move_as_it_was(yard):
    runner, spec = waiting_program(yard, ["tree/*"])
    trees.plant(tree := yard.work() / "tree")
    hand_over(tree, job_account(JobSettings()))
    before = trees.described(tree)
    [moved] = yard.move([runner], spec, 1)
    assert exit_code(moved) == 0
    assert trees.described(yard.work("moved0") / "tree") == before


def test_what_a_kept_link_leads_to_is_kept_too(yard):
    first = "mkdir run; printf 120 > run/res-120; ln -s $PWD/run/res-120 latest"
    runner, spec = waiting_program(yard, ["latest"], first)
    [moved] = yard.move([runner], spec, 1)
    assert exit_code(moved) == 0
    assert (yard.work("moved0") / "latest").read_text() == "120"


def test_a_link_that_cannot_be_kept_is_refused_by_name_before_the_program_is_told(yard):
    runner, _ = waiting_program(yard, ["odd"])
    (yard.work() / "odd").symlink_to("../outbox")
    runner.save(1, hold=True)
    assert "'odd' is a link to '../outbox'" in refusal(runner, 1)
    assert not (yard.work() / "state").exists() and scan(runner).exit_code is None


def test_files_that_are_written_through_a_link_to_shared_storage_count_as_written(yard):
    script = f"ln -s {yard.results} out; echo begun; until [ -f stop ]; do sleep 0.02; done"
    spec = scripted(f"{script}; echo 7 > out/state", ("out/*",))
    check = yard.check("step", "out/state")
    [runner] = yard.launch_gang(replace(spec, on_exit=replace(spec.on_exit, check=check)))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert Path(snapshot(runner, 1).folder, "out").readlink() == yard.results


RECORDS_ITS_FOLDER = """
echo "in $PWD $HOME $(pwd -P)"; until [ -f stop ]; do sleep 0.02; done; date +%N > state
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a job mounts of its own")
def test_a_working_folder_has_the_same_path_after_a_move(yard):
    spec = scripted(RECORDS_ITS_FOLDER)
    spec = replace(spec, on_exit=replace(spec.on_exit, resume=spec.command))
    [runner] = yard.launch_gang(spec)
    first = eventually(lambda: runner.log(1))
    [moved] = yard.move([runner], spec, 1)
    assert eventually(lambda: moved.log(1)) == first == f"in{' /run/wattlease-work' * 3}\n"
    assert (yard.work("moved0") / "state").exists() and not os.listdir("/run/wattlease-work")
