"""Tests with real Slurm daemons. `test_real_slurm.py` runs them."""

import shlex
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

from msgspec.structs import replace

from tests.adapters.slurm.daemons import RealSlurm
from tests.adapters.slurm.fakes import DAY_S, World
from tests.runner import examples
from tests.runner.harness import eventually, pause, scan, stop
from tests.runner.sites import BASELINE_S, command_line, real_cluster, shed, wattlease
from wattlease.adapters.slurm.commands import SlurmCommands
from wattlease.adapters.slurm.holds import is_hold
from wattlease.adapters.slurm.parsing import NEXT_TASKS
from wattlease.adapters.slurm.ports import JobChange, SlurmReservation
from wattlease.config import sitefile
from wattlease.config.sitefile.hosts import expand
from wattlease.daemons.deputy import Deputy
from wattlease.model.api import EventRequest
from wattlease.model.jobs import JobSpec
from wattlease.model.slices import PERIOD_S, pattern_of
from wattlease.model.tasks import LendTime
from wattlease.model.views import EventView
from wattlease.runner import procfs
from wattlease.runner.slurm import step_daemons
from wattlease_lab.backends.local.sandbox import Sandbox

SITE_FILE = """
name = "one"
servers = [{ names = "g1", type = "gpu", hall = "a", hosts = "127.0.0.1" }]
server_types = [{ name = "gpu", idle_w = 1000, min_cap_w = 4000, peak_w = 7000 }]
workloads = [{ name = "w", server_type = "gpu", busy_w = 6000, slowdown = 0.5 }]
controllers = [{ name = "c", address = "127.0.0.1:1", api = "127.0.0.1:2" }]
relays = [{ name = "r1", address = "127.0.0.1:3" }, { name = "r2", address = "127.0.0.1:4" }]
stores = [
  { name = "s1", address = "127.0.0.1:5", hall = "a" },
  { name = "s2", address = "127.0.0.1:6", hall = "a" },
]
[slurm]
"""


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
    steps = counter("step-$0", 100)
    script = f"trap '' TSTP; {daemon}; exec env -i /bin/sh -c '{steps}' $SLURMD_NODENAME"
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


def holds() -> list[SlurmReservation]:
    found = SlurmCommands().reservations()
    return [each for each in found if is_hold(each) and each.ends_at > time.time()]


def test_a_hold_stops_later_jobs_too_and_ends_by_itself_without_killing_any(yard):
    slurm, commands = RealSlurm(yard.results, ["n1", "n2", "n3"]), SlurmCommands()
    commands.reserve("wattlease-test", ["n1", "n2", "n3"], time.time() - 1, time.time() + 15)
    comment = "two\nlines | wattlease:pause=freeze"
    slurm.submit("sleep 300", "--array=1-2", "--time=1-02:03", f"--comment={comment}")
    time.sleep(3)
    first, second = commands.pending()
    assert (second.handle, second.comment, second.limit_min) == ("1_2", comment, 1563)
    assert all(node.up and node.idle_cpus == 2 for node in commands.nodes())

    [hold] = holds()
    commands.change_job(second, JobChange(reservation=hold.name))
    [admitted] = eventually(commands.placed)
    assert admitted.handle == "1_2" and [job.handle for job in commands.pending()] == [first.handle]
    commands.change_job(admitted, JobChange("a note", 2000))
    assert [(job.limit_min, job.admin_comment) for job in commands.placed()] == [(2000, "a note")]

    eventually(lambda: len(commands.placed()) == 2)
    time.sleep(65)  # Slurm looks for jobs past their reservation's end every 30 s.
    assert holds() == [] and len(commands.placed()) == 2


class LiveSlurm(SlurmCommands):
    @property
    def now(self) -> float:
        return time.time()


class OnRealSlurm(World):
    """The fake cluster, which only says that it freezes jobs."""

    def __init__(self, **table) -> None:
        super().__init__(LiveSlurm(), **table)

    def run(self, seconds: int = 1) -> None:
        for _ in range(seconds):
            self.adapter.step(time.time())
            time.sleep(1)


