"""A slurmctld and one slurmd for each node name, on loopback."""

import os
import re
import socket
import subprocess
from pathlib import Path

from tests.runner.harness import eventually

CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
SlurmdLogFile={folder}/%n.log
TmpFS={folder}/%n
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=2
MinJobAge=3600
OverTimeLimit=5
ResvOverRun=5
KillWait=120
ResvEpilog={folder}/wattlease
"""


def slurm_version() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", subprocess.getoutput("squeue -V"))[:2]))


class RealSlurm:
    def __init__(
        self,
        folder: Path,
        nodes: list[str],
        *settings: str,
        asleep: tuple[str, ...] = (),
        cgroups: Path | None = None,
    ) -> None:
        """Without `cgroups`, a folder of v1's hierarchies, it makes no cgroup."""
        links = {name for _, name in socket.if_nameindex()}
        if not ({"near", "far"} <= links or {"br0", "v0", "v1"} <= links):
            raise RuntimeError("start Slurm only under test_real_slurm.py or cluster_up.sh")
        self.folder = folder
        named = tuple(line.partition("=")[0] + "=" for line in settings)
        usual = CONFIGURATION.format(folder=folder).splitlines()
        lines = [line for line in usual if not line.startswith(named)]
        for index, node in enumerate([*nodes, *asleep]):
            (folder / node).mkdir()
            address = f"NodeHostname=localhost NodeAddr=127.0.0.1 Port={17_000 + index}"
            lines.append(f"NodeName={node} {address} CPUs=2" + " State=CLOUD" * (node in asleep))
        lines.append("PartitionName=batch Nodes=ALL Default=YES State=UP")
        lines += [*settings, ""]
        (folder / "state").mkdir()
        (folder / "slurm.conf").write_text("\n".join(lines))
        plugin = "disabled" if slurm_version() >= (24, 11) and not cgroups else "cgroup/v1"
        place = f"CgroupMountpoint={cgroups}\n" if cgroups else ""
        (folder / "cgroup.conf").write_text(f"CgroupPlugin={plugin}\n{place}")
        os.environ["SLURM_CONF"] = str(folder / "slurm.conf")

        self.run("mungekey", "--create", f"--keyfile={folder}/munge.key")
        files = ("key-file", "key"), ("socket", "socket"), ("pid-file", "pid"), ("log-file", "log")
        paths = [f"--{option}={folder}/munge.{suffix}" for option, suffix in files]
        self.run("munged", "--force", f"--seed-file={folder}/munge.seed", *paths)
        self.run("slurmctld")
        for node in nodes:
            self.run("slurmd", "-N", node)
        states = "sinfo", "-hN", "-pbatch", "-o%t"
        eventually(lambda: self.run(*states).split().count("idle") == len(nodes), 60)

    def run(self, *command: str) -> str:
        return subprocess.check_output(command, cwd=self.folder, text=True)

    def submit(self, script: str, *options: str) -> str:
        return self.run("sbatch", "--parsable", "--exclusive", *options, f"--wrap={script}").strip()

    def show(self, job: str, field: str) -> str:
        found = re.search(rf"\b{field}=(\S*)", self.run("scontrol", "show", "job", job))
        return found[1] if found else ""

    def wait_for(self, state: str, *jobs: str, timeout_s: float = 30) -> None:
        for job in jobs:
            eventually(lambda job=job: self.show(job, "JobState") == state, timeout_s)

    def output(self, job: str) -> str:
        path = self.folder / f"slurm-{job}.out"
        return path.read_text() if path.exists() else ""
