"""State folders that are empty, old or full, and keepers that are killed."""

import json
import os
import shutil
import signal
import subprocess

import pytest

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    kill_deputies,
    pause,
    refusal,
    scan,
    shell,
    snapshot,
    stop,
)
from tests.runner.test_exit_mode import counter
from wattlease.model.ports import SaveError
from wattlease.runner import procfs
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings

either_way = pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])


def replace_folder(yard, image=None) -> None:
    (yard.folder / "a").rename(yard.folder / "lost")
    if image:
        subprocess.run(["cp", "-a", image, yard.folder / "a"], check=True)


def image_of(yard):
    # A running job's drafts come and go, so the copy may miss one.
    subprocess.run(["cp", "-a", yard.folder / "a", yard.folder / "image"], capture_output=True)
    return yard.folder / "image"


def disguised(yard, cgroups):
    """A job that leaves its session, its environment and its folder."""
    pid = yard.results / "pid"
    script = f"cd /; exec setsid env -i /bin/sh -c 'echo $$ > {pid}; exec /bin/sleep 1000' >&- 2>&-"
    [runner] = yard.launch_gang(shell(f"({script}) & wait"), cgroups)
    job = int(eventually(lambda: pid.exists() and pid.read_text()))
    keeper = json.loads((yard.folder / "a/active/1").read_text())["keeper"][0]
    kill_deputies(yard)
    for doomed in (keeper, procfs.look(job).parent):
        os.kill(doomed, signal.SIGKILL)
        eventually(lambda doomed=doomed: procfs.look(doomed) is None)
    return runner, job


@either_way
@pytest.mark.parametrize("restarts", [True, False], ids=["restarted", "running"])
def test_on_an_empty_folder_the_rank_is_found_and_can_still_be_saved(yard, cgroups, restarts):
    [runner] = yard.launch_gang(yard.stepper(pause="freeze"), cgroups)
    assert advances(runner) and scan(runner)
    replace_folder(yard)
    runner = yard.runner("a", cgroups) if restarts else runner
    assert (scan(runner).token, scan(runner).job, scan(runner).exit_code) == (1, 1, None)
    runner.save(1, hold=True)
    assert snapshot(runner, 1).progress_s > 0


def test_an_old_folder_that_names_an_earlier_rank_hides_no_later_one(yard):
    [runner] = yard.launch_gang(shell("sleep 1000"))
    image = image_of(yard)
    stop(runner)
    runner.launch(yard.start(shell(f"echo $$ > {yard.results}/pid; exec sleep 1000"), token=2))
    pid = eventually(lambda: "".join(path.read_text() for path in yard.results.iterdir()))
    replace_folder(yard, image)
    runner = yard.runner()
    assert (scan(runner).token, scan(runner).exit_code) == (2, None)
    eventually(lambda: runner.stop("fenced") or runner.scan() is None)
    assert procfs.look(int(pid)) is None


@either_way
def test_a_frozen_job_is_not_taken_for_running_on_an_old_folder(yard, cgroups):
    [runner] = yard.launch_gang(yard.stepper(pause="freeze"), cgroups)
    assert advances(runner)
    image = image_of(yard)
    pause(runner)
    replace_folder(yard, image)
    runner = yard.runner("a", cgroups)
    assert scan(runner).paused
    runner.resume()
    assert advances(runner)


@pytest.mark.parametrize("deleted", [True, False], ids=["deleted", "moved aside"])
def test_a_program_whose_working_folder_is_gone_is_not_taken_for_finished(yard, deleted):
    [runner] = yard.launch_gang(counter(yard, {"signal": "USR1"}))
    assert advances(runner)
    replace_folder(yard)
    if deleted:
        shutil.rmtree(yard.folder / "lost")
    runner = yard.runner()
    runner.save(1, hold=True)
    assert exit_code(runner) == 255 and "working folder" in scan(runner).cause


def test_a_held_program_is_not_resumed_in_a_folder_that_is_gone(yard):
    [runner] = yard.launch_gang(counter(yard, {"signal": "USR1"}))
    runner.save(1, hold=True)
    snapshot(runner, 1)
    keeper = json.loads((yard.folder / "a/active/1").read_text())["keeper"][0]
    shutil.rmtree(yard.folder / "a")
    eventually(lambda: procfs.look(keeper) is None)


@either_way
def test_a_killed_keepers_orphan_is_found_in_any_disguise(yard, cgroups):
    runner, job = disguised(yard, cgroups)
    assert scan(runner).exit_code is None
    stop(runner)
    assert procfs.look(job) is None