def test_every_kind_of_limit_is_moved_and_outlasts_a_dead_adapter(yard):
    nodes = ["g1", "g2", "g3", "g4", "g5", "login1"]
    slurm = RealSlurm(yard.results, nodes, "PartitionName=short Nodes=g5 MaxTime=1")
    booking = ("ReservationName=class", "StartTime=now", "EndTime=now+40", "Users=root")
    slurm.run("scontrol", "create", "reservation", *booking, "Nodes=g1")
    booked = slurm.submit("sleep 900", "--reservation=class")
    stepped = slurm.submit("srun --time=1 sleep 900", "--array=5", "--nodelist=g2")
    (slurm.folder / "sleep.sh").write_text("#!/bin/sh\nsleep 900\n", "ascii")
    components = ("--time=9", "--nodelist=g3", ":", "--time=1", "--nodelist=login1")
    het = slurm.run("sbatch", "--parsable", *components, "sleep.sh").strip()
    hurried = ("--time=9", "--time-min=1", "--deadline=now+100", "--nodelist=g4")
    others = [slurm.submit("sleep 900", *each) for each in (hurried, ["--partition=short"])]
    jobs = [booked, stepped, het, str(int(het) + 1), *others]
    commands = SlurmCommands()
    eventually(lambda: len(commands.placed()) == 6 and commands.steps())

    world = OnRealSlurm(default={"pause": "freeze"})
    world.cluster.begin_event(110)
    world.run(4)
    time.sleep(107)
    world.restart()
    world.run(3)
    assert sorted(job.id for job in commands.placed()) == sorted(jobs)
    assert [step.limit_min for step in commands.steps()] == [3]
    limits = {job.id: (job.limit_min, job.admin_comment) for job in commands.placed()}
    assert [limits[job] for job in jobs[:4]] == [(3, ""), (None, ""), (11, ""), (3, "")]
    assert "limit_not_set" not in world.logged and "step_failed" not in world.logged


def test_an_agent_lends_time_for_an_adapter_that_is_dead(yard, tmp_path):
    slurm, commands = RealSlurm(yard.results, ["g1", "login1"]), SlurmCommands()
    ours = slurm.submit("srun --time=8 sleep 900", "--time=9", "--nodelist=g1")
    other = slurm.submit("sleep 900", "--time=9", "--nodelist=login1")
    eventually(lambda: len(commands.placed()) == 2 and commands.steps())
    (tmp_path / "site.toml").write_text(SITE_FILE, "ascii")
    deputy, task = Deputy(tmp_path / "site.toml", "g1"), LendTime(((0, 1800),))
    eventually(lambda: deputy.lend(task) or commands.steps()[0].limit_min > 8 + 30, 60)
    limits = {job.id: job.limit_min for job in commands.placed()}
    assert limits[ours] >= 9 + 30 and limits[other] == 9


def test_a_server_with_no_leader_lends_time_to_its_own_jobs(yard, tmp_path):
    soon = "SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1"
    slurm, commands = RealSlurm(yard.results, ["g1", "g2", "g3"], soon), SlurmCommands()
    assert commands.whole_job("999") == []
    (slurm.folder / "sleep.sh").write_text("#!/bin/sh\nsrun --het-group=1 sleep 900\n", "ascii")
    components = ("--time=9", "--nodelist=g2", ":", "--time=9", "--nodelist=g1")
    slurm.run("sbatch", "--parsable", *components, "sleep.sh")
    tasks = ("sbatch", "--time=9", "--wrap=srun --time=8 sleep 900")
    slurm.run(*tasks, "--array=1-2", "--nodelist=g3")
    eventually(lambda: len(commands.placed()) == 4 and len(commands.steps()) == 2, 90)
    running = {("g1", "2"), ("g3", "3"), ("g3", "4")}
    eventually(lambda: running <= {(it.node, it.job) for it in step_daemons(procfs.everything())})
    (tmp_path / "site.toml").write_text(SITE_FILE, "ascii")

    def lent():
        return sorted(job.nodes[0] for job in commands.placed() if job.limit_min > 9)

    for server, nodes in (("g1", ["g1", "g2"]), ("g3", ["g1", "g2", "g3", "g3"])):
        deputy = Deputy(tmp_path / "site.toml", server)
        deputy.cover(True, True, 0)
        deputy.cover(True, True, 10)
        eventually(lambda nodes=nodes: lent() == nodes, 90)
    eventually(lambda: all(step.limit_min > 8 for step in commands.steps()), 90)
    deputy.cover(False, False, 11)
    noted = ["g1", "g2"]
    eventually(
        lambda: sorted(x.nodes[0] for x in commands.placed() if x.admin_comment) == noted, 90
    )


