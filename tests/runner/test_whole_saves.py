"""A checkpoint of the Python API is one whole save, and no worker guesses which is the last."""

import json
import os
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.ports import free_port
from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    job_python,
    refusal,
    scan,
    snapshot,
)
from tests.runner.test_failing_disk import hung
from tests.runner.test_restarted_workers import acknowledge, crash
from wattlease.job import Job, resuming
from wattlease.job.attendance import RESTARTED
from wattlease.job.mailbox import FORMAT, Mailbox, Orders, RankStatus
from wattlease.job.meeting import Participant
from wattlease.runner.failing_disk import DiskWaryRunner
from wattlease.runner.settings import JobSettings

SAVES_BY_STEP = """
import os, time
from wattlease.job import Job
job = Job()
step = max(map(int, os.listdir(job.restore_folder))) if job.restore_folder else 0
def save(folder):
    (folder / str(step)).touch()
    print("saving", flush=True)
    while os.path.exists("slow"):
        time.sleep(0.01)
print("began at", step, flush=True)
while True:
    job.safe_point(save)
    step += 1
    print("step", step, flush=True)
    time.sleep(0.05)
"""


def restarting(yard, servers=1):
    command = shlex.join((job_python(), "-c", SAVES_BY_STEP))
    script = f"for try in 1 2; do {command} & echo $! > pid; wait $!; done; exit 9"
    return replace(yard.stepper(servers=servers), command=("sh", "-c", script))


def with_memory_apart(yard):
    """An agent's own runner, whose folder in memory outlives its state folder."""
    settings, launched = JobSettings(cgroups=False), yard.folder / "launched"
    yard.runners[:] = [DiskWaryRunner(yard.folder / "a", "a", settings, launched)]
    return yard.runners[0]


def environment(folder, **more):
    Mailbox(folder).outbox.mkdir(parents=True, exist_ok=True)
    words = {"FOLDER": folder, "FORMAT": FORMAT, "PAUSE": "never", "HOSTS": "127.0.0.1"}
    words |= {"MEETING_PORT": 1, "TOKEN": 1, "RANK": 0, "SIZE": 1, "CHECKPOINT": 0} | more
    return {f"WATTLEASE_{name}": str(value) for name, value in words.items()}


def status_in(folder):
    return RankStatus(**json.loads(Mailbox(folder).status.read_text()))


def test_a_worker_that_dies_in_save_leaves_nothing_in_a_checkpoint(yard):
    [runner] = yard.launch_gang(restarting(yard))
    assert advances(runner)
    (slow := yard.work() / "slow").touch()
    runner.save(1, hold=True)
    eventually(lambda: "saving" in runner.log(1))
    crash(yard)
    slow.unlink()
    assert refusal(runner, 1) == RESTARTED
    runner.save(2, hold=True)
    assert len(os.listdir(snapshot(runner, 2).folder)) == 1


def test_a_rank_that_dies_after_its_save_gives_no_shard_of_another_step(yard):
    gang = yard.launch_gang(restarting(yard, servers=2))
    assert advances(gang[0])
    (slow := yard.work() / "slow").touch()
    for runner in gang:
        runner.save(1, hold=False)
    eventually(lambda: all("saving" in runner.log(1) for runner in gang))
    crash(yard, "a")
    crash(yard, "b")
    slow.unlink()
    assert [refusal(runner, 1) for runner in gang] == [RESTARTED] * 2


def test_a_save_during_which_the_state_folder_was_emptied_fails_and_the_next_works(tmp_path):
    def save(folder):
        (folder / "weights").touch()
        shutil.rmtree(mailbox.outbox)
        (folder / "optimizer").mkdir(parents=True)

    job, mailbox = Job(environment=environment(tmp_path)), Mailbox(tmp_path)
    mailbox.write_orders(Orders(save=1))
    job.safe_point(save)
    assert (status_in(tmp_path).saved, status_in(tmp_path).failed) == (0, 1)
    mailbox.write_orders(Orders(save=2))
    job.safe_point(lambda folder: (folder / "weights").touch())
    job.close()
    assert status_in(tmp_path).saved == 2


def test_a_worker_on_an_emptied_state_folder_does_not_begin_from_nothing(yard):
    (runner := with_memory_apart(yard)).launch(yard.start(restarting(yard)))
    assert advances(runner)
    runner.save(1, hold=False)
    snapshot(runner, 1)
    acknowledge(runner, 1)
    pid = (yard.work() / "pid").read_text()
    shutil.move(yard.folder / "a", yard.folder / "lost")
    runner = with_memory_apart(yard)
    (yard.work() / "pid").write_text(pid)
    crash(yard)
    assert exit_code(runner, 20) == 9 and resuming.NO_COPY in runner.log(1)


