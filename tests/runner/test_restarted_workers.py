"""Processes that begin again inside one rank: by a launcher, or by a program's own retry."""

import json
import os
import shlex
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import (
    advances,
    eventually,
    exit_code,
    job_python,
    refusal,
    scan,
    snapshot,
    stands_still,
)
from tests.runner.test_gangs import saved_step
from wattlease.model.jobs import JobSpec
from wattlease.runner import procfs

RETRYING = """
import os, time
from wattlease.job import Job
for attempt in range(2):
    job = Job()
    step = int((job.restore_folder / "step").read_text()) if job.restore_folder else 0
    print("began at", step, flush=True)
    try:
        while True:
            job.safe_point(lambda folder: (folder / "step").write_text(str(step)))
            step += 1
            job.progress(step)
            print("step", step, flush=True)
            time.sleep(0.01)
            if step == {} and not attempt:
                raise OSError
    except OSError:
        pass
"""


LINKS_ITS_STATE = """
import os, time
from pathlib import Path
from wattlease.job import Job
job, state = Job(), Path("state")
state.write_text("at the save")
def save(folder):
    os.link(state, folder / "state")
    Path("saved").touch()
while not os.path.exists("saved"):
    job.safe_point(save)
    time.sleep(0.01)
state.write_text("torn")
print("rewritten", flush=True)
time.sleep(999)
"""


def test_a_checkpoint_does_not_follow_a_working_file_to_which_it_was_hard_linked(yard):
    [runner] = yard.launch_gang(
        replace(yard.stepper(), command=(job_python(), "-c", LINKS_ITS_STATE))
    )
    runner.save(1, hold=False)
    eventually(lambda: "rewritten" in runner.log(1))
    assert Path(snapshot(runner, 1).folder, "state").read_text() == "at the save"


def under_a_launcher(yard, **options):
    spec = yard.stepper(**options)
    script = f"for try in 1 2; do {shlex.join(spec.command)} & echo $! > pid; wait $!; done; exit 9"
    gang = yard.launch_gang(replace(spec, command=("sh", "-c", script)))
    assert advances(gang[0])
    return gang


def crash(yard, name="a"):
    pid = int((yard.work(name) / "pid").read_text())
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: procfs.look(pid) is None)


def acknowledge(runner, number):
    runner.acknowledge(number)
    runner.release()


def checkpoint(gang, number):
    for runner in gang:
        runner.save(number, hold=False)
    [step] = {saved_step(runner, number) for runner in gang}
    return step


def test_a_restarted_worker_goes_on_from_the_last_acknowledged_checkpoint(yard):
    [runner] = gang = under_a_launcher(yard)
    for number in (1, 2):
        step = checkpoint(gang, number)
        acknowledge(runner, number)
    crash(yard)
    assert eventually(lambda: f"resumed at {step}\n" in runner.log(1))
    assert checkpoint(gang, 3) >= step
    assert [path.name for path in yard.work().parent.glob("kept-*")] == ["kept-2"]


@pytest.mark.parametrize("acknowledged", [True, False])
def test_it_waits_to_hear_of_a_checkpoint_that_is_being_stored(yard, acknowledged):
    [runner] = gang = under_a_launcher(yard)
    first = checkpoint(gang, 1)
    acknowledge(runner, 1)
    assert advances(runner)
    second = checkpoint(gang, 2)
    crash(yard)
    eventually(lambda: scan(runner).awaits_verdict)
    acknowledge(runner, 2 if acknowledged else 1)
    assert eventually(lambda: f"resumed at {second if acknowledged else first}\n" in runner.log(1))


def test_with_no_copy_at_hand_it_fails_and_does_not_begin_from_nothing(yard):
    [runner] = gang = under_a_launcher(yard)
    checkpoint(gang, 1)
    runner.release()
    runner.catch_up(1)
    crash(yard)
    assert exit_code(runner) == 9 and "no copy of the job's last checkpoint" in runner.log(1)


def test_ranks_that_were_given_different_checkpoints_do_not_go_on_together(yard):
    gang = under_a_launcher(yard, servers=2)
    checkpoint(gang, 1)
    acknowledge(gang[0], 1)
    gang[1].release()
    crash(yard, "b")
    crash(yard, "a")
    assert exit_code(gang[1]) == 9


def test_a_worker_that_is_restarted_alone_does_not_hang_its_gang(yard):
    gang = under_a_launcher(yard, servers=2)
    crash(yard, "b")
    assert eventually(lambda: "have been started again" in gang[0].log(1))


@pytest.mark.parametrize("servers", [1, 2])
def test_a_second_job_in_one_process_goes_on_from_the_checkpoint(yard, servers):
    command = (job_python(), "-c", RETRYING.format("(-1, step)[int(job.acknowledged > 0)]"))
    gang = yard.launch_gang(JobSpec("w", command, servers, checkpoint="api", env=yard.env))
    assert advances(gang[0])
    for runner in gang:
        runner.save(1, hold=True)
    [step] = {Path(snapshot(runner, 1).folder, "step").read_text() for runner in gang}
    for runner in gang:
        runner.acknowledge(1)
    for runner in gang:
        runner.release()
    assert all(eventually(lambda x=x: f"began at {step}\n" in x.log(1)) for x in gang)
    assert advances(gang[0])


def test_a_save_that_is_behind_the_last_checkpoint_is_refused(yard):
    """As from an older copy of the library, which gives a restarted worker nothing."""
    [runner] = gang = under_a_launcher(yard, pause="freeze")
    checkpoint(gang, 1)
    acknowledge(runner, 1)
    last = yard.work().parent / "acknowledged.json"
    last.write_text(json.dumps({"number": 1, "progress_s": 1e6}))
    runner.save(2, hold=False)
    assert "behind its last checkpoint" in refusal(runner, 2)


def test_servers_with_different_numbers_of_processes_end_the_job(yard):
    spec = yard.stepper(servers=2)
    script = "export LOCAL_WORLD_SIZE=$((2 - RANK)); [ $RANK = 1 ] || LOCAL_RANK=1 {0} & {0}"
    script = script.format(shlex.join(spec.command))
    gang = yard.launch_gang(replace(spec, command=("sh", "-c", script)))
    assert exit_code(gang[0]) == 1 and "the same on every server" in scan(gang[0]).cause


def test_a_link_into_the_ranks_shared_memory_is_refused_by_name(yard):
    [runner] = yard.launch_gang(yard.stepper())
    (yard.work() / "link-to").write_text(f"/dev/shm/{yard.folder.name}")
    runner.save(1, hold=True)
    assert "'deep/link' is a link to" in refusal(runner, 1) and advances(runner)


def test_a_rank_that_is_held_for_a_move_stays_so_when_its_folder_is_lost(yard):
    [runner] = yard.launch_gang(yard.stepper())
    runner.save(1, hold=True)
    step = saved_step(runner, 1)
    eventually(lambda: scan(runner).held)
    shutil.move(yard.folder / "a", yard.folder / "lost")
    runner = yard.runner()
    assert stands_still(runner) and not runner.log(1) and scan(runner).progress_s <= step
