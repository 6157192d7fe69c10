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
    stop,
)
from tests.shards import trees
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.runner.folders import hand_over
from wattlease.runner.settings import JobSettings, job_account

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


def test_a_resume_that_fails_does_not_cost_the_checkpoint_just_taken(yard):
    rule = ExitCheckpoint(("state",), ("sh", "-c", "echo unfit; exit 3"), stop_file="stop")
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


LOOKS_LIKE_A_STOP = pytest.mark.xfail(strict=False, raises=AssertionError, reason="it is run again")
"""Not strict: on busy cores it may take over the second within which an exit counts as a stop."""


@pytest.mark.parametrize(
    ("pause", "ending", "code"),
    [
        pytest.param("sleep 2;", "exit 0", 0, id="done after a last phase"),
        pytest.param("sleep 2;", "echo torn > state; exit 1", 1, id="crash after a last phase"),
        pytest.param("", "exit 0", 0, id="done", marks=[pytest.mark.full, LOOKS_LIKE_A_STOP]),
        pytest.param("", "echo torn > state; exit 1", 1, id="crash"),
    ],
)
def test_an_end_just_after_the_order_is_not_taken_for_a_checkpoint(yard, pause, ending, code):
    script = f"echo old > state; {pause} echo begun; until [ -f stop ]; do sleep 0.02; done"
    script += f"; {pause} {ending}"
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


SLOW_WRITER = """
trap 'for i in 1 2 3 4 5; do echo $i >> state; sleep 0.1; done; exit $1' USR1
echo begun; while :; do sleep 0.02; done
"""


def wrapped(yard, code=0, also="") -> JobSpec:
    """The usual wrapper, whose `wait` returns as soon as the signal comes."""
    (yard.folder / "writer.sh").write_text(SLOW_WRITER)
    script = f"trap 'kill -USR1 $child' USR1; {also} sh {yard.folder}/writer.sh {code} & child=$!"
    command = ("bash", "-c", f"{script}; wait $child")
    return JobSpec(
        "w", command, checkpoint="exit", on_exit=ExitCheckpoint(("state",), command, "USR1")
    )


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
    assert exit_code(runner) == 3 and runner.snapshot(1) is None


def test_a_failure_does_not_wait_for_what_the_program_left_behind(yard):
    [runner] = yard.launch_gang(wrapped(yard, code=3, also="(trap : TERM; sleep 1000; :) &"))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert exit_code(runner) == 3


def test_another_exit_code_means_saved_only_if_the_owner_says_so(yard):
    [runner] = yard.launch_gang(counter(yard, {"signal": "USR1"}, code=85))
    runner.save(1, hold=False)
    assert exit_code(runner) == 85 and "--saved-code 85" in scan(runner).cause
    stop(runner)
    runner.launch(
        yard.start(counter(yard, {"signal": "USR1", "saved_codes": (85,)}, code=85), token=2)
    )
    runner.save(1, hold=False)
    assert snapshot(runner, 1) and advances(runner)


def waiting_program(yard, files):
    script = "echo begun; until [ -f stop ]; do sleep 0.02; done; date +%N > state"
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
    runner, spec = waiting_program(yard, ["latest"])
    (yard.work() / "run").mkdir()
    (yard.work() / "run/res-120").write_text("120")
    (yard.work() / "latest").symlink_to(yard.work() / "run/res-120")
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
    [runner] = yard.launch_gang(scripted(f"{script}; date > out/state", ("out/*",)))
    eventually(lambda: runner.log(1))
    runner.save(1, hold=True)
    assert Path(snapshot(runner, 1).folder, "out").readlink() == yard.results