def test_under_a_hold_the_queue_keeps_its_order_its_preemption_and_its_users(yard):
    preempting = "PreemptType=preempt/partition_prio", "PreemptMode=CANCEL"
    urgent = "PartitionName=urgent Nodes=ALL PriorityTier=9 PreemptMode=OFF"
    sizes = "MaxArraySize=100001", "MaxJobCount=200000", "PriorityType=priority/multifactor"
    slurm = RealSlurm(yard.results, ["g1", "g2"], *preempting, urgent, *sizes)
    guests = [slurm.submit("sleep 900", "--time=60") for _ in range(2)]
    slurm.wait_for("RUNNING", *guests)
    world, commands = OnRealSlurm(), SlurmCommands()
    world.cluster.book(DAY_S, 60)
    world.cluster.grants = 100
    world.run()
    oldest = slurm.run(
        "sbatch", "--parsable", "--uid=daemon", "-D/", "-o/dev/null", "--wrap=sleep 900"
    )
    slurm.submit("sleep 900", "--array=1-100000")
    assert [job.exclusive for job in sorted(commands.pending(), key=lambda job: job.seniority)] == [
        False,
        *[True] * NEXT_TASKS,
    ]
    slurm.run("scancel", guests[0])
    assert eventually(lambda: world.run() or slurm.show(oldest.strip(), "JobState") == "RUNNING")
    owner = slurm.submit("sleep 900", "--partition=urgent")
    assert eventually(lambda: world.run() or slurm.show(owner, "JobState") == "RUNNING", 60)
    assert "step_failed" not in world.logged


def test_no_start_suspends_a_job_into_a_booking(yard):
    suspending = "PreemptType=preempt/partition_prio", "PreemptMode=SUSPEND,GANG"
    urgent = "PartitionName=urgent Nodes=ALL PriorityTier=9 PreemptMode=OFF"
    slurm = RealSlurm(yard.results, ["g1", "g2"], *suspending, urgent)
    late, early = (slurm.submit("sleep 900", f"--time={minutes}") for minutes in (100, 30))
    slurm.wait_for("RUNNING", late, early)
    world = OnRealSlurm()
    world.cluster.book(150 * 60, 60)
    world.run()
    world.cluster.grants, world.cluster.most_servers = 100, 0
    first = slurm.submit("sleep 900", "--partition=urgent", "--time=80")
    eventually(lambda: world.run() or world.cluster.asked)
    world.cluster.most_servers = 1
    eventually(lambda: world.run() or slurm.show(early, "JobState") == "SUSPENDED", 120)
    assert [slurm.show(job, "JobState") for job in (late, first)] == ["RUNNING"] * 2

    world.cluster.most_servers = 0
    second = slurm.submit("sleep 900", "--partition=urgent", "--time=80")
    eventually(lambda: world.run() or world.cluster.asked[-1][2] > 150 * 60)
    world.run(3)
    assert slurm.show(second, "JobState") == "PENDING"
    world.cluster.most_servers = 1
    eventually(lambda: world.run() or slurm.show(late, "JobState") == "SUSPENDED", 120)


