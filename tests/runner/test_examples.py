"""LAMMPS and PyTorch against the runner alone, where orders can be timed unevenly."""

import shlex
import time
from signal import SIGKILL

import pytest
from msgspec.structs import replace

from tests.runner import examples
from tests.runner.harness import eventually, exit_code, pause, scan, snapshot, stands_still
from wattlease.job.mailbox import FOLDER_VARIABLE
from wattlease.runner import procfs

pytestmark = pytest.mark.full


@pytest.mark.parametrize("cgroups", [True, False], ids=["cgroup", "signals"])
def test_lammps_is_saved_frozen_and_moved_and_ends_bit_for_bit_the_same(yard, cgroups):
    spec = examples.lammps(yard, "moved.dump", steps=8000)
    [runner] = yard.launch_gang(spec, cgroups)
    eventually(lambda: "on 2 procs" in runner.log(1))
    runner.save(1, hold=False)
    snapshot(runner, 1)
    time.sleep(1.5)
    pause(runner)
    assert stands_still(runner)
    time.sleep(3)
    runner.resume()
    [moved] = yard.move([runner], spec, 2)
    assert exit_code(moved, 300) == 0 and "Loop time" in moved.log(1)
    assert (yard.results / "moved.dump").read_bytes() == examples.undisturbed_lammps(yard, 8000)


def test_ddp_outlasts_its_timeout_when_paused_resumed_and_held_unevenly(yard):
    too_long_s = 1.5 * examples.COLLECTIVE_TIMEOUT_S
    spec = examples.ddp(yard, steps=400)
    gang = [yard.runner("a"), yard.runner("b")]
    for rank, runner in enumerate(gang):
        runner.launch(yard.start(spec, rank))
        time.sleep(too_long_s * (rank == 0))
    eventually(lambda: scan(gang[0]).progress_s > 0.5, 120)
    for runner in gang:
        pause(runner)
    for runner in gang:
        time.sleep(too_long_s)
        runner.resume()
    gang[1].save(1, hold=True)
    time.sleep(too_long_s)
    gang[1].release()
    time.sleep(1)
    moved = yard.move(gang, spec, 2)
    assert [exit_code(runner, 300) for runner in moved] == [0, 0]
    assert "resumed at step" in moved[0].log(1)
    assert examples.weights(moved[0].log(1)) == examples.undisturbed_ddp(yard, 400)


def test_ddp_with_two_processes_a_server_under_torchrun_is_paused_and_moved(yard):
    spec = examples.ddp(yard, steps=300)
    python, *program = spec.command
    torchrun = f"{python} -m torch.distributed.run --nproc-per-node=2 --nnodes=$WATTLEASE_SIZE"
    torchrun += " --node-rank=$WATTLEASE_RANK --master-addr=$MASTER_ADDR --master-port=$MASTER_PORT"
    spec = replace(spec, command=("sh", "-c", f"exec {torchrun} {shlex.join(program)}"))
    gang = yard.launch_gang(spec)
    eventually(lambda: scan(gang[0]).progress_s > 0.5, 120)
    pause(gang[1])
    time.sleep(1.5 * examples.COLLECTIVE_TIMEOUT_S)
    gang[1].resume()
    moved = yard.move(gang, spec, 1)
    assert [exit_code(runner, 300) for runner in moved] == [0, 0]
    assert moved[1].log(1).count("resumed at step") == 2
    assert examples.weights(moved[0].log(1)) == examples.weights(moved[1].log(1))


def test_ddp_dies_if_a_rank_is_frozen_instead(yard):
    """The reason for pausing between steps, and proof that the timeout above is real."""
    gang = yard.launch_gang(examples.ddp(yard, steps=10**6, pause="freeze"))
    eventually(lambda: scan(gang[0]).progress_s > 0.5, 120)
    pause(gang[1])
    assert exit_code(gang[0]) != 0 and "Timed out" in gang[0].log(1)


def test_ddp_under_torchrun_ends_the_same_though_a_worker_crashes_before_and_after_a_move(yard):
    spec = examples.with_restarts(replace(examples.ddp(yard, steps=600), servers=1))

    def crash_after_a_checkpoint(runner, name, number):
        eventually(lambda: scan(runner).progress_s > 0.5, 120)
        runner.save(number, hold=False)
        step = round(snapshot(runner, number).progress_s / 0.02)
        runner.acknowledge(number)
        runner.release()
        ranks = bytes(yard.work(name).parent)
        ours = [x for x in procfs.everything() if procfs.variable(x.pid, FOLDER_VARIABLE) == ranks]
        procfs.send([x for x in ours if procfs.variable(x.pid, "LOCAL_RANK") == b"1"], SIGKILL)
        eventually(lambda: runner.log(1).count(f"resumed at step {step}") == 2, 120)

    [runner] = yard.launch_gang(spec)
    crash_after_a_checkpoint(runner, "a", 1)
    [moved] = yard.move([runner], spec, 2)
    crash_after_a_checkpoint(moved, "moved0", 3)
    assert exit_code(moved, 300) == 0
    assert examples.weights(moved.log(1)) == examples.undisturbed_ddp(yard, 600)
