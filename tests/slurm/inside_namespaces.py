"""Tests with real Slurm daemons. `test_real_slurm.py` runs them."""

import shlex
import subprocess
import time

from tests.jobs import examples
from tests.jobs.harness import eventually, pause, scan, stop
from tests.jobs.sites import command_line, real_cluster, shed
from tests.slurm.daemons import RealSlurm
from wattlease.adapters.slurm.commands import SlurmCommands
from wattlease.model.jobs import JobSpec
from wattlease.runtime import sitefile
from wattlease.runtime.jobs import procfs
from wattlease.runtime.sitefile.hosts import expand


def counter(name: str, to: int) -> str:
    return f"for i in $(seq {to}); do echo {name} $i; sleep 0.1; done"


def growing(slurm: RealSlurm, job: str, word: str = "", for_s: float = 1) -> bool:
    time.sleep(0.5)
    before = slurm.output(job).count(word)
    time.sleep(for_s)
    return slurm.output(job).count(word) > before


def test_the_runner_freezes_one_nodes_part_of_one_job_and_lets_go_thawed(yard):
    slurm = RealSlurm(yard.results, ["a", "b"])
    daemon = f"( ({counter('daemon-$SLURMD_NODENAME', 90)}) & )"
    script = f"trap '' TSTP; {daemon}; {counter('step-$SLURMD_NODENAME', 100)}"
    share = ("sbatch", "--parsable", "--nodes=2", f"--wrap=srun sh -c {shlex.quote(script)}")
    job, neighbour = slurm.run(*share).strip(), slurm.run(*share).strip()
    eventually(lambda: "step-b" in slurm.output(job) and "step-b" in slurm.output(neighbour))
    runner = yard.runner("b")
    runner.launch(yard.start(JobSpec("w", pause="freeze", external=f"slurm:{job}")))
    pause(runner)
    assert not growing(slurm, job, "step-b") and not growing(slurm, job, "daemon-b")
    assert growing(slurm, job, "step-a") and growing(slurm, neighbour, "step-b")
    assert scan(yard.runner("b")).paused and scan(runner).exit_code is None
    stop(runner)
    slurm.wait_for("COMPLETED", job)
    assert slurm.output(job).count("step-b") == 100


def test_a_hold_stops_later_jobs_too_and_ends_by_itself_without_killing_any(yard):
    slurm, commands = RealSlurm(yard.results, ["n1", "n2", "n3"]), SlurmCommands()
    commands.begin_hold(["n1", "n2", "n3"], for_s=15)
    comment = "two\nlines | wattlease:pause=freeze"
    slurm.submit("sleep 300", "--array=1-2", "--time=1-02:03", f"--comment={comment}")
    time.sleep(3)
    first, second = commands.pending()
    assert (second.handle, second.comment, second.limit_min) == ("1_2", comment, 1563)
    assert all(node.free for node in commands.nodes())

    [hold] = commands.holds()
    commands.admit(second, hold)
    [admitted] = eventually(commands.placed)
    assert admitted.handle == "1_2" and commands.pending() == [first]
    commands.set_limit(admitted, 2000, "a note")
    assert [(job.limit_min, job.admin_comment) for job in commands.placed()] == [(2000, "a note")]

    eventually(lambda: len(commands.placed()) == 2)
    time.sleep(65)  # Slurm looks for jobs past their reservation's end every 30 s.
    assert commands.holds() == [] and len(commands.placed()) == 2


def test_an_event_pauses_jobs_and_holds_the_queue_and_all_finish(yard, tmp_path):
    lammps = examples.lammps(yard, "slurm.dump", steps=50_000)
    mpi = "mpirun --allow-run-as-root --map-by node --bind-to none --mca btl self,tcp"
    mpi += " --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo "
    mpi += shlex.join(lammps.command[3:])
    rules = {"default": {"pause": "freeze", "weight": 1000}}
    with real_cluster(tmp_path, slurm=rules, jobs={"cgroups": False}) as box:
        site_file = tmp_path / "site.toml"
        site_file.write_text(sitefile.dumps(box.cluster.site))
        slurm = RealSlurm(yard.results, [server.name for server in box.cluster.site.servers])
        start_adapter = command_line(box, "slurm", f"--site={site_file}")
        adapter = subprocess.Popen(start_adapter)

        cheap = "--comment=wattlease:weight=1"
        gang = slurm.submit(mpi, "--nodes=2", "--ntasks=2", cheap)
        short = slurm.submit(counter("count", 450), "--time=1", cheap)
        spares = [slurm.submit("sleep 900") for _ in range(2)]
        eventually(lambda: box.client.jobs(state="running").total == 4)
        shed(box, servers=3, hold_s=100)
        eventually(lambda: "wattlease-lent" in slurm.show(short, "AdminComment"))
        eventually(SlurmCommands().holds)
        queued = [slurm.submit(counter("queued", 50)) for _ in range(3)]
        time.sleep(10)
        ranks = [process for process in procfs.everything() if process.name == "lmp"]
        assert [rank.state for rank in ranks] == ["T", "T"]
        for node in expand(slurm.show(gang, "NodeList")):
            assert any(procfs.has_variable(rank.pid, "SLURMD_NODENAME", node) for rank in ranks)
        legs = (yard.results / "melt.restart").stat().st_mtime_ns

        # Neither the hold nor the longer limit needs the adapter to stay alive.
        adapter.kill()
        adapter.wait()
        assert not growing(slurm, short, for_s=40)
        adapter = subprocess.Popen(start_adapter)
        assert not growing(slurm, short, for_s=40)
        assert (yard.results / "melt.restart").stat().st_mtime_ns == legs
        assert [slurm.show(job, "JobState") for job in queued] == ["PENDING"] * 3
        assert box.client.jobs().total == 4

        slurm.wait_for("COMPLETED", *queued, short, gang, timeout_s=240)
        assert slurm.output(short).split()[1::2] == [str(n) for n in range(1, 451)]
        assert slurm.show(short, "TimeLimit") in ("00:03:00", "00:04:00")
        assert box.client.event("event").verdict == "kept"
        assert eventually(lambda: not SlurmCommands().holds())
        slurm.run("scancel", *spares)
        assert eventually(lambda: box.client.jobs(state="running").total == 0)
        adapter.terminate()
        assert adapter.wait() == 0
        box.cluster.check()
    assert (yard.results / "slurm.dump").read_bytes() == examples.undisturbed_lammps(yard, 50_000)
