"""What ordinary wrappers, helpers and programs do when they are told to save."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    fails_its_check,
    job_python,
    refusal,
    scan,
    shell,
    snapshot,
)
from wattlease.model.jobs import SAVERS_VARIABLE, ExitCheckpoint, JobSpec

PROGRAM = """
import mmap, os, signal, socket, sys, time
from pathlib import Path
told = []
def listen():
    signal.signal(signal.SIGUSR1, lambda *_: told.append(1))
def wait():
    print("ready", flush=True)
    while not (told or os.path.exists("stop")):
        time.sleep(0.01)
def save(name="state"):
    Path(name).write_text("saved")
rank = int(os.environ["RANK"])
"""
RETURNS_AT_ONCE = "trap 'kill -USR1 $p' USR1; PROGRAM & p=$!; wait $p"
HIDES_THE_CODE = "trap 'kill -USR1 $p; wait $p' USR1; PROGRAM & p=$!; wait $p"
MAPS_THE_CODE = "trap 'kill -USR1 $p' USR1; PROGRAM & p=$!; wait $p; wait $p; exit 0"
ALL = ("*",)
MATURE = "exit_mode.STARTING_S = 0"
"""For `hasten`: no program is taken to have only just begun."""
TWO_FILES = ("state", "b")
"""For a program whose save is cut short after its first file."""


def needing(*names):
    """A check: 1 if the program has saved all of these, and `none` if it has begun none of them."""
    found = " || ".join(f"[ -e {name} ]" for name in names)
    whole = " && ".join(f"grep -qs saved {name}" for name in names)
    return f"{found} || {{ echo none; exit; }}; {whole} && echo 1"


def job(yard, body, wrapper="exec PROGRAM", files=("state",), servers=1, check=None, **rule):
    """Unless `check` says otherwise, a whole save has each of `files`, or else `state`."""
    (yard.folder / "program.py").write_text(PROGRAM + body)
    command = ("bash", "-c", wrapper.replace("PROGRAM", f"{job_python()} {yard.folder}/program.py"))
    check = check or needing(*["state"] if files == ALL else files)
    check = ("sh", "-c", f"[ -e done ] && echo done && exit; {check}")
    rule = rule if "stop_file" in rule else {"signal": "USR1"} | rule
    rule = ExitCheckpoint(files, rule.pop("resume", command), check=check, **rule)
    return JobSpec("w", command, servers, checkpoint="exit", on_exit=rule)


def with_a_worker(yard, body, *more, **options):
    """A gang of two, of which only rank 0 has state."""
    return replace(job(yard, body, *more, servers=2, **options), env={SAVERS_VARIABLE: "1"})


def tell(yard, spec, hold=False, word="ready"):
    gang = yard.launch_gang(spec)
    eventually(lambda: all(word in runner.log(1) for runner in gang))
    for runner in gang:
        runner.save(1, hold)
    return gang if spec.servers > 1 else gang[0]


def kept(runner, name="state", number=1):
    return Path(snapshot(runner, number).folder, name).read_text()


def starts(runner, count):
    return eventually(lambda: runner.log(1).count("ready") == count)


def test_a_job_can_open_its_own_output(yard):
    [runner] = yard.launch_gang(shell("set -e; echo a > /dev/stderr; echo b > /dev/stdout"))
    assert (exit_code(runner), runner.log(1)) == (0, "a\nb\n")


@pytest.mark.full
def test_a_program_that_ignores_further_signals_is_not_killed_between_its_files(yard):
    body = "listen(); wait(); signal.signal(10, signal.SIG_IGN); save('a'); time.sleep(8); save()"
    assert kept(tell(yard, job(yard, body, RETURNS_AT_ONCE, ("a", "state")))) == "saved"


@pytest.mark.full
def test_the_end_of_a_pipe_is_not_killed_while_it_has_more_to_write(yard):
    slow = "(cat > /dev/null; echo saved > a; sleep 8; echo -n saved > state)"
    wrapper = f"trap 'kill -USR1 $p' USR1; PROGRAM 3> >{slow} & p=$!; wait $p"
    assert kept(tell(yard, job(yard, "listen(); wait()", wrapper, ("a", "state")))) == "saved"


@pytest.mark.full
@pytest.mark.parametrize(
    "monitor",
    [
        "while :; do date; sleep 0.3; done > log",
        "while :; do date >> log; sleep 0.3; done",
        "while :; do date; sleep 0.3; done | cat > log",
    ],
    ids=["holds its log", "opens it again", "through a pipe"],
)
def test_a_monitor_that_logs_into_the_kept_files_is_killed(yard, monitor):
    wrapper = f"{monitor} & until [ -s log ]; do sleep 0.02; done; exec PROGRAM"
    assert kept(tell(yard, job(yard, "listen(); wait(); save()", wrapper, ("*",)))) == "saved"


@pytest.mark.full
def test_a_monitor_is_killed_on_a_rank_that_writes_nothing(yard):
    body = "listen(); wait(); rank or save(); os._exit(0)"
    gang = tell(yard, with_a_worker(yard, body, "sleep 999 & exec PROGRAM"), hold=True)
    assert kept(gang[0]) == "saved" and snapshot(gang[1], 1)


def test_a_save_through_a_memory_map_counts(yard):
    body = "save(); state = mmap.mmap(os.open('state', os.O_RDWR), 5); state[:] = b'dirty'"
    body += "; listen(); wait(); time.sleep(1.5); state[:] = b'clean'"
    spec = job(yard, body, check="grep -qs clean state && echo 1 || echo none")
    assert kept(tell(yard, spec, hold=True)) == "clean"


def test_a_wrapper_may_signal_its_whole_group(yard):
    wrapper = "PROGRAM & p=$!; trap 'trap \"\" USR1 TERM; kill -USR1 0' USR1; wait $p; wait $p"
    assert kept(tell(yard, job(yard, "listen(); wait(); save()", wrapper + "; kill 0"))) == "saved"


@pytest.mark.parametrize("code", [143, 1])
def test_a_helper_that_the_wrapper_stops_does_not_void_the_save(yard, code):
    helper = f"(trap 'sleep 0.2; exit {code}' TERM; touch up; while :; do sleep 0.02; done) & h=$!"
    wrapper = f"{helper}; until [ -f up ]; do sleep 0.02; done; {MAPS_THE_CODE[:-8]}; kill $h"
    assert kept(tell(yard, job(yard, "listen(); wait(); save()", wrapper))) == "saved"


@pytest.mark.parametrize("wrapper", [HIDES_THE_CODE, MAPS_THE_CODE], ids=["hidden", "mapped"])
class TestBehindAWrapper:
    @pytest.mark.parametrize("code", [85, 1])
    def test_a_code_of_the_programs_own_needs_no_flag(self, yard, wrapper, code):
        body = f"listen(); wait(); save(); sys.exit({code})"
        assert kept(tell(yard, job(yard, body, wrapper))) == "saved"

    @pytest.mark.parametrize("crash", ["os.abort()", "1 / 0", "sys.exit(2)"])
    def test_a_crash_in_mid_save_gives_no_checkpoint(self, yard, wrapper, crash):
        spec = job(yard, f"listen(); wait(); save(); {crash}", wrapper, TWO_FILES)
        assert fails_its_check(tell(yard, spec))


def test_a_crash_is_seen_behind_a_wrapper_of_a_program_that_watches_for_a_file(yard):
    spec = job(yard, "wait(); save(); os.abort()", "PROGRAM; echo", TWO_FILES, stop_file="stop")
    assert fails_its_check(tell(yard, spec))


@pytest.mark.parametrize("crash", ["1 / 0", "sys.exit(1)", "sys.exit(0)"])
def test_no_exit_code_makes_half_a_save_a_checkpoint(yard, crash):
    spec = job(yard, f"listen(); wait(); save(); {crash}", files=TWO_FILES)
    assert fails_its_check(tell(yard, spec, hold=True))


@pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])
def test_a_program_can_be_frozen_in_mid_save_behind_a_wrapper(yard, cgroups):
    body = "listen(); wait()\nfor n in range(60): print('step', n, flush=True); time.sleep(.02)"
    body += "\nsave()"
    [runner] = yard.launch_gang(replace(job(yard, body, HIDES_THE_CODE), pause="freeze"), cgroups)
    starts(runner, 1)
    runner.save(1, hold=True)
    assert advances(runner)
    runner.pause()
    eventually(lambda: not scan(runner).pausing)
    runner.resume()
    assert kept(runner) == "saved"


def test_a_resume_that_cannot_be_started_does_not_cost_the_checkpoint(yard):
    runner = tell(yard, job(yard, "listen(); wait(); save()", resume=("/no/such/program",)))
    eventually(lambda: scan(runner).awaits_verdict)
    runner.release()  # As a new leader does.
    runner.save(2, hold=False)
    assert kept(runner, number=2) == "saved"
    runner.acknowledge(2)
    assert exit_code(runner) == 127 and "/no/such/program" in scan(runner).cause


def test_a_resumed_program_is_not_told_until_it_has_its_handler_again(yard):
    body = "print('loading', flush=True); time.sleep(1); listen(); wait(); save()"
    runner = tell(yard, job(yard, body, RETURNS_AT_ONCE))
    eventually(lambda: runner.log(1).count("loading") == 2)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved" and runner.log(1).count("ready") == 2


def test_a_program_that_is_killed_before_it_has_a_handler_is_started_again(yard):
    body = "print('loading', flush=True); time.sleep(2); listen(); wait(); save()"
    runner = tell(yard, job(yard, body, RETURNS_AT_ONCE), word="loading")
    assert "no saved progress" in refusal(runner, 1)
    eventually(lambda: runner.log(1).count("loading") == 2)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved"


def test_so_is_one_that_had_only_its_handler_for_another_signal(yard):
    body = "signal.signal(15, lambda *_: 0); print('loading', flush=True)"
    body += "\nwhile not os.path.exists('loaded'): time.sleep(0.02)\nlisten(); wait(); save()"
    runner = tell(yard, job(yard, body, RETURNS_AT_ONCE), word="loading")
    assert "no saved progress" in refusal(runner, 1)
    (yard.work() / "loaded").touch()
    starts(runner, 1)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved"


def test_a_signal_that_came_before_the_wrapper_had_a_program_is_sent_again(yard):
    wrapper = "trap 'kill -USR1 $p' USR1; echo loading; sleep 2; PROGRAM & p=$!; wait $p"
    runner = tell(yard, job(yard, "listen(); wait(); save()", wrapper), word="loading")
    assert kept(runner) == "saved"


def test_it_is_sent_again_though_the_program_has_begun_a_log(yard):
    setup = "trap 'kill -USR1 $p; t=1' USR1; echo loading; until [ $t ]; do sleep 0.02; done"
    wrapper, body = f"{setup}; PROGRAM & p=$!; wait $p", "save('log'); listen(); wait(); save()"
    assert kept(tell(yard, job(yard, body, wrapper, ALL), word="loading")) == "saved"


def test_it_is_not_sent_again_for_a_compressor_that_writes_the_save(yard):
    body = "if sys.argv[1:]: f = open('state', 'w'); listen(); time.sleep(1.5); f.write('saved')"
    body += "\nelse: wait()"
    trap = "echo told; touch stop; wait; PROGRAM compress; exit"
    runner = tell(yard, job(yard, body, f"trap '{trap}' USR1; PROGRAM & wait"), hold=True)
    assert kept(runner) == "saved" and runner.log(1).count("told") == 1


def test_a_stop_file_that_the_wrapper_removes_is_made_again(yard):
    wrapper = "echo loading; until [ -f stop ]; do sleep 0.02; done; rm stop; exec PROGRAM"
    spec = job(yard, "wait(); save()", wrapper, stop_file="stop")
    assert kept(tell(yard, spec, word="loading")) == "saved"


def test_a_stop_file_that_cannot_be_made_fails_only_the_save(yard):
    runner = tell(yard, job(yard, "wait(); save()", stop_file="control/stop"))
    assert "cannot be made in 'control'" in refusal(runner, 1) and scan(runner).exit_code is None


@pytest.mark.skipif(os.geteuid() != 0, reason="only under root is a job another user")
def test_a_kept_link_to_a_closed_place_is_kept(yard):
    (yard.folder / "closed").mkdir(0o700)
    wrapper = f"ln -sf {yard.folder}/closed/data data; exec PROGRAM"
    spec = job(yard, "listen(); wait(); save()", wrapper, ("state", "data"), 1, needing("state"))
    assert kept(tell(yard, spec)) == "saved"


def test_a_program_is_not_told_without_room_for_its_declared_checkpoint(yard):
    runner = tell(yard, replace(job(yard, "listen(); wait(); save()"), checkpoint_gb=1e6))
    assert "bytes free" in refusal(runner, 1) and not (yard.work() / "state").exists()


def test_an_abandoned_copy_is_deleted_before_room_is_counted(yard):
    [runner] = yard.launch_gang(replace(job(yard, "listen(); wait()"), checkpoint_gb=1e6))
    starts(runner, 1)
    (abandoned := yard.work().parent / "outbox/checkpoint-1").mkdir()
    runner.save(2, hold=False)
    assert refusal(runner, 2) and not abandoned.exists()


def test_a_program_that_is_killed_in_mid_save_gives_no_checkpoint(yard):
    body = "listen(); wait(); save(); os.kill(os.getpid(), 9)"
    assert fails_its_check(tell(yard, job(yard, body, HIDES_THE_CODE, TWO_FILES)))


def test_a_wrapper_may_kill_its_program_once_that_has_saved(yard):
    trap = "kill -USR1 $p; until [ -s state ]; do sleep 0.02; done; kill -9 $p; wait $p; exit 0"
    wrapper = f"trap '{trap}' USR1; PROGRAM & p=$!; wait $p"
    spec = job(yard, "listen(); wait(); save(); time.sleep(99)", wrapper)
    assert kept(tell(yard, spec)) == "saved"


def test_a_launcher_may_end_with_a_traceback_when_its_worker_has_saved(yard):
    body = "listen()\nif worker := os.fork(): wait(); os.kill(worker, 10); os.wait(); 1 / 0"
    spec = job(yard, f"{body}\nwait(); save()")
    assert kept(tell(yard, spec)) == "saved"


def test_a_sidecar_that_crashes_once_the_program_has_gone_does_not_void_the_save(yard):
    body = "if not os.fork():\n while not os.path.exists('state'): time.sleep(0.02)"
    body += "\n time.sleep(0.5); 1 / 0\nlisten(); wait(); save()"
    assert kept(tell(yard, job(yard, body))) == "saved"


def test_nor_does_one_that_the_wrapper_waits_for_under_a_stop_file(yard):
    body = "if sys.argv[1:]:\n while not os.path.exists('up'): time.sleep(0.02)"
    body += "\n print('watching', flush=True)"
    body += "\n while os.path.exists(f'/proc/{sys.argv[1]}'): time.sleep(0.02)"
    body += "\n time.sleep(3); 1 / 0\nsave('up'); wait(); save()"
    spec = job(yard, body, "PROGRAM & PROGRAM $! & wait", stop_file="stop")
    assert kept(tell(yard, spec, hold=True, word="watching")) == "saved"


def test_a_traceback_in_mid_save_counts_though_a_sidecar_has_ended_well(yard):
    body = "if sys.argv[1:]:\n while not os.path.exists('a'): time.sleep(0.02)\n sys.exit()"
    body += "\nwait(); save('a'); time.sleep(0.5); 1 / 0"
    spec = job(yard, body, "PROGRAM side & PROGRAM; exit 0", ("a", "state"), stop_file="stop")
    assert fails_its_check(tell(yard, spec))


def test_so_does_one_in_a_save_through_a_memory_map(yard):
    body = "if sys.argv[1:]:\n while not os.path.exists('begun'): time.sleep(0.02)\n sys.exit()"
    body += "\nwait(); f = open('state', 'w+'); f.truncate(9); m = mmap.mmap(f.fileno(), 9)"
    body += "; m[:4] = b'half'; Path('begun').touch(); time.sleep(0.5); 1 / 0"
    spec = job(yard, body, "PROGRAM side & PROGRAM; exit 0", stop_file="stop")
    assert fails_its_check(tell(yard, spec, hold=True))


def test_a_program_may_stop_a_helper_that_it_forked_and_not_wait_for_it(yard):
    body = "listen(); helper = os.fork() or time.sleep(99); wait(); save(); os.kill(helper, 15)"
    assert kept(tell(yard, job(yard, f"{body}; os._exit(0)"))) == "saved"


def test_a_failed_save_is_seen_beside_a_helper_that_catches_every_signal(yard):
    body = "signal.signal(15, lambda *_: told.append(1)); wait(); time.sleep(1); save(); exit(2)"
    helper = "bash -c 'trap true EXIT; until [ -f state ]; do sleep 0.1; done'"
    wrapper = f"trap 'kill $p' USR1; {helper} & PROGRAM & p=$!; wait $p"
    assert fails_its_check(tell(yard, job(yard, body, wrapper, TWO_FILES)))


def test_a_compressor_that_runs_after_the_save_is_not_taken_for_the_program(yard):
    body = "if sys.argv[1:]: listen(); time.sleep(2)\nelse: Path('state').write_text('0'); wait()"
    wrapper = "trap 'touch stop' USR1; PROGRAM & wait; wait; PROGRAM compress; exit"
    spec = job(yard, f"{body}; save()", wrapper)
    runner = tell(yard, spec, hold=True)
    assert kept(runner) == "saved" and scan(runner).exit_code is None


def test_a_monitor_that_dies_of_the_same_signal_does_not_hide_the_save(yard):
    body = "f = open('state', 'w'); wait(); f.write('saved'); f.close()"
    wrapper = "trap 'touch stop' TERM; sleep 999 & m=$!; PROGRAM & p=$!; wait $p; wait $p; kill $m"
    assert kept(tell(yard, job(yard, body, wrapper, signal="TERM"), hold=True)) == "saved"


def test_a_program_may_begin_a_session(yard):
    assert kept(tell(yard, job(yard, "os.setsid(); listen(); wait(); save()"))) == "saved"


def test_a_program_with_a_quick_timer_is_not_held_up_as_it_saves(yard):
    body = "listen(); signal.signal(14, lambda *_: 0); signal.setitimer(0, 0.001, 0.001); wait()"
    body += "; sum(range(10**7)); signal.setitimer(0, 0); save()"
    assert kept(tell(yard, job(yard, body, HIDES_THE_CODE))) == "saved"


def test_a_wrapper_that_was_told_in_its_set_up_is_told_again_after_its_exec(yard):
    wrapper = "trap true EXIT; echo loading; sleep 2; exec PROGRAM"
    runner = tell(yard, job(yard, "listen(); wait(); save()", wrapper), word="loading")
    assert refusal(runner, 1)
    eventually(lambda: runner.log(1).count("loading") == 2)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved"


@pytest.mark.full
class TestBystanders:
    def test_one_that_rewrites_its_earlier_files_is_not_killed(self, yard):
        body = "for n in range(16): Path(f'part{n}').write_text('1')\nwait()"
        body += "\nfor n in range(16): save(f'part{n}'); time.sleep(0.5)"
        check = "grep -ls saved part* | wc -l | sed -n 's/^0$/none/p; /^16$/p'"
        spec = job(yard, body, "trap 'touch stop' USR1; PROGRAM & wait", ("part*",), check=check)
        assert kept(tell(yard, spec, hold=True), "part15") == "saved"

    def test_a_program_under_a_launcher_that_leaves_at_once_is_not_killed(self, yard):
        body = "if not os.fork(): wait(); time.sleep(7); save(); os._exit(0)"
        body += "\nlisten(); print('launched', flush=True)\nwhile not told: time.sleep(0.01)"
        spec = job(yard, f"{body}\nsave('stop'); os._exit(0)")
        assert kept(tell(yard, spec, hold=True, word="launched")) == "saved"

    @pytest.mark.parametrize("servers", [1, 2])
    def test_one_that_outlived_a_whole_save_does_not_hold_up_a_failed_one(self, yard, servers):
        body = "listen(); again = os.path.exists('state'); wait(); again and 1 / 0; save()"
        wrapper = "while :; do date > log; sleep 0.3; done & exec PROGRAM"
        gang = yard.launch_gang(job(yard, body, wrapper, servers=servers))
        for number in (1, 2):
            assert all(starts(runner, number) for runner in gang)
            gang[0].save(number, hold=False)
        eventually(lambda: all(runner.log(1).count("ready") == 3 for runner in gang), 120)

    def test_a_program_that_stays_after_its_save_is_not_taken_for_one(self, yard, hasten):
        hasten("bystanders.LEAST_WAIT_S, bystanders.SAVES_WAITED = 1, 0")
        body = "listen(); again = os.path.exists('state'); wait(); time.sleep(3 * again)"
        body += "; Path('state').write_text(str(1 + again)); time.sleep(99)"
        runner = tell(yard, job(yard, body, RETURNS_AT_ONCE, check="cat state || echo none"))
        assert kept(runner) == "1" and starts(runner, 2)
        runner.save(2, hold=True)
        assert kept(runner, number=2) == "2"

    def test_a_file_that_the_program_kept_open_counts_as_written(self, yard):
        body = "f = open('state', 'w'); wait(); time.sleep(2); f.write('saved'); f.close()"
        spec = job(yard, body, "sleep 999 & PROGRAM; exit", stop_file="stop")
        assert kept(tell(yard, spec)) == "saved"

    def test_the_programs_own_monitor_and_one_on_a_here_document_are_killed(self, yard):
        body = "os.system('sleep 999 &'); import subprocess; subprocess.Popen(['sleep', '999'])"
        spec = job(yard, f"{body}; listen(); wait(); save()", f"sleep 999 <<< x & {MAPS_THE_CODE}")
        assert kept(tell(yard, spec)) == "saved"


class TestAnExitWithNothingWritten:
    def test_a_program_that_deletes_its_files_has_finished_if_its_check_says_so(self, yard):
        body = "listen(); save(); wait(); os.rename('state', 'done'); os._exit(0)"
        runner = tell(yard, job(yard, body))
        assert exit_code(runner) == 0 and starts(runner, 1)

    def test_a_program_that_saves_by_itself_has_a_checkpoint(self, yard):
        runner = tell(yard, job(yard, "listen(); save(); wait(); os._exit(0)"))
        assert kept(runner) == "saved" and starts(runner, 2)

    @pytest.mark.parametrize("age", ["", MATURE], ids=["at once", "later"])
    @pytest.mark.parametrize("stops_s", [0, 3], ids=["quickly", "slowly"])
    def test_before_its_first_save_it_is_started_again(self, yard, hasten, age, stops_s):
        hasten(age)
        spec = job(yard, f"listen(); wait(); time.sleep({stops_s}); os._exit(0)", resume=("false",))
        runner = tell(yard, spec)
        assert "no saved progress" in refusal(runner, 1) and starts(runner, 2)

    def test_with_a_mistyped_name_it_is_resumed_where_it_is(self, yard):
        body, resume = "listen(); wait(); save(); os._exit(0)", ("sh", "-c", "cat state; sleep 99")
        spec = job(yard, body, files=("stat",), check=needing("state"), resume=resume)
        runner = tell(yard, spec, hold=True)
        assert "prints 1, but on a copy of the kept files it prints none" in refusal(runner, 1)
        assert eventually(lambda: runner.log(1).endswith("saved"))
        assert scan(runner).rehearsal == "failed"

    @pytest.mark.parametrize("wrapper", ["exec PROGRAM", RETURNS_AT_ONCE], ids=["bare", "wrapped"])
    @pytest.mark.parametrize("last_phase", ["", "time.sleep(2.5);", "save();"])
    def test_a_program_that_finishes_as_it_is_told_is_done(self, yard, wrapper, last_phase):
        runner = tell(yard, job(yard, f"listen(); wait(); {last_phase} save('done')", wrapper))
        assert exit_code(runner) == 0 and starts(runner, 1) and runner.snapshot(1) is None

    def test_so_is_one_that_has_saved_before(self, yard):
        body = "listen(); again = os.path.exists('state'); wait()"
        spec = job(yard, f"{body}; save('done' if again else 'state')", files=ALL)
        [moved] = yard.move([tell(yard, spec, hold=True)], spec, 1)
        starts(moved, 1)
        assert os.listdir(yard.work("moved0")) == ["state"]
        moved.save(2, hold=False)
        assert exit_code(moved) == 0 and starts(moved, 1)


CONNECT = """
address = ("127.0.0.1", int(os.environ["WATTLEASE_PORT"]))
if rank == 0:
    link = socket.create_server(address).accept()
