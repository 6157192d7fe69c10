"""A signal is sent only while the process that would get it has a handler."""

import re
import shutil
import time

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, refusal, scan
from tests.runner.test_habits import MAPS_THE_CODE, MATURE, job, kept, starts, tell
from tests.runner.test_owners_check import STEP
from wattlease.runner import procfs

MPIRUN = pytest.param(
    "exec mpirun --bind-to none -np 1 PROGRAM",
    id="mpirun",
    marks=pytest.mark.skipif(not shutil.which("mpirun"), reason="it needs Open MPI"),
)
WRAPPED = pytest.param(MAPS_THE_CODE, id="wrapper")
LOOKS_OFTEN = f"{MATURE}; from wattlease.runner import handlers as h; h.LOOK_S = h.LOOK_REST = 0"
WORKS = "listen(); time.sleep(3)"
ENDS = "signal.signal(10, signal.SIG_DFL); wait(); save('done')"


def launch_rehearsed(yard, spec):
    runner = yard.runner()
    runner.launch(replace(yard.start(spec), rehearsal="passed"))
    starts(runner, 1)
    return runner


def finishes_once(yard, runner):
    (yard.work() / "stop").touch()
    return exit_code(runner) == 0 and runner.log(1).count("ready") == 1


@pytest.fixture(autouse=True)
def mature(hasten):
    hasten(LOOKS_OFTEN)


@pytest.mark.parametrize("wrapper", [WRAPPED, MPIRUN])
def test_a_program_that_has_dropped_its_handler_is_left_to_finish(yard, wrapper):
    runner = launch_rehearsed(yard, job(yard, f"{WORKS}; {ENDS}", wrapper))
    assert "handler for USR1" in eventually(lambda: scan(runner).unmovable)
    runner.save(1, hold=True)
    assert "handler for USR1" in refusal(runner, 1) and finishes_once(yard, runner)


@pytest.mark.parametrize("listens", [False, True])
def test_a_next_stage_is_told_only_if_it_has_a_handler_of_its_own(yard, listens):
    last = "listen(); wait(); save()" if listens else ENDS
    body = f"if sys.argv[1:]: {WORKS}\nelse: {last}"
    runner = launch_rehearsed(yard, job(yard, body, f"PROGRAM first; {MAPS_THE_CODE}"))
    runner.save(1, hold=True)
    if listens:
        assert kept(runner) == "saved"
    else:
        assert "no longer has a handler" in refusal(runner, 1) and finishes_once(yard, runner)


def test_a_worker_behind_a_launcher_of_the_owners_own_is_looked_at_too(yard):
    body = "if worker := os.fork(): signal.signal(10, lambda *_: os.kill(worker, 10)); os.wait()"
    body += f"\nelse: sum(range(2 * 10**7)); {WORKS}; {ENDS}"
    runner = launch_rehearsed(yard, job(yard, body))
    runner.save(1, hold=True)
    assert "no longer has a handler" in refusal(runner, 1) and finishes_once(yard, runner)


def test_a_handler_that_is_dropped_while_the_check_runs_is_missed_in_time(yard):
    body = "listen(); wait(); os.unlink('stop'); signal.signal(10, signal.SIG_DFL); save('deaf')"
    body += "\nwhile not os.path.exists('stop'): time.sleep(0.01)\nsave('done')"
    check = "if rm slow; then touch stop; until [ -e deaf ]; do sleep 0.02; done; fi; echo none"
    runner = launch_rehearsed(yard, job(yard, body, check=check))
    (yard.work() / "slow").touch()
    runner.save(1, hold=True)
    assert "no handler" in refusal(runner, 1) and finishes_once(yard, runner)


@pytest.mark.parametrize("wrapper", [pytest.param("exec PROGRAM", id="bare"), MPIRUN])
def test_the_dumps_of_a_program_with_no_handler_are_copied_while_it_runs(yard, wrapper):
    runner = tell(yard, job(yard, "save(); wait(); save('done')", wrapper))
    assert kept(runner) == "saved" and scan(runner).rehearsal == "due"
    runner.save(2, hold=False)
    assert "no handler" in refusal(runner, 2) and finishes_once(yard, runner)


