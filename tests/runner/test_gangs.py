"""Programs that use `wattlease.job`, with orders that reach their ranks unevenly."""

import json
import os
import shlex
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.ports import free_port
from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    pause,
    refusal,
    scan,
    snapshot,
    stands_still,
    steps,
)
from wattlease.job import Job, meeting
from wattlease.job.mailbox import FORMAT, Mailbox, Orders
from wattlease.job.meeting import Coordinator, Participant


def saved_step(runner, number: int) -> int:
    saved = snapshot(runner, number)
    step = json.loads(Path(saved.folder, "deep/state.json").read_text())["step"]
    assert saved.progress_s == step
    return step


@pytest.fixture
def gang(yard):
    gang = yard.launch_gang(yard.stepper(servers=3, pause="step"))
    assert advances(gang[0])
    return gang


def test_outside_wattlease_the_calls_do_nothing():
    calls = []
    job = Job(maximum=calls.append, environment={})
    job.wait_for_gang()
    job.safe_point(calls.append)
    job.progress(1.0)
    job.close()
    assert (job.managed, job.rank, job.size, job.restore_folder) == (False, 0, 1, None)
    assert (calls, job.acknowledged) == ([], 0)
    with pytest.raises(ValueError, match="progress must be"):
        job.progress(float("nan"))


def test_a_program_of_another_release_is_told_so():
    with pytest.raises(RuntimeError, match="job format 99"):
        Job(environment={"WATTLEASE_FOLDER": "/none", "WATTLEASE_FORMAT": "99"})


def test_one_ranks_pause_stops_all_at_one_step_until_the_last_is_resumed(gang):
    pause(gang[2])
    assert stands_still(gang[0]) and len({steps(runner) for runner in gang}) == 1
    pause(gang[1])
    gang[2].resume()
    assert stands_still(gang[2])
    gang[1].resume()
    assert advances(gang[2]) and scan(gang[2]).progress_s > 0


def test_a_rank_that_hears_late_gives_the_checkpoint_of_the_same_step(gang):
    gang[1].save(4, hold=False)
    first = saved_step(gang[1], 4)
    assert advances(gang[0])
    for runner in gang:
        runner.save(4, hold=False)
    assert [saved_step(runner, 4) for runner in gang] == [first] * 3
    gang[0].acknowledge(4)
    assert eventually(lambda: "acknowledged 4" in gang[0].log(1))


def test_a_held_gang_gives_the_same_step_again_and_goes_on_when_released(gang):
    for number in (1, 2):
        for runner in gang:
            runner.save(number, hold=True)
        eventually(lambda number=number: all(scan(runner).held == number for runner in gang))
        assert stands_still(gang[0])
        assert {saved_step(runner, number) for runner in gang} == {steps(gang[0])}
    for runner in gang:
        runner.release()
    assert advances(gang[0]) and scan(gang[0]).held == 0


def test_one_agent_that_lifts_its_hold_frees_the_gang(gang):
    for runner in gang:
        runner.save(1, hold=True)
    eventually(lambda: all(scan(runner).held for runner in gang))
    gang[1].release()
    assert advances(gang[2]) and "gone on" in refusal(gang[2], 1)


def test_save_is_called_even_where_its_folder_cannot_be_made(tmp_path):
    mailbox, calls = Mailbox(tmp_path), []
    mailbox.outbox.mkdir()
    mailbox.checkpoint(1).touch()
    mailbox.write_orders(Orders(save=1))
    words = {"FOLDER": tmp_path, "FORMAT": FORMAT, "PAUSE": "never", "HOSTS": "localhost"}
    words |= {"MEETING_PORT": 1, "TOKEN": 1, "RANK": 0, "SIZE": 1}
    job = Job(environment={f"WATTLEASE_{name}": str(value) for name, value in words.items()})
    job.safe_point(calls.append)
    job.close()
    assert calls == [mailbox.checkpoint(1)]
    assert json.loads(mailbox.status.read_text())["failed"] == 1


def test_a_guest_that_missed_its_answer_gets_it_while_rank_0_is_at_work(monkeypatch):
    monkeypatch.setattr(meeting, "AWAY_S", 0.02)
    port = free_port()
    chair, guest = Coordinator("127.0.0.1", port, 1, 2), Participant("127.0.0.1", port, 1, 1)
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(guest.maximum, [0, 2, 0, 0])
        assert chair.maximum([1, 0, 0, 0]) == first.result(30) == [1, 2, 0, 0]
        guest.close()
        guest._round -= 1
        again = pool.submit(guest.maximum, [0, 2, 0, 0])
        answered = not wait([again], 30).not_done
        following = pool.submit(guest.maximum, [0, 0, 3, 0])
        time.sleep(0.1)
        assert chair.maximum([0, 0, 0, 4]) == following.result(30) == [0, 0, 3, 4]
    chair.close()
    guest.close()
    assert answered and again.result() == [1, 2, 0, 0]


def test_a_late_order_for_an_abandoned_hold_does_not_stop_the_gang(gang):
    gang[0].save(1, hold=True)
    eventually(lambda: scan(gang[0]).held)
    gang[0].release()
    assert advances(gang[1])
    gang[1].save(1, hold=True)
    assert advances(gang[1]) and scan(gang[1]).held == 0
    assert "gone on" in refusal(gang[1], 1)


