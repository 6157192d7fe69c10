"""Rules for unmodified programs that take minutes, with a keeper that is given less patience."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, refusal, scan
from tests.runner.test_habits import RETURNS_AT_ONCE, job, kept, starts, tell

pytestmark = pytest.mark.full

HASTY_KEEPER = """
from wattlease.runner import exit_mode, keeper, outcomes, telling
{}
keeper.main()
"""


@pytest.fixture
def hasten(monkeypatch):
    start = subprocess.Popen

    def hasten(settings):
        def start_hasty(words, **options):
            if "wattlease.runner.keeper" in words:
                words = [sys.executable, "-I", "-c", HASTY_KEEPER.format(settings), words[-1]]
            return start(words, **options)

        monkeypatch.setattr(subprocess, "Popen", start_hasty)

    return hasten


def test_a_program_that_only_saves_by_itself_is_left_to_get_there(yard, hasten):
    hasten("exit_mode.HANDLER_PATIENCE_S, exit_mode.LONGER = 0.01, 10**6; outcomes.YOUNG_S = 999")
    body = "listen(); print('ready', flush=True)\nwhile not told:"
    body += "\n if os.path.exists('dump'): save(); os.unlink('dump'); print('dumped', flush=True)"
    runner = tell(yard, job(yard, f"{body}\n time.sleep(0.01)"))
    assert "no file that matches" in refusal(runner, 1) and starts(runner, 2)
    runner.save(2, hold=False)
    assert "no file that matches" in refusal(runner, 2) and starts(runner, 3)
    runner.save(3, hold=False)
    assert "left to run" in refusal(runner, 3)
    (yard.work() / "dump").touch()
    eventually(lambda: "dumped" in runner.log(1))
    runner.save(4, hold=True)
    assert kept(runner, number=4) == "saved" and runner.log(1).count("ready") == 3


def test_idle_workers_that_inherited_the_handler_do_not_void_the_save(yard, hasten):
    hasten("telling.WRITER_PATIENCE_S = 1")
    body = "listen(); os.fork() or time.sleep(999); wait(); save(); os._exit(138)"
    assert kept(tell(yard, job(yard, body), hold=True)) == "saved"


def test_a_wrapper_that_seemed_to_catch_the_signal_is_told_again_once_it_has_a_program(
    yard, hasten
):
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01")
    setup = "trap true EXIT; echo loading; until [ -f loaded ]; do :; done"
    wrapper = f"{setup}; trap 'touch stop' USR1; PROGRAM & p=$!; wait $p; wait $p"
    runner = tell(yard, job(yard, "wait(); save()", wrapper), word="loading")
    assert "no handler for it yet" in refusal(runner, 1)
    (yard.work() / "loaded").touch()
    starts(runner, 1)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved"


def test_a_missed_signal_is_sent_again_though_the_program_has_begun_a_log(yard, hasten):
    hasten("telling.TELL_AGAIN_S = 0")
    setup = "trap 'kill -USR1 $p; t=1' USR1; echo loading; until [ $t ]; do sleep 0.02; done"
    wrapper, body = f"{setup}; PROGRAM & p=$!; wait $p", "save('log'); listen(); wait(); save()"
    runner = tell(yard, job(yard, body, wrapper, ("*",)), word="loading")
    starts(runner, 1)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved"


LAUNCHER = """
Path('log').write_text('begun\\n'); listen()
if sys.argv[1:]: print('launched', flush=True); time.sleep(999)
import subprocess; subprocess.Popen([sys.executable, sys.argv[0], 'program'])
wait(); print('told', file=open('log', 'a'), flush=True); os._exit(0)
"""


def test_a_line_in_a_launchers_log_is_no_save_by_a_program_that_had_to_be_killed(yard, hasten):
    hasten("telling.WRITER_PATIENCE_S = 1")
    runner = tell(yard, job(yard, LAUNCHER, files=("*",)), hold=True, word="launched")
    eventually(lambda: scan(runner).exit_code or scan(runner).held)
    assert (scan(runner).exit_code, runner.snapshot(1)) == (137, None)


def test_a_line_is_a_save_if_only_the_programs_own_forks_are_left(yard, hasten):
    hasten("telling.WRITER_PATIENCE_S = 1")
    body = "Path('state').write_text('1\\n'); listen(); os.fork() or time.sleep(999); wait()"
    body += "; print(2, file=open('state', 'a'), flush=True); os._exit(138)"
    assert kept(tell(yard, job(yard, body), hold=True)) == "1\n2\n"


def test_a_program_has_its_declared_time_to_reach_a_safe_point(yard, hasten):
    hasten("telling.WRITER_PATIENCE_S = 0.1")
    spec = job(yard, "listen(); wait(); time.sleep(1.5); save()", RETURNS_AT_ONCE)
    assert kept(tell(yard, replace(spec, pause_s=600), hold=True)) == "saved"


LOGS_THE_ORDER = "echo begun > log; trap 'echo told >> log; touch stop' USR1; PROGRAM & wait"


def test_a_line_in_a_wrappers_log_does_not_get_its_program_killed_as_a_monitor(yard, hasten):
    hasten("telling.HELPER_PATIENCE_S, telling.PROMPT_S = 0, 999")
    spec = job(yard, "wait(); time.sleep(2); save()", LOGS_THE_ORDER, ("log", "state"))
    assert kept(tell(yard, spec, hold=True)) == "saved"


def test_a_monitor_is_killed_once_a_program_that_saves_by_adding_a_line_has_ended(yard, hasten):
    hasten("telling.HELPER_PATIENCE_S, telling.PROMPT_S = 0, 999")
    body = "wait(); print('saved', file=open('log', 'a'), flush=True)"
    spec = job(yard, body, f"sleep 999 & {LOGS_THE_ORDER}", ("log",))
    assert kept(tell(yard, spec, hold=True), "log") == "begun\ntold\nsaved\n"
