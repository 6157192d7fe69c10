"""Processes that outlast an order to save, some with a keeper that is given less patience."""

import time

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, fails_its_check, refusal, scan, snapshot
from tests.runner.test_habits import (
    ALL,
    RETURNS_AT_ONCE,
    TWO_FILES,
    job,
    kept,
    needing,
    starts,
    tell,
    with_a_worker,
)

pytestmark = pytest.mark.full

LINES = "[ -e state ] && wc -l < state || echo none"
STARTS_UNTIL_LOADED = """
import os
exit_mode.ExitMode._is_starting = lambda _: not os.path.exists("loaded")
"""


def test_idle_workers_that_inherited_the_handler_do_not_hold_up_the_save(yard):
    body = "listen(); os.fork() or time.sleep(999); wait(); save(); os._exit(138)"
    assert kept(tell(yard, job(yard, body), hold=True)) == "saved"


def test_a_monitor_that_is_no_script_is_killed_on_a_rank_that_writes_nothing(yard):
    body = "import subprocess; subprocess.Popen(['tail', '-f', '/dev/null']); listen(); wait()"
    gang = tell(yard, with_a_worker(yard, f"{body}; rank or save(); os._exit(0)"), hold=True)
    assert snapshot(gang[1], 1) and kept(gang[0]) == "saved"


@pytest.mark.parametrize("independent", [False, True])
def test_a_rank_that_is_slow_to_its_first_save_is_not_killed_for_anothers(yard, independent):
    body = "listen(); wait(); time.sleep(7 * rank); save()"
    spec = job(yard, body, RETURNS_AT_ONCE, servers=2, independent=independent)
    assert [kept(runner) for runner in tell(yard, spec, hold=True)] == ["saved"] * 2


@pytest.mark.parametrize("handler", ["listen()", "pass"], ids=["at once", "once it has started"])
def test_a_wrapper_that_seemed_to_catch_the_signal_is_told_again(yard, hasten, handler):
    hasten(STARTS_UNTIL_LOADED * (handler == "pass"))
    setup = "trap true EXIT; echo loading; until [ -f loaded ]; do :; done"
    wrapper = f"{setup}; trap 'touch stop' USR1; PROGRAM & p=$!; wait $p; wait $p"
    runner = tell(yard, job(yard, f"{handler}; wait(); save()", wrapper), word="loading")
    assert "no saved progress" in refusal(runner, 1)
    (yard.work() / "loaded").touch()
    starts(runner, 1)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved"


def test_a_program_that_ignores_its_order_runs_on_and_is_never_told_again(yard, hasten):
    hasten("telling.DEADLINE_S = 0.5")
    body = "print('ready', flush=True)\nwhile not os.path.exists('end'):"
    body += "\n os.path.exists('dump') and os.rename('dump', 'state'); time.sleep(0.01)"
    runner = tell(yard, job(yard, f"{body}\nsave('done')", stop_file="stop"), hold=True)
    assert "cannot move" in refusal(runner, 1) and scan(runner).rehearsal == "failed"
    assert not (yard.work() / "stop").exists()
    (yard.folder / "dump").write_text("saved")
    (yard.folder / "dump").rename(yard.work() / "dump")
    eventually((yard.work() / "state").exists)
    runner.save(2, hold=False)
    assert kept(runner, number=2) == "saved"
    (yard.work() / "end").touch()
    assert exit_code(runner) == 0 and starts(runner, 1)


def test_a_rank_that_finishes_gets_no_other_killed_that_never_heard_the_order(yard, hasten):
    hasten("telling.DEADLINE_S = 0.5")
    body = "print('ready', flush=True)\nwhile not os.path.exists('end'): time.sleep(0.01)"
    body += "\nsave('done'); print('finished', flush=True)"
    gang = tell(yard, job(yard, body, servers=2, stop_file="mistyped", independent=True))
    assert "no saved progress" in refusal(gang[0], 1)
    (yard.work("a") / "end").touch()
    eventually(lambda: "finished" in gang[0].log(1))
    time.sleep(3)
    (yard.work("b") / "end").touch()
    assert [exit_code(runner) for runner in gang] == [0, 0]
    assert "killed" not in gang[1].log(1) and starts(gang[1], 1)


def test_a_rank_that_ignores_its_gangs_order_is_killed_and_the_gang_stays(yard, hasten):
    hasten("telling.DEADLINE_S = 5")
    body = "listen(); wait(); time.sleep(999) if rank else save()"
    gang = tell(yard, with_a_worker(yard, body), hold=True)
    assert all("cannot move" in refusal(runner, 1) and starts(runner, 2) for runner in gang)
    assert [scan(runner).rehearsal for runner in gang] == ["failed"] * 2