def test_a_paused_gang_writes_nothing_until_it_is_resumed(gang):
    pause(gang[0])
    gang[1].save(1, hold=False)
    assert stands_still(gang[1]) and gang[1].snapshot(1) is None
    gang[0].resume()
    assert saved_step(gang[1], 1) == saved_step(gang[2], 1)


@pytest.mark.parametrize("error", ["OSError", "RuntimeError", "BaseException"])
def test_a_save_that_raises_is_answered_on_every_rank_and_the_job_goes_on(yard, gang, error):
    (yard.work("b") / "disk-full").write_text(error)
    gang[1].save(1, hold=True)
    assert [refusal(runner, 1) for runner in gang] == ["", f"{error}: no room?", ""]
    assert advances(gang[1]) and "checkpoint-1 failed" in gang[1].log(1)
    (yard.work("b") / "disk-full").unlink()
    gang[1].save(2, hold=False)
    assert saved_step(gang[1], 2) == saved_step(gang[0], 2)


def test_a_moved_gang_ends_with_the_result_of_an_undisturbed_run(yard):
    spec = yard.stepper(150, servers=2, pause="step")
    gang = yard.launch_gang(spec)
    assert advances(gang[0])
    moved = yard.move(gang, spec, 1)
    alone = subprocess.check_output(spec.command, env=yard.env | {"STEP_S": "0"}, text=True)
    assert [exit_code(runner) for runner in moved] == [0, 0]
    assert moved[0].log(1).splitlines()[-1] == alone.splitlines()[-1]
    assert "resumed at" in moved[1].log(1)


def test_several_processes_on_a_server_stop_at_one_step(yard):
    spec = yard.stepper(servers=2, pause="step")
    script = f"export LOCAL_WORLD_SIZE=2; LOCAL_RANK=1 {shlex.join(spec.command)} > second &"
    script += f" LOCAL_RANK=0 {shlex.join(spec.command)}"
    gang = yard.launch_gang(replace(spec, command=("sh", "-c", script)))
    assert advances(gang[0])
    gang[1].save(1, hold=True)
    step = saved_step(gang[1], 1)
    assert stands_still(gang[0]) and steps(gang[0]) == step
    assert (yard.work("b") / "second").read_text().splitlines()[-1].startswith(f"step {step} ")
    gang[1].release()
    assert advances(gang[0])


def test_a_link_is_kept_as_a_link_and_what_it_names_is_not_touched(yard):
    spec = yard.stepper()
    [runner] = yard.launch_gang(spec)
    private = yard.folder / "private"
    private.mkdir(0o750)
    (yard.work() / "link-to").write_text(str(private))
    [moved] = yard.move([runner], spec, 1)
    assert advances(moved)
    assert (yard.work("moved0").parent / "restore/deep/link").readlink() == private
    assert (private.stat().st_mode & 0o777, private.stat().st_uid) == (0o750, os.geteuid())


def test_a_full_path_into_the_checkpoint_still_leads_there_after_a_move(yard):
    [runner] = yard.launch_gang(yard.stepper())
    inside = yard.work().parent / "outbox/checkpoint-1/deep/state.json"
    (yard.work() / "link-to").write_text(str(inside))
    runner.save(1, hold=True)
    assert Path(snapshot(runner, 1).folder, "deep/link").readlink() == Path("state.json")


@pytest.mark.parametrize("target", ["{work}/data", "../../../work/data"])
def test_a_link_to_what_a_move_leaves_behind_is_refused_by_name(yard, target):
    [runner] = yard.launch_gang(yard.stepper())
    (yard.work() / "link-to").write_text(target.format(work=yard.work()))
    runner.save(1, hold=True)
    assert "'deep/link' is a link to" in refusal(runner, 1) and advances(runner)


def test_processes_are_counted_under_a_launcher_that_gives_only_the_whole_size(yard):
    spec = yard.stepper(pause="step")
    script = f"export WORLD_SIZE=2; LOCAL_RANK=1 {shlex.join(spec.command)} > second &"
    script += f" LOCAL_RANK=0 {shlex.join(spec.command)}"
    [runner] = yard.launch_gang(replace(spec, command=("sh", "-c", script)))
    assert advances(runner)
    runner.save(1, hold=True)
    step = saved_step(runner, 1)
    assert (yard.work() / "second").read_text().splitlines()[-1].startswith(f"step {step} ")


@pytest.mark.parametrize("second", ["LOCAL_RANK=1", "", "LOCAL_RANK=1 LOCAL_WORLD_SIZE=2"])
def test_a_process_that_checkpoints_would_leave_out_ends_the_rank(yard, second):
    spec = yard.stepper(pause="step")
    script = f"{second} {shlex.join(spec.command)} & {shlex.join(spec.command)}"
    [runner] = yard.launch_gang(replace(spec, command=("sh", "-c", script)))
    assert exit_code(runner) == 1 and "LOCAL_WORLD_SIZE" in scan(runner).cause


