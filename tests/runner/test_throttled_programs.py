"""Unmodified programs at a quarter of their speed, while their real daemons die and hang."""

import re
import shlex
import shutil
import subprocess
from importlib.util import find_spec
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner import examples
from tests.runner.harness import eventually, exit_code, job_python, steps
from tests.runner.slices import Servers, workers
from wattlease.model.jobs import JobSpec

pytestmark = pytest.mark.full

TIMEOUT_S = examples.COLLECTIVE_TIMEOUT_S
HEARTBEAT_S = 5
"""torchrun's. It takes a node for dead once it has missed three."""
ALONE = "--nproc-per-node=2", "--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0"


def ddp(yard, steps=10**9, stop_file="stop"):
    script, stop = yard.folder / "plain_ddp.py", yard.results / stop_file
    return str(script), str(TIMEOUT_S), str(steps), str(stop)


def gang(yard, command):
    libraries = str(Path(find_spec("torch").origin).parents[1])
    return JobSpec("w", command, 2, env={"PYTHONPATH": libraries, "GLOO_SOCKET_IFNAME": "lo"})


def torchrun():
    return job_python(), "-m", "torch.distributed.run", "--local-addr=127.0.0.1"


def train(yard, servers, command, hold_s):
    spec, first = gang(yard, command), servers.runners[0]
    servers.launch(spec)
    eventually(lambda: steps(first), 120)
    before = steps(first)
    servers.hold(workers("plain_ddp.py", yard.folder, 2), hold_s)
    assert steps(first) > before
    assert ends_as_undisturbed_ddp(yard, servers.runners, spec)


def ends_as_undisturbed_ddp(yard, runners, spec):
    (yard.results / "stop").touch()
    assert {exit_code(runner) for runner in runners} == {0}, runners[0].log(1)
    command = *torchrun(), *ALONE, *ddp(yard, steps(runners[0]), "never")
    undisturbed = subprocess.check_output(command, env=spec.env, cwd=Path("/"), text=True)
    return {examples.weights(each.log(1)) for each in runners} == {examples.weights(undisturbed)}


def test_ddp_with_a_short_timeout_ends_with_the_same_weights(yard, tmp_path):
    servers = Servers(yard, tmp_path, "ab", cgroups=True)
    train(yard, servers, (job_python(), *ddp(yard)), 6 * TIMEOUT_S)


def test_torchrun_misses_no_heartbeats_and_ends_with_the_same_weights(yard, tmp_path):
    servers = Servers(yard, tmp_path, "ab", cgroups=False)
    meeting = "--nnodes=2 --rdzv-backend=c10d --rdzv-endpoint=$MASTER_ADDR:$MASTER_PORT"
    meeting += " --rdzv-conf=is_host=$((WATTLEASE_RANK == 0))"
    script = f"exec {shlex.join(torchrun())} {meeting} {shlex.join(ddp(yard))}"
    train(yard, servers, ("sh", "-c", script), 9 * HEARTBEAT_S)


@pytest.mark.parametrize("cgroups", [True, False], ids=["quota", "signals"])
def test_lammps_on_mpi_ends_bit_for_bit_the_same(yard, tmp_path, cgroups):
    servers = Servers(yard, tmp_path, "a", cgroups)
    [runner] = servers.runners
    servers.launch(replace(examples.lammps(yard, "held.dump", 10**9), checkpoint="none"))
    eventually(lambda: "on 2 procs" in runner.log(1))
    servers.hold(workers("lmp", yard.folder, 2), 20)
    assert ends_as_undisturbed_lammps(yard, runner)


def ends_as_undisturbed_lammps(yard, runner):
    work = yard.folder / "a/jobs/ranks/1-1/work"
    (work / "stop").touch()
    assert exit_code(runner) == 0
    done = int(re.findall(r"^ *(\d+) .*\nLoop time", runner.log(1), re.MULTILINE)[-1])
    # From a restart file that is at the last step, the same command only writes the result.
    (again := yard.folder / "again").mkdir()
    shutil.copy(work / "melt.restart", again)
    finish = examples.lammps(yard, "held.dump", done)
    as_root = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    env = {"PATH": "/usr/bin:/bin"} | finish.env | as_root
    said = subprocess.check_output(finish.command, cwd=again, env=env, text=True)
    assert "Loop time" not in said
    return (yard.results / "held.dump").read_bytes() == examples.undisturbed_lammps(yard, done)