def test_nor_does_one_that_begins_before_its_agent_has_made_the_folder_again(tmp_path):
    variables = environment(tmp_path / "rank")
    shutil.rmtree(tmp_path / "rank")
    with pytest.raises(RuntimeError, match="no copy"):
        _ = Job(environment=variables).restore_folder


def test_an_acknowledgement_passes_a_hung_disk_and_its_copy_is_kept_afterwards(yard):
    (runner := with_memory_apart(yard)).launch(yard.start(restarting(yard)))
    assert advances(runner) and scan(runner)
    runner.save(1, hold=False)
    [step], mailbox = os.listdir(snapshot(runner, 1).folder), Mailbox(yard.work().parent)
    with hung(yard.folder / "a"):
        acknowledge(runner, 1)
        assert mailbox.read_orders() == Orders(save=0, acknowledged=1)
    eventually(lambda: mailbox.read_acknowledged().number)
    crash(yard)
    assert eventually(lambda: f"began at {step}\n" in runner.log(1))


@pytest.mark.parametrize("orders", ["standing", "lost"])
def test_a_worker_that_gets_no_verdict_on_the_last_save_does_not_go_on(
    tmp_path, monkeypatch, orders
):
    monkeypatch.setattr(resuming, "VERDICT_PATIENCE_S", 0.2)
    variables, mailbox = environment(tmp_path), Mailbox(tmp_path)
    mailbox.write_status(RankStatus(saved=1))
    if orders == "standing":
        mailbox.write_orders(Orders(save=1))
    with pytest.raises(RuntimeError, match="has not heard"):
        _ = Job(environment=variables).restore_folder


def test_a_child_that_imports_the_program_again_leaves_the_status_alone(tmp_path):
    job = Job(environment=(variables := environment(tmp_path)))
    job.safe_point()
    Mailbox(tmp_path).write_status(held := RankStatus(waiting=True, held=2, saved=2))
    Mailbox(tmp_path).write_orders(Orders(save=2, hold=True, acknowledged=1))
    child = "from wattlease.job import Job; j = Job(); assert not j.restore_folder; j.progress(0)"
    subprocess.run([sys.executable, "-c", child], env=variables, check=True, timeout=20)
    job.close()
    assert status_in(tmp_path) == held


def test_a_process_that_was_loaded_before_its_predecessors_last_save_does_not_go_on(yard):
    [runner] = yard.launch_gang(replace(yard.stepper(), command=("sleep", "999")))
    variables = environment(yard.work().parent)
    with subprocess.Popen([sys.executable, "-c", SAVES_BY_STEP], env=variables) as predecessor:
        try:
            eventually(Mailbox(yard.work().parent).status.exists)
            runner.save(1, hold=False)
            eventually(lambda: status_in(yard.work().parent).saved)
            runner.release()
            job = Job(environment=variables)
            assert job.restore_folder is None
            runner.catch_up(1)
        finally:
            predecessor.kill()
    with pytest.raises(RuntimeError, match="Exit with an error"):
        job.safe_point()
    job.close()


@pytest.mark.parametrize("fault", ["no folder", "no room"])
def test_no_rank_calls_save_unless_every_one_is_ready_for_it(yard, fault):
    program = SAVES_BY_STEP.replace("job = Job()", f"{SEES_NO_ROOM}\njob = Job()")
    gang = yard.launch_gang(replace(yard.stepper(servers=2), command=(job_python(), "-c", program)))
    assert advances(gang[0])
    blocked = Mailbox(yard.work("b").parent).checkpoint(1)
    (yard.work("b") / "full" if fault == "no room" else blocked).touch()
    gang[0].save(1, hold=False)
    assert refusal(gang[1], 1) and not refusal(gang[0], 1) and advances(gang[0])
    assert not any("saving" in runner.log(1) for runner in gang)


SEES_NO_ROOM = """
import shutil
usage = shutil.disk_usage(".")
shutil.disk_usage = lambda _: usage._replace(free=0) if os.path.exists("full") else usage
"""


def test_a_gang_with_an_older_copy_of_the_package_meets_only_after_its_save(tmp_path):
    port = free_port()
    job = Job(environment=environment(tmp_path, SIZE=2, MEETING_PORT=port))
    older = Participant("127.0.0.1", port, token=1, rank=1)
    with ThreadPoolExecutor(1) as pool:
        answers = pool.map(older.maximum, [[0, 1, 0, 0], [0] * 4, [0] * 4])
        job.safe_point(lambda folder: Path(folder, "state").touch())
        assert list(answers) == [[0, 1, 0, 0], [0] * 4, [0] * 4]
    job.close()
    older.close()
    assert status_in(tmp_path).saved == 1