@pytest.mark.parametrize("planted", ["link", "pipe", "folder", "huge", "deep"])
def test_a_status_that_is_not_a_plain_valid_file_says_nothing(yard, planted):
    [runner] = yard.launch_gang(yard.stepper(pause="freeze"))
    assert advances(runner)
    pause(runner)
    status = yard.work().parent / "outbox/status.json"
    status.rename(yard.folder / "elsewhere")
    {
        "link": lambda: status.symlink_to(yard.folder / "elsewhere"),
        "pipe": lambda: os.mkfifo(status),
        "folder": status.mkdir,
        "huge": lambda: status.write_text('{"progress_s": 1e300}'),
        "deep": lambda: status.write_text('{"other": ' + "[" * 4000),
    }[planted]()
    assert scan(runner).progress_s < 0


def test_rank_0_is_met_though_its_own_name_is_a_loopback_address_to_itself(monkeypatch):
    port, resolve = free_port(), socket.getaddrinfo
    with monkeypatch.context() as debian:
        debian.setattr(
            socket, "getaddrinfo", lambda _, *rest, **more: resolve("127.0.1.1", *rest, **more)
        )
        chair = Coordinator("node0", port, token=7, size=2)
    socket.create_connection(("127.0.0.2", port)).close()
    chair.close()


def test_a_rank_that_cannot_reach_rank_0_says_so(monkeypatch, capsys):
    monkeypatch.setattr(meeting, "COMPLAIN_S", 0.0)
    port = free_port()
    guest = Participant("127.0.0.1", port, token=7, rank=1)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(guest.maximum, [0] * 4)
        eventually(lambda: f"reach rank 0 at 127.0.0.1, port {port}" in capsys.readouterr().err)
        chair = Coordinator("127.0.0.1", port, token=7, size=2)
        assert chair.maximum([1] * 4) == asked.result()
    guest.close()
    chair.close()


def test_a_meeting_survives_strangers_and_broken_connections():
    port = free_port()
    guest = Participant("127.0.0.1", port, token=7, rank=1)
    with ThreadPoolExecutor() as pool:
        early = pool.submit(guest.maximum, [1, 0, 5, 0])
        chair = Coordinator("127.0.0.1", port, token=7, size=2)
        with socket.create_connection(("127.0.0.1", port)) as stranger:
            stranger.sendall(b"GET / HTTP/1.1\r\n" * 10)
            assert chair.maximum([0, 2, 3, 0]) == early.result() == [1, 2, 5, 0]
        # A guest that missed the answer asks again while the chair is a round ahead.
        second = pool.submit(chair.maximum, [0, 0, 0, 0])
        guest.close()
        guest._round -= 1
        assert guest.maximum([1, 0, 5, 0]) == [1, 2, 5, 0]
        assert guest.maximum([0, 0, 0, 9]) == second.result() == [0, 0, 0, 9]
    guest.close()
    chair.close()


def test_the_last_answer_is_not_repeated_to_the_next_stage_even_in_the_same_process():
    port = free_port()
    first, second = (Participant("127.0.0.1", port, token=7, rank=1) for _ in range(2))
    chair = Coordinator("127.0.0.1", port, token=7, size=2)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(first.maximum, [1, 0, 0, 0])
        assert chair.maximum([0] * 4) == asked.result()
        first.close()
        asked = pool.submit(second.maximum, [2, 0, 0, 0])
        with pytest.raises(RuntimeError, match="started again"):
            chair.maximum([0] * 4)
        chair.close()
        chair = Coordinator("127.0.0.1", port, token=7, size=2)
        assert chair.maximum([0] * 4) == asked.result() == [2, 0, 0, 0]
    second.close()
    chair.close()


def test_a_second_meeting_gets_the_port_though_a_child_has_inherited_it():
    chair = Coordinator("127.0.0.1", port := free_port(), token=7, size=2)
    with subprocess.Popen("cat", stdin=subprocess.PIPE, pass_fds=[chair._listener.fileno()]):
        chair.close()
        chair = Coordinator("127.0.0.1", port, token=7, size=2)
        socket.create_connection(("127.0.0.1", port)).close()
    chair.close()


@pytest.mark.parametrize("guess", ["", "another job's"])
def test_a_meeting_hears_only_those_who_have_its_secret(guess):
    port, wrong = free_port(), meeting._Seal(7, guess)
    chair = Coordinator("127.0.0.1", port, token=7, size=2, secret="ours")
    guest = Participant("127.0.0.1", port, token=7, rank=1, secret="ours")
    with ThreadPoolExecutor() as pool:
        agreed = pool.submit(chair.maximum, [0, 1, 0, 0])
        # A vote to pause, and a greeting that would end the gang for its count.
        for message in (wrong.pack(1, 1, 1, 0, 0, 0), wrong.pack(meeting.GREETING, 1, 9, 1, 1, 0)):
            with socket.create_connection(("127.0.0.1", port)) as other:
                other.sendall(message)
                assert other.recv(100) == b""
        assert guest.maximum([0, 0, 2, 0]) == agreed.result() == [0, 1, 2, 0]
    guest.close()
    chair.close()