def test_a_helper_that_once_had_a_handler_is_not_waited_for_even_after_a_move(yard, hasten):
    hasten(f"{LOOKS_OFTEN}; h.TRIAL_WAIT = 0")
    body = "if sys.argv[1:]: listen(); time.sleep(1); sys.exit()\nwait(); os.unlink('stop')"
    body += "; Path('state').write_text(str(time.time_ns() // 1000))"
    wrapper = "trap 'touch stop' USR1; PROGRAM unpack; PROGRAM & wait; wait"
    spec = job(yard, body, wrapper, check=STEP)
    runner = tell(yard, spec)
    assert kept(runner) and starts(runner, 2)
    [moved] = yard.move([runner], spec, 2)
    assert starts(moved, 1)
    moved.save(3, hold=False)
    assert kept(moved, number=3) and scan(moved).rehearsal == "passed"


@pytest.mark.parametrize(
    "wrapper",
    [
        "[ -e state ] && PROGRAM pack & trap 'kill -USR1 $!' USR1; PROGRAM & wait; wait",
        "[ -e state ] && PROGRAM pack; trap 'touch stop' USR1; rm stop; PROGRAM deaf & wait; wait",
    ],
    ids=["beside the program", "before it"],
)
def test_nor_is_one_that_first_comes_with_a_resume(yard, wrapper):
    body = "'pack' in sys.argv and Path('/proc/self/comm').write_text('gzip')\n"
    body += "'deaf' in sys.argv or listen()\nif 'pack' in sys.argv: sum(range(10**7))"
    body += "; time.sleep(2); print('packed', os.getpid(), flush=True); sys.exit()"
    body += "\nwait(); Path('state').write_text(str(time.time_ns() // 1000))"
    runner = tell(yard, job(yard, body, wrapper, check=STEP))
    [pid] = eventually(lambda: re.findall(r"packed (\d+)", runner.log(1)))
    assert starts(runner, 2) and eventually(lambda: not procfs.look(int(pid)))
    runner.save(2, hold=True)
    assert kept(runner, number=2)


def test_a_program_behind_a_launcher_and_a_plain_script_is_told(yard):
    body = "signal.signal(15, lambda *_: told.append(1)); wait(); save()"
    spec = job(yard, body, "exec timeout 1h sh -c 'PROGRAM; echo ended'", signal="TERM")
    assert kept(tell(yard, spec)) == "saved"


def test_a_signal_of_job_control_is_not_lost_to_the_look_for_its_handler(yard):
    body = "signal.signal(signal.SIGTSTP, lambda *_: told.append(1)); wait(); save()"
    assert kept(tell(yard, job(yard, body, signal="TSTP"))) == "saved"


def test_a_job_is_still_told_when_the_busier_of_its_two_tasks_has_finished(yard):
    body = "listen()\nif sys.argv[1:]: sum(range(2 * 10**7)); time.sleep(3)\nelse: wait(); save()"
    wrapper = "trap 'kill -USR1 $!' USR1; PROGRAM & sleep 1; PROGRAM short; echo over; wait; wait"
    assert kept(tell(yard, job(yard, body, wrapper), word="over")) == "saved"


@pytest.mark.parametrize("gap_s", [0, 1])
def test_a_wrapper_in_python_does_not_pass_the_signal_to_a_deaf_last_stage(yard, gap_s):
    body = "signal.signal(10, lambda *_: os.kill(stage, 10))"
    body += f"\nif not (stage := os.fork()): sum(range(2 * 10**7)); {WORKS}; os._exit(0)"
    body += f"\nos.wait(); time.sleep({gap_s}); import subprocess"
    body += "; stage = subprocess.Popen([sys.executable, __file__, 'last']).pid; os.wait()"
    runner = launch_rehearsed(yard, job(yard, f"if sys.argv[1:]: {ENDS}; sys.exit()\n{body}"))
    runner.save(1, hold=True)
    assert "no longer has a handler" in refusal(runner, 1) and finishes_once(yard, runner)


def test_a_gap_between_stages_that_its_owner_has_allowed_for_is_not_reported(yard, hasten):
    hasten(f"{LOOKS_OFTEN}; exit_mode.STARTING_S = -60")
    runner = launch_rehearsed(yard, replace(job(yard, f"{WORKS}; {ENDS}"), pause_s=60))
    time.sleep(5)
    assert not scan(runner).unmovable