def test_granted_jobs_keep_to_their_own_reservations_and_out_of_others(yard):
    slurm = RealSlurm(yard.results, ["g1", "g2", "g3", "g4", "g5"])
    booking = ("ReservationName=class", "StartTime=now", "Duration=9-0", "Users=root")
    slurm.run("scontrol", "create", "reservation", *booking, "Nodes=g[1-2]")
    world = OnRealSlurm()
    world.cluster.book(DAY_S, 60)
    world.run()
    member = slurm.submit("sleep 900", "--reservation=class", "--exclude=g1")
    outsider = slurm.submit("sleep 900")
    (slurm.folder / "sleep.sh").write_text("#!/bin/sh\nsleep 900\n", "ascii")
    het = slurm.run("sbatch", "--parsable", "--exclusive", ":", "--exclusive", "sleep.sh").strip()
    world.run(3)
    assert SlurmCommands().placed() == []
    world.cluster.grants = 100
    assert eventually(lambda: world.run() or len(SlurmCommands().placed()) == 4, 90)
    world.run(2)
    jobs = {job.id: job for job in SlurmCommands().placed()}
    assert (jobs[member].nodes, jobs[member].reservation) == (("g2",), "class")
    assert {jobs[id].nodes[0] for id in (outsider, het, str(int(het) + 1))} == {"g3", "g4", "g5"}
    assert jobs.pop(member).admin_comment == "wattlease-excluded=g1"
    assert {job.admin_comment for job in jobs.values()} == {"wattlease-excluded="}


@contextmanager
def adapted_site(yard, logs: Path) -> Iterator[tuple[Sandbox, RealSlurm, list[str]]]:
    """A real cluster, a real Slurm on its servers, and the command that starts the adapter."""
    rules = {"default": {"pause": "freeze", "weight": 1000}}
    with real_cluster(logs, slurm=rules, jobs={"cgroups": False}) as box:
        site_file = logs / "site.toml"
        site_file.write_text(sitefile.dumps(box.cluster.site), "utf-8")
        slurm = RealSlurm(yard.results, [server.name for server in box.cluster.site.servers])
        yield box, slurm, command_line(box, "slurm", f"--site={site_file}")


def book(box: Sandbox, in_s: float, **amount: float) -> EventView:
    start = datetime.now(UTC) + timedelta(seconds=in_s)
    return box.client.submit_event(EventRequest(f"in-{in_s}", 10, 1800, start=start, **amount))


def test_a_far_booking_holds_only_the_jobs_that_could_break_it(yard, tmp_path):
    with adapted_site(yard, tmp_path) as (box, slurm, start_adapter):
        subprocess.Popen(start_adapter)
        eventually(lambda: not box.client.status().scheduler_silent)
        time.sleep(BASELINE_S)
        # Eight servers can meet this if no more than three of them cannot be frozen.
        assert book(box, 20 * DAY_S, limit_mw=0.031).result == "accepted"
        eventually(holds)
        slurm.wait_for("COMPLETED", slurm.submit("true", "--time=2"), timeout_s=10)

        whole = "--comment=wattlease:pause=never"
        share = ("sbatch", "--parsable", "--time=30-0", whole, "--wrap=sleep 900")
        shared = [slurm.run(*share).strip() for _ in range(16)]
        slurm.wait_for("RUNNING", shared[0])
        time.sleep(20)
        assert len(slurm.run("squeue", "-h", "--states=PENDING").splitlines()) >= 8
        assert not box.client.status().at_risk
        slurm.wait_for("COMPLETED", slurm.submit("true", "--time=2"), timeout_s=45)
        slurm.run("scancel", *shared)

        # Their ends are staggered, so the gang's nodes are never all free by chance.
        blockers = [slurm.submit(f"sleep {8 + 2 * n}", "--time=1") for n in range(8)]
        slurm.wait_for("RUNNING", *blockers)
        gang = slurm.submit("srun sleep 900", "--nodes=3", "--time=30-0")
        slurm.submit("sleep 11", "--time=2", "--array=1-200")
        slurm.wait_for("RUNNING", gang, timeout_s=90)

        box.client.cancel_event(f"in-{20 * DAY_S}")
        assert eventually(lambda: not holds()) and slurm.show(gang, "JobState") == "RUNNING"
        assert eventually(lambda: box.client.jobs(state="done").total >= 8)
        assert box.client.jobs(state="cancelled").total == 0
        assert not [line for line in box.client.audit().items if "job" in line.action]