LAUNCHER = """
Path('log').write_text('begun\\n'); listen()
if sys.argv[1:]: print('launched', flush=True); time.sleep(999)
import subprocess; subprocess.Popen([sys.executable, sys.argv[0], 'program'])
wait(); print('told', file=open('log', 'a'), flush=True); os._exit(0)
"""


def test_a_line_in_a_launchers_log_is_no_save_by_a_program_that_had_to_be_killed(yard, hasten):
    hasten("telling.DEADLINE_S = 1")
    runner = tell(yard, job(yard, LAUNCHER, files=ALL), hold=True, word="launched")
    assert "cannot move" in refusal(runner, 1)


def test_a_save_that_its_launcher_cuts_short_gives_no_checkpoint(yard):
    body = "listen(); child = os.fork()\nif not child: wait(); save(); time.sleep(999)\n"
    body += "while not told: time.sleep(0.01)\nos.kill(child, signal.SIGUSR1)\n"
    body += "while not os.path.exists('state'): time.sleep(0.01)\nos.kill(child, 15); os.wait()"
    assert fails_its_check(tell(yard, job(yard, body, files=TWO_FILES), hold=True))


def test_a_line_is_a_save_if_the_check_says_so(yard):
    body = "Path('state').write_text('1\\n'); listen(); os.fork() or time.sleep(999); wait()"
    body += "; print(2, file=open('state', 'a'), flush=True); os._exit(138)"
    assert kept(tell(yard, job(yard, body, check=LINES), hold=True)) == "1\n2\n"


def test_a_program_has_its_declared_time_to_reach_a_safe_point(yard, hasten):
    hasten("telling.DEADLINE_S = 0.1")
    spec = job(yard, "listen(); wait(); time.sleep(1.5); save()", RETURNS_AT_ONCE)
    assert kept(tell(yard, replace(spec, pause_s=600), hold=True)) == "saved"


LOGS_THE_ORDER = "echo begun > log; trap 'echo told >> log; touch stop' USR1; PROGRAM & wait"
BEGINS_A_LOG = "trap 'echo told > log; touch stop' USR1; PROGRAM & wait"


@pytest.mark.parametrize("wrapper", [LOGS_THE_ORDER, BEGINS_A_LOG], ids=["a line", "a new log"])
def test_a_wrappers_log_does_not_get_its_program_killed(yard, hasten, wrapper):
    hasten("telling.LINGER_S = 0")
    body = "wait(); time.sleep(2); save()"
    spec = job(yard, body, wrapper, ("log", "state"), check=needing("state"))
    assert kept(tell(yard, spec, hold=True)) == "saved"


def test_a_monitor_is_killed_once_a_program_that_saves_by_adding_a_line_has_ended(yard):
    body = "wait(); print('saved', file=open('log', 'a'), flush=True)"
    check = "grep -qs saved log && echo 1 || echo none"
    spec = job(yard, body, f"sleep 999 & {LOGS_THE_ORDER}", ("log",), check=check)
    assert kept(tell(yard, spec, hold=True), "log") == "begun\ntold\nsaved\n"


SIDECAR_PRINTS = """
if sys.argv[1:]:
    while not os.path.exists("up"):
        time.sleep(0.02)
    print("watching", flush=True)
    while not os.path.exists("begun"):
        time.sleep(0.02)
    print("it has begun to save", flush=True)
    Path("noted").touch()
    while os.path.exists(f"/proc/{sys.argv[1]}"):
        time.sleep(0.02)
    time.sleep(float(sys.argv[2]))
    1 / 0
save("up"); wait(); save("begun")
while not os.path.exists("noted"):
    time.sleep(0.02)
save()
"""


@pytest.mark.parametrize("after_s", [0, 1])
def test_a_save_counts_though_a_sidecar_prints_during_it_and_then_crashes(yard, after_s):
    spec = job(yard, SIDECAR_PRINTS, f"PROGRAM & PROGRAM $! {after_s} & wait", stop_file="stop")
    assert kept(tell(yard, spec, hold=True, word="watching")) == "saved"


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


def test_a_crash_after_part_of_a_save_through_a_map_gives_no_checkpoint(yard):
    wrapper = "PROGRAM monitor & MONITOR=$! PROGRAM; exit 0"
    [runner] = yard.launch_gang(job(yard, SAVES_THROUGH_A_MAP, wrapper, stop_file="stop"))
    eventually(lambda: "watching" in runner.log(1) and "ready" in runner.log(1))
    runner.save(1, hold=True)
    assert fails_its_check(runner)