def test_a_rank_with_neither_record_nor_keeper_is_killed_before_the_server_counts_as_empty(yard):
    _, job = disguised(yard, cgroups=False)
    replace_folder(yard)
    runner = yard.runner(cgroups=False)
    eventually(lambda: runner.scan() is None)
    assert procfs.look(job) is None


def test_another_agents_rank_on_the_same_machine_is_not_adopted(yard):
    [runner] = yard.launch_gang(yard.stepper())
    assert advances(runner) and yard.runner("b").scan() is None


@pytest.fixture
def fill(yard):
    """Gives the server a small disk, and a way to use the last of it."""
    disk = yard.folder / "a"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "small", disk], check=True)
    command = ["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4096"]
    yield lambda: subprocess.run(command, capture_output=True)
    stop(yard.runners.pop())
    subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.full
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a small disk")
class TestFullDisk:
    @pytest.mark.parametrize("code", [0, 42])
    def test_the_exit_code_is_kept(self, yard, fill, code):
        script = f"echo begun; until [ -f {yard.results}/go ]; do sleep .02; done; exit {code}"
        [runner] = yard.launch_gang(shell(script))
        eventually(lambda: runner.log(1))
        fill()
        (yard.results / "go").touch()
        assert exit_code(runner) == code
        assert ("disk is full" in scan(runner).cause) == bool(code)

    def test_a_repeated_order_and_an_acknowledgement_leave_the_hold(self, yard, fill):
        [runner] = yard.launch_gang(yard.stepper())
        runner.save(2, hold=True)
        saved = snapshot(runner, 2)
        fill()
        runner.save(2, hold=True)
        runner.acknowledge(1)
        assert scan(runner).held == 2 and snapshot(runner, 2) == saved
        runner.release()
        eventually(lambda: scan(runner).progress_s > saved.progress_s)

    def test_an_order_that_cannot_be_written_is_answered(self, yard, fill):
        [runner] = yard.launch_gang(yard.stepper(pause="freeze"))
        assert advances(runner)
        pause(runner)
        fill()
        with pytest.raises(SaveError, match="No space"):
            runner.save(1, hold=False)

    def test_a_program_is_not_stopped_for_files_that_have_no_room(self, yard, fill):
        [runner] = yard.launch_gang(counter(yard, {"stop_file": "stop"}))
        assert advances(runner)
        fill()
        os.truncate(yard.folder / "a/filler", (yard.folder / "a/filler").stat().st_size - 32768)
        runner.save(1, hold=True)
        assert "bytes free" in refusal(runner, 1)
        assert advances(runner) and "resumed" not in runner.log(1)


def test_a_launch_is_remembered_though_the_rank_and_the_folder_are_both_gone(yard):
    def runner():
        return ProcessRunner(yard.folder / "a", "a", launched=yard.folder / "run")

    first, start = runner(), yard.start(shell("true"))
    first.launch(start)
    assert exit_code(first) == 0
    stop(first)
    replace_folder(yard)
    assert runner().has_launched(start)
    assert not runner().has_launched(yard.start(shell("true"), token=2))


@pytest.mark.parametrize("code", [0, 3])
@pytest.mark.parametrize("ends", ["before", "after"])
def test_an_exit_code_outlives_the_folder(yard, code, ends):
    def runner():
        yard.runners.append(ProcessRunner(yard.folder / "a", "a", launched=yard.folder / "run"))
        return yard.runners[-1]

    script = f"echo begun; until [ -f {yard.results}/go ]; do sleep .02; done; exit {code}"
    first = runner()
    first.launch(yard.start(shell(script)))
    eventually(lambda: first.log(1))
    keeper = json.loads((yard.folder / "a/active/1").read_text())["keeper"][0]
    if ends == "after":
        replace_folder(yard)
    (yard.results / "go").touch()
    eventually(lambda: procfs.look(keeper) is None)
    if ends == "before":
        replace_folder(yard)
    second = runner()
    assert second.scan() and scan(second).exit_code == code
    stop(second)
    assert runner().scan() is None


@either_way
def test_a_rank_is_found_and_served_from_a_folder_at_another_path(yard, cgroups):
    def runner(folder, cluster=yard.folder.name):
        settings = JobSettings(cgroups=cgroups)
        yard.runners.append(ProcessRunner(yard.folder / folder, "a", settings, cluster=cluster))
        return yard.runners[-1]

    first = runner("old")
    first.launch(yard.start(yard.stepper()))
    assert advances(first) and runner("theirs", f"{yard.folder.name} too").scan() is None
    second = runner("new")
    assert scan(second).token == 1
    second.save(1, hold=True)
    assert snapshot(second, 1).progress_s > 0