def test_with_the_adapter_down_status_says_so_and_holds_stay(yard, tmp_path):
    with adapted_site(yard, tmp_path) as (box, slurm, start_adapter):
        adapter = subprocess.Popen(start_adapter)
        eventually(lambda: not box.client.status().scheduler_silent)
        time.sleep(BASELINE_S)
        assert book(box, DAY_S, limit_mw=0.04).result == "accepted"
        eventually(holds)
        adapter.kill()
        eventually(lambda: box.client.status().scheduler_silent)
        assert "adapter is not reporting" in wattlease(box, "status")

        long = slurm.submit("sleep 900", "--time=2-0")
        short = [slurm.submit("sleep 900", "--time=20") for _ in range(4)]
        slurm.wait_for("RUNNING", *short, timeout_s=45)
        assert slurm.show(long, "JobState") == "PENDING"
        assert book(box, 15, limit_mw=0.015).result == "refused"

        subprocess.Popen(start_adapter)
        eventually(lambda: not box.client.status().scheduler_silent)
        slurm.wait_for("RUNNING", long)
        assert eventually(lambda: box.client.jobs(state="running").total == 5)


def test_jobs_that_say_nothing_are_sliced_together_on_a_shared_node(yard):
    slurm = RealSlurm(yard.results, ["g1"])
    share = ("sbatch", "--parsable", f"--wrap={counter('count', 9000)}")
    jobs = [slurm.run(*share).strip() for _ in range(2)]
    eventually(lambda: all(map(slurm.output, jobs)))
    world = OnRealSlurm()
    world.run()
    [view] = world.cluster.live
    assert (view.spec.pause, view.spec.external) == ("slice", f"slurm:{','.join(jobs)}")
    runner = yard.runner("g1")
    runner.launch(replace(yard.start(view.spec), pattern=pattern_of(view.spec)))
    pause(runner)
    before = [slurm.output(job).count("count") for job in jobs]
    time.sleep(4 * PERIOD_S)
    for job, count in zip(jobs, before, strict=True):
        assert 0.1 < (slurm.output(job).count("count") - count) * 0.1 / (4 * PERIOD_S) < 0.5
    stop(runner)
    assert all(growing(slurm, job) for job in jobs)


def test_an_event_pauses_jobs_and_holds_the_queue_and_all_finish(yard, tmp_path):
    lammps = examples.lammps(yard, "slurm.dump", steps=50_000)
    mpi = "mpirun --allow-run-as-root --map-by node --bind-to none --mca btl self,tcp"
    mpi += " --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo "
    mpi += shlex.join(lammps.command[3:])
    with adapted_site(yard, tmp_path) as (box, slurm, start_adapter):
        adapter = subprocess.Popen(start_adapter)

        cheap = "--comment=wattlease:weight=1"
        gang = slurm.submit(mpi, "--nodes=2", "--ntasks=2", cheap)
        short = slurm.submit(counter("count", 450), "--time=1", cheap)
        spares = [slurm.submit("sleep 900") for _ in range(2)]
        eventually(lambda: box.client.jobs(state="running").total == 4)
        shed(box, servers=3, hold_s=100)
        eventually(lambda: "wattlease-lent" in slurm.show(short, "AdminComment"))
        eventually(holds)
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
        assert eventually(lambda: not holds())
        slurm.run("scancel", *spares)
        assert eventually(lambda: box.client.jobs(state="running").total == 0)
        adapter.terminate()
        assert adapter.wait() == 0
        box.cluster.check()
    assert (yard.results / "slurm.dump").read_bytes() == examples.undisturbed_lammps(yard, 50_000)
