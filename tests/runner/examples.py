"""The programs in examples/, as jobs that talk only over loopback."""

import re
import shlex
import subprocess
import tempfile
from pathlib import Path

from msgspec.structs import replace

from tests.runner.harness import Yard, job_python
from wattlease.model.jobs import ExitCheckpoint, JobSpec

COLLECTIVE_TIMEOUT_S = 5
MPI_ON_LOOPBACK = {
    "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
}


def mpi_env(yard: Yard) -> dict[str, str]:
    """Open MPI names its folder by process id, which a test in another namespace may have too."""
    return MPI_ON_LOOPBACK | {"OMPI_MCA_orte_tmpdir_base": str(yard.results)}


def lammps(yard: Yard, result: str, steps: int, workload: str = "w") -> JobSpec:
    script = yard.folder / "examples/lammps/in.melt"
    command = ("mpirun", "-np", "2", "lmp", "-in", str(script), "-var", "steps", str(steps))
    command += ("-var", "result", str(yard.results / result))
    check = yard.check("lammps", "melt.restart")
    rule = ExitCheckpoint(("melt.restart",), command, stop_file="stop", check=check)
    return JobSpec(
        workload, command, pause="freeze", checkpoint="exit", on_exit=rule, env=mpi_env(yard)
    )


def undisturbed_lammps(yard: Yard, steps: int) -> bytes:
    """Run with no part of wattlease near it."""
    spec = lammps(yard, "undisturbed.dump", steps)
    as_root = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    with tempfile.TemporaryDirectory() as folder:
        env = {"PATH": "/usr/bin:/bin"} | spec.env | as_root
        subprocess.run(spec.command, cwd=folder, env=env, check=True, capture_output=True)
    return (yard.results / "undisturbed.dump").read_bytes()


def ddp(yard: Yard, steps: int, pause="step", workload: str = "w") -> JobSpec:
    command = (job_python(), str(yard.folder / "examples/ddp/train.py"), f"--steps={steps}")
    command += (f"--timeout-s={COLLECTIVE_TIMEOUT_S}",)
    env = yard.env | {"GLOO_SOCKET_IFNAME": "lo"}
    pause_s = 0.5 if pause == "step" else 0.0
    return JobSpec(workload, command, 2, pause=pause, pause_s=pause_s, checkpoint="api", env=env)


def with_restarts(spec: JobSpec) -> JobSpec:
    """The same program as two workers in all, which torchrun starts again if one dies."""
    python, *program = spec.command
    torchrun = (
        f"{python} -m torch.distributed.run --max-restarts=3 --nnodes={spec.servers} "
        f"--nproc-per-node={2 // spec.servers} --local-addr=127.0.0.1 --rdzv-backend=c10d "
        "--rdzv-endpoint=127.0.0.1:$WATTLEASE_PORT --rdzv-conf=is_host=$((WATTLEASE_RANK == 0))"
    )
    # Restarted workers otherwise find their predecessors' addresses in torchrun's store.
    env = spec.env | {"TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1"}
    return replace(spec, command=("sh", "-c", f"exec {torchrun} {shlex.join(program)}"), env=env)


def undisturbed_ddp(yard: Yard, steps: int) -> str:
    """Under torchrun, where `wattlease.job` does nothing."""
    spec = ddp(yard, steps)
    python, script, *_ = spec.command
    torchrun = (python, "-m", "torch.distributed.run", "--nproc-per-node=2")
    meeting = ("--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1")
    command = (*torchrun, *meeting, script, f"--steps={steps}", "--step-s=0")
    return weights(subprocess.check_output(command, env=spec.env, cwd=Path("/"), text=True))


def weights(log: str) -> str:
    return re.findall(r"weights ([0-9a-f]{64})", log)[-1]
