"""Real programs on a real cluster, through the command line and the API."""

import re
import shlex
import time
from collections.abc import Iterator
from contextlib import closing

import pytest
from msgspec.structs import replace

from tests.runner import examples
from tests.runner.harness import eventually, snapshot
from tests.runner.sites import real_cluster, shed, until, wattlease
from wattlease.model.jobs import JobSpec, ShardKey
from wattlease.runner.runner import ProcessRunner
from wattlease.shards.shipper import StoreShipper
from wattlease_lab.backends.local.sandbox import Sandbox

pytestmark = pytest.mark.full


@pytest.fixture
def box(yard, tmp_path) -> Iterator[Sandbox]:
    with real_cluster(tmp_path) as box:
        yield box
        box.cluster.check()


def submit(box: Sandbox, spec: JobSpec) -> None:
    words = ["--id=job", "--workload=w", f"--servers={spec.servers}", f"--pause={spec.pause}"]
    words += [f"--pause-within={spec.pause_s}s", f"--checkpoint={spec.checkpoint}"]
    words += [f"--env={name}={value}" for name, value in spec.env.items()]
    if rule := spec.on_exit:
        words += [f"--file={rule.files[0]}", f"--stop-file={rule.stop_file}"]
        words += [f"--resume={shlex.join(rule.resume)}", f"--check={shlex.join(rule.check)}"]
    wattlease(box, "job", "submit", *words, *spec.command)
    until(box, "job", state="running")


def output(box: Sandbox) -> str:
    return box.client.job_log("job").text


def pause_by_an_event(box: Sandbox, servers: int, for_s: float) -> None:
    # An event is admitted only with spare to cover faults. These are too valuable to be chosen.
    for id in ("spare-1", "spare-2"):
        box.client.submit_job(id, JobSpec("w", ("sleep", "900"), weight=1000, pause="freeze"))
        until(box, id, state="running")
    shed(box, servers, hold_s=for_s)
    until(box, "job", action="paused")
    time.sleep(3)
    before = output(box)
    time.sleep(for_s)
    assert output(box) == before and box.client.job("job").action == "paused"
    eventually(lambda: output(box) != before, 60)
    assert eventually(lambda: box.client.event("event").verdict == "kept")


def move(box: Sandbox) -> None:
    before = box.client.job("job")
    wattlease(box, "job", "move", "job")
    eventually(lambda: box.client.job("job").token > before.token, 90)
    after = until(box, "job", state="running")
    assert set(after.servers).isdisjoint(before.servers) and after.checkpoint.copies == 2


def test_lammps_goes_through_an_event_and_a_move_bit_for_bit(yard, box):
    submit(box, examples.lammps(yard, "job.dump", steps=50_000))
    pause_by_an_event(box, servers=1, for_s=10)
    move(box)
    until(box, "job", 300, state="done")
    assert "Loop time" in wattlease(box, "job", "logs", "job")
    assert (yard.results / "job.dump").read_bytes() == examples.undisturbed_lammps(yard, 50_000)


def test_ddp_outlasts_its_timeout_in_an_event_and_is_moved_bit_for_bit(yard, box):
    submit(box, examples.ddp(yard, steps=2000))
    eventually(lambda: "step 100 " in output(box), 120)
    pause_by_an_event(box, servers=2, for_s=3 * examples.COLLECTIVE_TIMEOUT_S)
    assert box.client.job("job").restarts == 0
    move(box)
    until(box, "job", 300, state="done")
    assert "resumed at step" in output(box)
    assert examples.weights(output(box)) == examples.undisturbed_ddp(yard, 2000)


DIES_IN_ITS_SECOND_SAVE = """
import os, runpy, torch
from pathlib import Path
real_save, results = torch.save, Path("{results}")
def save(state, path):
    assert not os.listdir(path.parent) or (results / "found torn files").touch()
    path.write_text("torn")
    if os.environ["WATTLEASE_RANK"] == "0" and (results / "die").exists():
        (results / "die").unlink()
        os.kill(os.getpid(), 9)
    real_save(state, path)
torch.save = save
runpy.run_path("{program}", run_name="__main__")
"""