else:
    while (link := socket.socket()).connect_ex(address):
        time.sleep(0.02)
"""


class TestAGangWithARankThatWritesNothing:
    @pytest.mark.parametrize("link", ["", CONNECT], ids=["no socket", "TCP"])
    def test_a_worker_is_resumed_with_the_rest(self, yard, link):
        body = f"{link}\nlisten(); wait(); time.sleep(1.5) if rank else save()"
        gang = tell(yard, with_a_worker(yard, body))
        assert all(snapshot(runner, 1) and starts(runner, 2) for runner in gang)

    def test_a_rank_that_has_finished_is_not_run_again(self, yard):
        body = "listen(); wait(); time.sleep(rank); save('state' if told and not rank else 'done')"
        spec = job(yard, body, files=ALL, servers=2)
        gang = tell(yard, spec)
        assert all(snapshot(runner, 1) for runner in gang) and starts(gang[0], 2)
        moved = yard.move(gang, spec, 2)
        assert starts(moved[0], 1)
        (yard.work("moved0") / "stop").touch()
        assert [exit_code(runner) for runner in moved] == [0, 0]
        assert (gang[1].log(1) + moved[1].log(1)).count("ready") == 1

    @pytest.mark.full
    def test_a_worker_that_first_ends_a_long_task_is_resumed(self, yard):
        gang = tell(
            yard, with_a_worker(yard, "listen(); wait(); time.sleep(6) if rank else save()")
        )
        assert all(snapshot(runner, 1) and starts(runner, 2) for runner in gang)

    def test_a_worker_that_removes_its_lock_is_resumed(self, yard):
        body = "save('lock'); listen(); wait(); os.unlink('lock') if rank else save()"
        gang = tell(yard, with_a_worker(yard, body, files=("*",)))
        assert all(snapshot(runner, 1) and starts(runner, 2) for runner in gang)

    def test_a_rank_with_nothing_new_to_write_is_resumed(self, yard):
        body = "listen(); again = os.path.exists('state'); wait()"
        gang = tell(yard, job(yard, f"{body}; (rank and again) or save()", servers=2))
        assert all(snapshot(runner, 1) for runner in gang) and all(starts(x, 2) for x in gang)
        for runner in gang:
            runner.save(2, hold=True)
        assert [kept(runner, number=2) for runner in gang] == ["saved"] * 2

    def test_old_files_of_a_rank_that_ends_without_saving_are_not_mixed_with_new(self, yard):
        body = f"{CONNECT}\nlisten(); again = os.path.exists('state'); wait()"
        body += "; (rank and again) or Path('state').write_text(str(1 + again))"
        gang = tell(yard, job(yard, body, servers=2, check="cat state || echo none"))
        assert all(snapshot(runner, 1) for runner in gang) and all(starts(x, 2) for x in gang)
        for runner in gang:
            runner.acknowledge(1)
            runner.save(2, hold=True)
        assert fails_its_check(gang[1], 2) and gang[0].snapshot(2) is None
        assert "prints 1, and another rank's 2" in scan(gang[1]).cause
