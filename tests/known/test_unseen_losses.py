"""Checkpoints that are taken for whole, and are not."""

import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan, snapshot
from tests.runner.test_habits import (
    HIDES_THE_CODE,
    MAPS_THE_CODE,
    job,
    kept,
    sees_hidden_codes,
    starts,
    tell,
)
from tests.runner.test_long_waits import hasten  # noqa: F401
from wattlease.job import hard_links
from wattlease.model.ports import SaveError

KEEPER = "wattlease.runner.keeper"
KEEPER_BEFORE_6_15 = """
from wattlease.runner import keeper, procfs
procfs.wait_status = lambda handle: None
keeper.main()
"""


@pytest.mark.full
@known("the kernel tells only the wrapper how its program ended")
def test_a_crash_that_a_wrapper_hides_is_seen_before_linux_6_15(yard, monkeypatch):  # noqa: F811
    start = subprocess.Popen

    def start_on_an_old_kernel(words, **options):
        if KEEPER in words:
            words = [sys.executable, "-I", "-c", KEEPER_BEFORE_6_15, words[-1]]
        return start(words, **options)

    spec = job(yard, "listen(); wait(); save(); os.abort()", HIDES_THE_CODE)
    monkeypatch.setattr(subprocess, "Popen", start_on_an_old_kernel)
    with setting_up():
        runner = tell(yard, spec, hold=True)
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1) is None


@pytest.mark.full
@known("the launcher exits 0, and a death by SIGTERM is what its helpers have too")
def test_a_save_that_its_launcher_cuts_short_gives_no_checkpoint(yard):  # noqa: F811
    body = "listen(); child = os.fork()\nif not child: wait(); save('a'); time.sleep(999)\n"
    body += "while not told: time.sleep(0.01)\nos.kill(child, signal.SIGUSR1)\n"
    body += "while not os.path.exists('a'): time.sleep(0.01)\nos.kill(child, 15); os.wait()"
    with setting_up():
        runner = tell(yard, job(yard, body, files=("a", "b")), hold=True)
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1) is None


@pytest.mark.full
@known("behind a wrapper, a code of the program's own may be the one that means saved")
def test_a_save_that_fails_with_a_code_that_its_wrapper_hides_gives_no_checkpoint(yard):  # noqa: F811
    spec = job(yard, "listen(); wait(); save('a'); sys.exit(2)", MAPS_THE_CODE, ("a", "b"))
    with setting_up():
        runner = tell(yard, spec, hold=True)
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1) is None


@pytest.mark.full
@known("a new file of one line may be a whole state")
def test_a_log_that_a_wrapper_begins_when_told_does_not_get_its_program_killed(yard, hasten):  # noqa: F811
    hasten("telling.HELPER_PATIENCE_S, telling.PROMPT_S = 0, 999")
    wrapper = "trap 'echo told > log; touch stop' USR1; PROGRAM & wait"
    with setting_up():
        runner = tell(yard, job(yard, "wait(); time.sleep(999)", wrapper, ("log", "state")), True)
        eventually((yard.work() / "log").exists)
    with suppress(AssertionError):
        eventually(lambda: scan(runner).held)
    assert runner.snapshot(1) is None


@pytest.mark.full
@known("a log that is begun afresh looks like a state that is written again")
def test_a_fresh_log_is_no_checkpoint_once_a_resume_has_renamed_the_saved_file(yard, hasten):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01; outcomes.YOUNG_S = 999")
    body = "Path('log').write_text(f'process {os.getpid()}'); listen()"
    body += "; os.rename('state', 'input') if os.path.exists('state') else save()"
    body += "; wait(); os._exit(0)"
    with setting_up():
        runner = tell(yard, job(yard, body, files=("log", "state")))
        assert kept(runner) == "saved"
        starts(runner, 2)
        runner.save(2, hold=True)
    with suppress(SaveError):
        with setting_up():
            folder = snapshot(runner, 2).folder
        assert Path(folder, "state").exists()


SAVES_THROUGH_A_MAP = """
if sys.argv[1:]:
    print("watching", flush=True)
    while not os.path.exists("begun"):
        time.sleep(0.02)
    sys.exit()
wait()
with open("state", "w+") as file:
    file.truncate(9999)
    with mmap.mmap(file.fileno(), 0) as state:
        state[:4] = b"half"
Path("begun").touch()
while os.path.exists(f"/proc/{os.environ['MONITOR']}"):
    time.sleep(0.02)
time.sleep(4)
1 / 0
"""


@pytest.mark.full
@sees_hidden_codes
@known("the kernel counts no write to a map, so the monitor seems to have saved")
def test_a_crash_after_part_of_a_save_through_a_map_gives_no_checkpoint(yard):  # noqa: F811
    wrapper = "PROGRAM monitor & MONITOR=$! PROGRAM; exit 0"
    with setting_up():
        [runner] = yard.launch_gang(job(yard, SAVES_THROUGH_A_MAP, wrapper, stop_file="stop"))
        eventually(lambda: "watching" in runner.log(1) and "ready" in runner.log(1))
        runner.save(1, hold=True)
        eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert runner.snapshot(1) is None


@pytest.mark.full
@known("after the save that fails, the resume is run again with its file gone")
def test_a_resume_that_has_unpacked_its_file_is_not_run_again_without_it(yard, hasten):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01; outcomes.YOUNG_S = 999")
    body = "if os.path.exists('state'): save('input'); os.unlink('state')"
    body += "\nelse: print('from nothing', flush=True); save()\nlisten(); wait(); os._exit(0)"
    with setting_up():
        runner = tell(yard, job(yard, body))
        assert kept(runner) == "saved" and starts(runner, 2)
        runner.save(2, hold=False)
        eventually(lambda: scan(runner).exit_code or runner.log(1).count("ready") == 3)
    assert runner.log(1).count("from nothing") == 1


@known("to fail the save would stop the checkpoints of a program that never changes the file")
def test_a_hard_linked_file_with_no_room_for_a_copy_does_not_change(tmp_path, monkeypatch):
    (home := tmp_path / "checkpoint").mkdir()
    (state := tmp_path / "state").write_text("at the save")
    (home / "state").hardlink_to(state)
    usage = shutil.disk_usage(home)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    hard_links.detach(home)
    state.write_text("torn")
    assert (home / "state").read_text() == "at the save"