@pytest.mark.parametrize("servers", [1, 2])
def test_ddp_under_torchrun_ends_the_same_though_a_worker_dies_in_mid_save(yard, box, servers):
    spec = examples.ddp(yard, steps=1500)
    python, program, *options = spec.command
    script = yard.folder / "dies.py"
    script.write_text(DIES_IN_ITS_SECOND_SAVE.format(results=yard.results, program=program))
    spec = replace(spec, command=(python, str(script), *options), servers=servers)
    box.client.submit_job("job", examples.with_restarts(spec))
    until(box, "job", state="running")
    eventually(lambda: "step 100 " in output(box), 120)
    box.client.checkpoint_job("job")
    eventually(lambda: box.client.job("job").checkpoint, 60)
    (yard.results / "die").touch()
    box.client.move_job("job")
    until(box, "job", 400, state="done")
    assert not any(yard.results.iterdir())
    assert examples.weights(output(box)) == examples.undisturbed_ddp(yard, 1500)


def test_a_gang_outlives_its_agents_and_is_checkpointed_by_the_next_ones(yard, box):
    submit(box, yard.stepper(servers=2, pause="step", pause_s=0.1))
    eventually(lambda: "step" in output(box))
    before = until(box, "job", action="none")
    box.begin_fault("kill", *before.servers)
    time.sleep(8)
    box.end_fault("kill", *before.servers)
    eventually(lambda: box.client.status().servers.silent == 0)
    wattlease(box, "job", "checkpoint", "job")
    checkpoint = eventually(lambda: box.client.job("job").checkpoint, 60)
    assert eventually(lambda: f"acknowledged {checkpoint.number}" in output(box))
    after = box.client.job("job")
    assert (after.token, after.restarts, after.state) == (before.token, 0, "running")
    wattlease(box, "job", "cancel", "job")
    until(box, "job", state="cancelled")
    assert all(
        ProcessRunner(box.disk(name) / "jobs", name).scan() is None for name in after.servers
    )


def test_an_instance_that_wakes_after_being_declared_dead_is_fenced_and_stopped(yard, box):
    submit(box, yard.stepper(pause="freeze"))
    eventually(lambda: "step" in output(box))
    wattlease(box, "job", "checkpoint", "job")
    first = eventually(lambda: box.client.job("job").checkpoint, 60)
    old = box.client.job("job")
    [server] = old.servers
    runner = ProcessRunner(box.disk(server) / "jobs", server)

    box.begin_fault("pause", server)
    eventually(lambda: "is silent" in box.client.job("job").why)
    assert box.client.job("job").token == old.token
    wattlease(box, "node", "declare-dead", server, "--yes")
    eventually(lambda: box.client.job("job").token > old.token, 60)
    [new] = until(box, "job", state="running").servers
    successor = ProcessRunner(box.disk(new) / "jobs", new)
    resumed = eventually(lambda: re.search(r"resumed at (\d+)", successor.log(1)))
    assert int(resumed[1]) == first.progress_s and runner.scan().exit_code is None

    # Its agent is still frozen, so do what it would on waking with a checkpoint order in hand.
    site = box.cluster.site
    keys = box.cluster.folders.credentials.cluster_key().issue(site, "agent", server)
    key = ShardKey(runner.scan().job, first.number + 1000, 0)
    runner.save(key.number, hold=False)
    folder, stores = snapshot(runner, key.number).folder, tuple(s.name for s in site.stores)
    with closing(StoreShipper(site, keys)) as shipper:
        upload = shipper.upload(key, old.token, folder, stores)
        assert upload.wait(30) and upload.fenced and upload.shard is None

    box.end_fault("pause", server)
    assert eventually(lambda: runner.scan() is None)
    assert box.client.job("job").checkpoint.number == first.number
    assert successor.scan().token > old.token


def test_lammps_ends_the_same_through_moves_as_it_starts_and_a_drain_as_it_ends(
    yard, box, monkeypatch
):
    script, end = yard.folder / "examples/lammps/in.melt", yard.results / "end"
    # Ranks that spin for each other take minutes on a busy machine.
    monkeypatch.setitem(examples.MPI_ON_LOOPBACK, "OMPI_MCA_mpi_yield_when_idle", "1")
    expected = examples.undisturbed_lammps(yard, 20_000)
    waits = f'shell "echo >> {end}; until [ -e stop ]; do sleep 0.1; done"\n'
    script.write_text(script.read_text().replace("write_dump", f"{waits}write_dump"))
    submit(box, examples.lammps(yard, "job.dump", steps=20_000))
    for _ in range(2):
        move(box)
        eventually(lambda: output(box))
    eventually(end.exists, 300)
    wattlease(box, "node", "drain", *until(box, "job", state="running").servers)
    done = until(box, "job", state="done")
    assert (end.read_text(), done.went_back) == ("\n", "")
    assert (yard.results / "job.dump").read_bytes() == expected
