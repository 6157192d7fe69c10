"""Tests with real Slurm daemons. `test_real_slurm.py` runs them."""

import os
import pwd
import re
import shlex
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

from tests.adapters.slurm.daemons import RealSlurm, slurm_version
from tests.adapters.slurm.fakes import DAY_S, OVERTIME_S, World
from tests.ports import gang_ports
from tests.runner import examples
from tests.runner.harness import REPOSITORY, eventually, pause, scan, stop, throttle
from tests.runner.sites import BASELINE_S, SCENARIO, command_line, wattlease
from wattlease.adapters.common.seat import SeatNote
from wattlease.adapters.slurm.commands import SlurmCommands
from wattlease.adapters.slurm.holds import is_hold
from wattlease.adapters.slurm.notes import note_of
from wattlease.adapters.slurm.parsing import LIMIT_CHECK_S, NEXT_TASKS, STEP_MANAGERS_FROM
from wattlease.adapters.slurm.ports import JobChange, QueueEntry, SlurmReservation
from wattlease.adapters.slurm.steps import LIFTED, own_min
from wattlease.config import sitefile
from wattlease.model.api import EventRequest
from wattlease.model.hosts import expand
from wattlease.model.jobs import JobSpec
from wattlease.model.views import EventView
from wattlease.runner import procfs
from wattlease_lab.backends.local.cluster import Options
from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.scenario.schema import parse

NEVER = "--comment=wattlease:pause=never"
CHEAP = "--comment=wattlease:weight=1"
SLICES_SAVE_MW = 0.0036
"""For each server."""
LAMMPS_STEPS = 20_000
CHECK_S = LIMIT_CHECK_S + 30
"""Slurm has ended a job this long after its time ran out, with room for a busy machine."""


REST = "for _ in 1 2 3 4 5 6 7 8 9; do sleep 0.01; done"
"""A tenth of a second, in sleeps that are much shorter than a slice, so that slices slow it."""


def counter(name: str, to: int) -> str:
    return f"for i in $(seq {to}); do echo {name} $i; {REST}; done"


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
    slurm = RealSlurm(yard.results, ["n1", "n2", "n3", "n4"], "ResvOverRun=0")
    commands = SlurmCommands()
    commands.reserve("wattlease-test", ["n1", "n2", "n3"], time.time() - 1, time.time() + 25)
    booking = ("ReservationName=plain", "StartTime=now", "EndTime=now+30", "Users=root")
    slurm.run("scontrol", "create", "reservation", *booking, "Nodes=n4")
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

    # This job's death shows that Slurm has looked for jobs past their reservations' ends.
    witness = slurm.submit("sleep 300", "--reservation=plain")
    slurm.wait_for("TIMEOUT", witness, timeout_s=30 + CHECK_S)
    slurm.wait_for("RUNNING", first.handle, second.handle)
    assert holds() == []


class LiveSlurm(SlurmCommands):
    @property
    def now(self) -> float:
        return time.time()


class OnRealSlurm(World):
    """The fake cluster, which only says that it pauses jobs."""

    def __init__(self, **table) -> None:
        super().__init__(LiveSlurm(), **table)

    def run(self, seconds: int = 1, adapter: bool = True) -> None:
        for _ in range(seconds):
            for each in filter(None, (adapter and self.adapter, self.standby)):
                each.step(time.time())
            time.sleep(1)


def test_every_kind_of_limit_outlasts_dead_adapters_and_is_then_moved(yard):
    nodes = ["g1", "g2", "g3", "g4", "g5", "login1", "login2"]
    short, strict = "short Nodes=g5 MaxTime=1", "strict Nodes=login2 OverTimeLimit=0"
    slurm = RealSlurm(yard.results, nodes, f"PartitionName={short}", f"PartitionName={strict}")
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
    before = {job.id: job.limit_min for job in commands.placed()}

    world = OnRealSlurm()
    world.run(2)
    assert {job.id: job.limit_min for job in commands.placed()} == before
    # No adapter sees this event begin. The witness has no overtime, and started last.
    world.cluster.begin_event(600)
    witness = slurm.submit("sleep 900", "--partition=strict", "--time=1")
    slurm.wait_for("TIMEOUT", witness, timeout_s=60 + CHECK_S)
    slurm.wait_for("RUNNING", *jobs, timeout_s=0)
    world.cluster.cancel(0)
    world.restart()
    world.run(3)
    after = {job.id: job for job in commands.placed()}
    lent_min = note_of(after[het]).lent_min
    assert 2 <= lent_min <= 3 and list(map(own_min, commands.steps())) == [1 + lent_min]
    assert [after[job].limit_min for job in jobs] == [
        1 + lent_min,
        None,
        *(before[job] + lent_min for job in jobs[2:]),
    ]
    assert all(after[job].ends_at > time.time() for job in jobs) and not after[booked].reservation
    assert "limit_not_set" not in world.logged and "step_failed" not in world.logged


def test_a_job_leaves_its_reservation_only_once_that_has_really_ended(yard):
    slurm = RealSlurm(yard.results, ["g1"], "PartitionName=booked Nodes=g1 ReqResv=YES")
    booking = ("ReservationName=class", "StartTime=now", "EndTime=now+40", "Users=root")
    slurm.run("scontrol", "create", "reservation", *booking, "Nodes=g1", "Flags=IGNORE_JOBS")
    job = slurm.submit("sleep 900", "--reservation=class", "--partition=booked", "--time=600")
    slurm.wait_for("RUNNING", job)
    world = OnRealSlurm()
    world.cluster.begin_event(600)
    eventually(lambda: world.run() or slurm.show(job, "TimeLimit") == "10:05:00")
    world.cluster.cancel(0)
    slurm.run("scontrol", "update", "ReservationName=class", "EndTime=now+45")
    extended_at = time.time()
    eventually(lambda: world.run() or slurm.show(job, "Reservation") != "class", 45 + CHECK_S)
    assert time.time() > extended_at + 40
    assert slurm.show(job, "TimeLimit") in ("00:06:00", "00:07:00")
    assert world.logged.count("limit_not_set") <= 1  # Its partition refuses the first way.
    world.run(int(LIMIT_CHECK_S))
    assert world.registered() == [(f"slurm:{job}", "g1", "slice")]


def test_a_standby_lends_time_for_an_adapter_that_is_dead(yard):
    slurm, commands = RealSlurm(yard.results, ["g1", "login1"]), SlurmCommands()
    slurm.run("scontrol", "update", "NodeName=g1", "Comment=new fans")
    ours = slurm.submit("srun --time=8 sleep 900", "--time=9", "--nodelist=g1")
    other = slurm.submit("sleep 900", "--time=9", "--nodelist=login1")
    eventually(lambda: len(commands.placed()) == 2 and commands.steps())
    world = OnRealSlurm()
    world.add_standby()
    world.run(2)
    world.cluster.begin_event(1800)
    eventually(lambda: world.run(adapter=False) or own_min(commands.steps()[0]) >= 8 + 5, 60)
    limits = {job.id: job.limit_min for job in commands.placed()}
    assert limits[ours] >= 9 + 5 and limits[other] == 9 and holds()
    assert commands.node_comments()["g1"].startswith("new fans wattlease-adapter=second,")


def test_with_no_leader_a_standby_lends_time_to_every_job(yard):
    slurm, commands = RealSlurm(yard.results, ["g1", "login1", "g3"]), SlurmCommands()
    (slurm.folder / "sleep.sh").write_text("#!/bin/sh\nsrun --het-group=1 sleep 900\n", "ascii")
    components = ("--time=9", "--nodelist=login1", ":", "--time=9", "--nodelist=g1")
    slurm.run("sbatch", "--parsable", *components, "sleep.sh")
    tasks = ("sbatch", "--time=9", "--wrap=srun --time=8 sleep 900")
    slurm.run(*tasks, "--array=1-2", "--nodelist=g3")
    eventually(lambda: len(commands.placed()) == 4 and len(commands.steps()) == 2, 90)
    world = OnRealSlurm()
    world.add_standby()
    world.run(2)
    world.cluster.down = True

    def lent() -> list[bool]:
        steps = [own_min(step) > 8 for step in commands.steps()]
        return [job.limit_min > 9 for job in commands.placed()] + steps

    eventually(lambda: world.run(adapter=False) or lent() == [True] * 6, 90)


def test_a_heterogeneous_step_outlasts_its_limit_until_an_adapter_sees_that_it_had_its_time(yard):
    slurm, commands = RealSlurm(yard.results, ["g1", "g2", "login1"]), SlurmCommands()
    part = "--time=1 --nodes=1 --ntasks=1 sleep 900"
    job = slurm.submit(f"srun {part} : {part}; echo ended; sleep 900", "--nodelist=g1,g2")
    eventually(lambda: len(commands.steps()) == 2)
    witness = slurm.submit(f"srun {part}", "--nodelist=login1")
    world = OnRealSlurm()
    world.run(2)
    assert world.registered() == [(f"slurm:{job}", "g1", "g2", "slice")]
    slurm.wait_for("FAILED", witness, timeout_s=60 + CHECK_S)
    assert slurm.run("squeue", "--steps", "-ho%i").count(f"{job}.0") == 2
    # The step is given the time that no adapter watched, so the wait for its end is cut short.
    [step] = commands.steps()
    commands.end_step(step, 1)
    eventually(lambda: "ended" in slurm.output(job), CHECK_S)
    assert slurm.show(job, "JobState") == "RUNNING"


def test_a_limit_that_is_raised_into_a_booking_is_put_back_unless_it_is_granted(yard):
    slurm = RealSlurm(yard.results, ["g1"])
    job = slurm.submit("sleep 900", "--time=10")
    slurm.wait_for("RUNNING", job)
    world = OnRealSlurm()
    world.cluster.book(DAY_S, 60)
    world.run()
    for world.cluster.grants, limit in ((0, "00:10:00"), (1, "2-00:00:00")):
        slurm.run("scontrol", "update", f"JobId={job}", "TimeLimit=2-0")
        world.run(2)
        assert slurm.show(job, "TimeLimit") == limit
    assert len(world.cluster.asked) == 2


def test_a_job_that_is_cancelled_is_sliced_while_it_saves(yard):
    slurm = RealSlurm(yard.results, ["g1"], "KillWait=150")
    handler = f"{counter('saving', 40)}; echo saved; exit"
    job = slurm.submit(f"trap {shlex.quote(handler)} TERM; {counter('count', 9000)}")
    eventually(lambda: slurm.output(job))
    world = OnRealSlurm(default={"pause": "freeze"})
    world.run()
    [view] = world.cluster.live
    runner = yard.runner("g1")
    runner.launch(yard.start(view.spec))
    throttle(runner)
    began = time.monotonic()
    slurm.run("scancel", job)
    world.run(3)
    assert slurm.show(job, "JobState") == "COMPLETING" and world.cluster.live == [view]
    eventually(lambda: "saved" in slurm.output(job), 90)
    assert time.monotonic() - began > 2 * 4
    eventually(lambda: world.run() or not world.cluster.live)


def with_prolog(folder: Path, own: Path | str = "") -> str:
    """The line of slurm.conf. Slurm gives a prolog no environment in which to find the cluster."""
    ours = (Path(__file__).parents[3] / "deploy/wattlease-slurm-prolog").read_text("utf-8")
    variables = f"SLURM_CONF={folder}/slurm.conf PATH={shlex.quote(os.environ['PATH'])}"
    ours = ours.replace("\nSITE_PROLOG=", f"\nSITE_PROLOG={own}")
    installed = folder / "wattlease"
    installed.write_text(ours.replace("export PATH", f"export {variables}"), "utf-8")
    installed.chmod(0o755)
    return f"PrologSlurmctld={installed}"


def test_the_prolog_stops_the_starts_that_get_past_a_hold(yard):
    slurm = RealSlurm(yard.results, ["g1", "g2", "g3", "g4", "g5"], with_prolog(yard.results))
    booking = ("ReservationName=repairs", "StartTime=now", "Duration=9-0", "Users=root")
    slurm.run("scontrol", "create", "reservation", *booking, "Nodes=g1", "Flags=MAINT")
    world, script = OnRealSlurm(), "echo begun; sleep 900"
    free = slurm.submit(script, "--array=1")
    eventually(lambda: world.run() or slurm.output(f"{free}_1"), 20)

    early = slurm.submit(script, "--no-requeue")
    slurm.wait_for("CONFIGURING", early)
    world.cluster.begin_event(1800)
    world.run()
    maintaining = slurm.submit(script, "--no-requeue", "--reservation=repairs")
    naming = slurm.submit(script, f"--reservation={holds()[0].name}", "--exclude=g1")
    slurm.wait_for("CONFIGURING", maintaining, naming)
    world.run(2)
    # The last can be requeued, and frees its node once the prolog's patience is over.
    slurm.wait_for("PENDING", naming, timeout_s=90)
    slurm.wait_for("CONFIGURING", early, maintaining, timeout_s=0)
    assert not any(map(slurm.output, (early, maintaining, naming)))
    world.cluster.grants = 2
    eventually(lambda: world.run() or all(map(slurm.output, (early, maintaining))))


def test_with_no_adapter_the_prolog_lets_a_job_start(yard):
    slurm = RealSlurm(yard.results, ["g1"], with_prolog(yard.results))
    slurm.wait_for("COMPLETED", slurm.submit("true"), timeout_s=90)


def test_with_no_adapter_the_prolog_stops_only_a_job_that_could_meet_a_hold(yard):
    slurm = RealSlurm(yard.results, ["g1", "g2", "elsewhere"], with_prolog(yard.results))
    world = OnRealSlurm()
    world.cluster.book(7200, 600)
    world.run()
    short = slurm.submit("true", "--time=5", "--nodelist=g2")
    outside = slurm.submit("true", "--nodelist=elsewhere")
    naming = slurm.submit("echo begun", "--no-requeue", f"--reservation={holds()[0].name}", "-wg1")
    slurm.wait_for("CONFIGURING", naming)
    patient_until = time.time() + 40
    slurm.wait_for("COMPLETED", short, outside, timeout_s=120)
    time.sleep(max(patient_until - time.time(), 0))
    assert slurm.show(naming, "JobState") == "CONFIGURING"
    world.cluster.grants = 1
    eventually(lambda: world.run() or slurm.output(naming), 60)


def test_with_every_adapter_dead_slurmctld_has_a_job_lent_the_events_that_it_meets(yard):
    slurm = RealSlurm(yard.results, ["g1"], with_prolog(yard.results))
    world = OnRealSlurm()
    slurm.submit("sleep 900", "--time=1", "--array=1")
    eventually(lambda: world.run() or world.cluster.live, 60)
    world.cluster.book(30, 1800)
    eventually(lambda: world.run() or "wattlease-events" in str(world.slurm.node_comments()))
    [before] = world.slurm.placed()
    for loans in (1, 2):
        least_min = before.limit_min + loans
        eventually(lambda n=least_min: time.sleep(1) or world.slurm.placed()[0].limit_min >= n, 240)
    [job] = world.slurm.placed()
    note = note_of(job)
    assert (note.limit_min, note.lent_min) == (job.limit_min, job.limit_min - 1)
    assert 60 * note.lent_min <= time.time() - world.cluster.windows[0][0] + 62


def test_with_every_adapter_dead_a_slowed_job_outlasts_its_reservation(yard):
    """Overtime is cut to a minute once the adapter is dead, so that the witness is killed soon."""
    nodes, demanding = ["g1", "g2", "g3", "g4", "outside"], "booked Nodes=g3 ReqResv=YES"
    slurm = RealSlurm(yard.results, nodes, with_prolog(yard.results), f"PartitionName={demanding}")
    booking = ("ReservationName=class", "StartTime=now", "Duration=60", "Users=root", "Nodes=ALL")
    slurm.run("scontrol", "create", "reservation", *booking)
    kinds = ["-wg1"], ["-wg2", "--time=600", "--array=4"], ["-pbooked"], ["-wg4", "--time=2"]
    *jobs, short = (slurm.submit("sleep 900", "--reservation=class", *kind) for kind in kinds)
    witness = slurm.submit("sleep 900", "--reservation=class", "-woutside")
    world = OnRealSlurm()
    eventually(lambda: world.run() or len(world.cluster.live) == 4, 60)
    world.cluster.book(10, 1800)
    eventually(lambda: world.run() or "wattlease-events" in str(world.slurm.node_comments()))
    settings = slurm.folder / "slurm.conf"
    settings.write_text(settings.read_text().replace("ResvOverRun=5", "ResvOverRun=1"))
    slurm.run("scontrol", "reconfigure")
    slurm.run("scontrol", "update", "ReservationName=class", "EndTime=now+15")
    slurm.wait_for("TIMEOUT", witness, timeout_s=15 + 60 + CHECK_S)
    placed = {job.id: job for job in world.slurm.placed() if job.state == "RUNNING"}
    assert placed.keys() == {*jobs, short}
    for job in placed.values():
        note = note_of(job)
        assert job.reservation != "class" and note.lent_min and note.limit_min == job.limit_min
        assert job.limit_min - note.lent_min in ((2,) if job.id == short else (2, 3))


def with_step_manager(folder: Path) -> RealSlurm:
    """A Slurm that has none gets commands that answer as those of 26.11 were seen to."""
    if slurm_version() >= STEP_MANAGERS_FROM:
        contained = "PrologFlags=Contain", "ProctrackType=proctrack/pgid"
        return RealSlurm(folder, ["g1", "g2"], *contained, "SlurmctldParameters=enable_stepmgr")
    slurm = RealSlurm(folder, ["g1", "g2"])
    cases = {
        "squeue": '-V) echo slurm 24.05.0;; *--steps*) REAL "$@" | grep -F .batch; true;;',
        "scontrol": "*'show job'*) REAL \"$@\" && echo ' StepMgrEnabled=Yes';;",
    }
    (folder / "bin").mkdir()
    for name, case in cases.items():
        script = f'#!/bin/sh\ncase "$*" in {case} *) exec REAL "$@";; esac\n'
        (folder / "bin" / name).write_text(script.replace("REAL", shutil.which(name)))
        (folder / "bin" / name).chmod(0o755)
    os.environ["PATH"] = f"{folder}/bin:{os.environ['PATH']}"
    return slurm


def test_a_step_that_a_step_manager_keeps_is_lent_time_too(yard):
    slurm = with_step_manager(yard.results)
    script = "until [ -e go ]; do sleep 0.2; done; srun --time=1 sleep 900"
    slurm.submit(script, "--time=60", "--array=1-2")
    world = OnRealSlurm()
    eventually(lambda: world.run() or len(world.cluster.live) == 2, 60)
    world.cluster.begin_event(1800)
    (slurm.folder / "go").touch()

    def limits_min() -> list[int]:
        (afresh := SlurmCommands()).placed()
        return [own_min(step) for step in afresh.steps() if step.limit_min in LIFTED]

    eventually(lambda: world.run() or len(limits_min()) == 2, 55)
    assert ".0" not in slurm.run("squeue", "--steps", "-ho%i")
    assert all(5 <= limit_min <= 8 for limit_min in limits_min())


def test_so_is_each_component_of_a_heterogeneous_job(yard):
    slurm = RealSlurm(yard.results, ["g1", "g2"], with_prolog(yard.results))
    world = OnRealSlurm()
    slurm.submit("sleep 900", "--time=1", ":", "--exclusive", "--time=1")
    eventually(lambda: world.run() or len(world.cluster.live) == 2, 60)
    world.cluster.book(30, 1800)
    eventually(lambda: world.run() or "wattlease-events" in str(world.slurm.node_comments()))
    before_min = max(job.limit_min for job in world.slurm.placed())

    def are_lent():
        time.sleep(1)
        return [job.limit_min > before_min for job in world.slurm.placed()] == [True, True]

    eventually(are_lent, 240)
    assert all(note_of(job).limit_min == job.limit_min for job in world.slurm.placed())


def test_it_is_also_lent_the_time_in_which_a_reserve_may_have_slowed_it(yard):
    slurm = RealSlurm(yard.results, ["g1"], with_prolog(yard.results))
    world = OnRealSlurm()
    slurm.submit("sleep 900", "--time=1")
    eventually(lambda: world.run() or world.cluster.live, 60)
    world.cluster.armed = [(time.time(), time.time() + DAY_S)]
    eventually(lambda: world.run() or "wattlease-armed" in str(world.slurm.node_comments()))
    [before] = world.slurm.placed()
    eventually(lambda: time.sleep(1) or world.slurm.placed()[0].limit_min > before.limit_min, 240)
    [job] = world.slurm.placed()
    assert note_of(job).limit_min == job.limit_min


def lent_at_its_limit(slurm: RealSlurm, job: str, spans: str, text: str = "") -> QueueEntry:
    """The job, after the script has run for it an hour after the last adapter's death.

    `spans` are a part of that adapter's note, with times such as `{-60}` counted from now.
    """
    now = int(time.time())
    spans = re.sub(r"{(-?\d+)}", lambda found: str(now + int(found[1])), spans)
    seat = SeatNote(now - 3600, now - 3600, now - 3600, "dead")
    SlurmCommands().comment_node("g1", f"{spans} {seat}")
    note = f"AdminComment={text} wattlease-lent=0min,until={now - 3600},limit=100"
    slurm.run("scontrol", "update", f"JobId={job}", "TimeLimit=100", note)
    # The script sets its trigger again, which Slurm refuses until the last one has been used.
    subprocess.run(["strigger", "--clear", f"--jobid={job}"], capture_output=True)
    slurm.run(f"{slurm.folder}/wattlease", job)
    return next(each for each in SlurmCommands().placed() if each.id == job)


def test_the_prologs_script_lends_whatever_a_jobs_admin_comment_holds(yard):
    with_prolog(yard.results)
    slurm = RealSlurm(yard.results, ["g1"])
    slurm.wait_for("RUNNING", job := slurm.submit("sleep 900", "--time=100"))
    for text in (f"ticket 7\n{job} lines", r"C:\new\copy", os.fsdecode(b"caf\xe9")):
        lent = lent_at_its_limit(slurm, job, "wattlease-events={-1200}-{-600}", text)
        assert lent.limit_min == 110
        assert lent.admin_comment.startswith(f"{text} wattlease-lent=10min,")


def test_a_loan_for_a_reserve_that_may_have_fired_carries_no_job_into_a_booking(yard):
    with_prolog(yard.results)
    slurm = RealSlurm(yard.results, ["g1"])
    slurm.wait_for("RUNNING", job := slurm.submit("sleep 900", "--time=100"))
    armed = "wattlease-armed={-2400}-{-600},overrun=300"
    minutes_by_events = {
        "{-1200}-{-600}": 30,
        "{-3000}-{-2700},{9000}-{9600}": 35,
        "{1259}-{2000},{9000}-{9600}": 15,
        "{-1200}-{-600},{359}-{2000}": 10,
    }
    for events, minutes in minutes_by_events.items():
        lent = lent_at_its_limit(slurm, job, f"wattlease-events={events} {armed}")
        assert lent.limit_min == 100 + minutes, events
    later = "wattlease-events={9000}-{9600} wattlease-armed={-2400}-{-600},{959}-{2000},overrun=300"
    assert lent_at_its_limit(slurm, job, later).limit_min == 110


def test_a_sites_own_prolog_runs_at_a_jobs_start_and_never_at_its_limit(yard):
    (own := yard.results / "own").write_text(f"#!/bin/sh\necho run >> {own}.log\n", "utf-8")
    own.chmod(0o755)
    slurm = RealSlurm(yard.results, ["g1"], with_prolog(yard.results, own))
    world, job = OnRealSlurm(), slurm.submit("sleep 900", "--time=100")
    slurm.wait_for("CONFIGURING", job)
    slurm.run("scontrol", "update", f"JobId={job}", "AdminComment=two\nlines")
    # Without the adapter's word, the prolog would let it start only after 30 s.
    eventually(lambda: world.run() or slurm.show(job, "JobState") == "RUNNING", 25)
    assert lent_at_its_limit(slurm, job, "wattlease-events={-1200}-{-600}").limit_min == 110
    assert own.with_suffix(".log").read_text("utf-8") == "run\n"


def test_a_job_whose_srun_kills_stragglers_is_not_slowed(yard):
    slurm = RealSlurm(yard.results, ["g1", "g2"])
    jobs = [slurm.submit(f"srun --wait={wait_s} sleep 900", "--ntasks=2") for wait_s in (30, 0)]
    world = OnRealSlurm()
    eventually(lambda: world.run() or len(world.cluster.live) == 2, 60)
    spared = {view.spec.external: view.spec.full_speed for view in world.cluster.live}
    assert [spared[f"slurm:{job}"] for job in jobs] == [True, False]


def test_so_is_one_whose_batch_script_does_not_show_that(yard):
    prolog = shutil.copy(REPOSITORY / "deploy/wattlease-srun-prolog", yard.folder)
    slurm = RealSlurm(yard.results, ["g1", "g2", "g3", "g4"], f"SrunProlog={prolog}")
    step, jobs = "sh -c 'echo begun; sleep 900' --wait=5", []
    for srun in ("srun --wait=30", "srun -lW 30", "SLURM_WAIT=30 srun", "SLURM_WAIT=30 srun -W0"):
        (inner := yard.folder / f"inner-{len(jobs)}.sh").write_text(f"{srun} {step}", "utf-8")
        options = (
            "--ntasks=2",
            f"--uid={pwd.getpwnam('nobody').pw_uid}",
            "--comment=wattlease:weight=0.5",
        )
        jobs.append(slurm.submit(f"sh {inner}", *options))
    eventually(lambda: all("begun" in slurm.output(job) for job in jobs), 60)
    world = OnRealSlurm()
    eventually(lambda: world.run() or len(world.cluster.live) == len(jobs), 60)
    specs = {view.spec.external: view.spec for view in world.cluster.live}
    assert [specs[f"slurm:{job}"].full_speed for job in jobs] == [True, True, True, False]
    assert {spec.weight for spec in specs.values()} == {0.5}


def test_with_no_adapter_a_hold_ends_in_steps(yard, monkeypatch):
    monkeypatch.setattr("wattlease.adapters.slurm.holds.LINGER_S", 5.0)
    monkeypatch.setattr("wattlease.adapters.slurm.stairs.STAIR_S", 15.0)
    slurm = RealSlurm(yard.results, ["g1", "g2", "g3", "g4", "g5"])
    world = OnRealSlurm(ramp_mw_per_s=0.012)
    world.cluster.begin_event(20)
    world.run()
    ends_at = sorted(each.ends_at for each in world.slurm.reservations())
    jobs = [slurm.submit("sleep 900") for _ in range(5)]
    slurm.wait_for("RUNNING", *jobs, timeout_s=120)
    starts = sorted(job.started_at for job in world.slurm.placed())
    assert all(at >= ends_at[n // 2] for n, at in enumerate(starts)) and len(set(ends_at)) == 3


def test_a_hold_covers_sleeping_nodes_and_a_granted_job_wakes_them(yard):
    waking = "ResumeProgram=/bin/true", "SuspendProgram=/bin/true", "SuspendTime=3600"
    slurm = RealSlurm(yard.results, ["g1"], *waking, asleep=("g2", "g3"))
    world = OnRealSlurm()
    world.cluster.book(DAY_S, 60)
    world.run()
    assert [hold.nodes for hold in holds()] == [{"g1", "g2", "g3"}]
    job = slurm.submit("sleep 900", "--nodes=3")
    world.run(4)
    assert slurm.show(job, "JobState") == "PENDING" and world.cluster.asked
    world.cluster.grants = 9
    eventually(lambda: world.run() or slurm.show(job, "JobState") == "CONFIGURING", 60)


def test_granted_jobs_start_as_they_would_with_no_hold(yard):
    """One needs its reservation's licence, one is drawn into a reservation, and four share."""
    sharing = "PartitionName=shared Nodes=g3 OverSubscribe=FORCE:4"
    slurm = RealSlurm(yard.results, ["g1", "g2", "g3"], "Licenses=solver:1", sharing)
    booking = ("scontrol", "create", "reservation", "StartTime=now", "Duration=9-0", "Users=root")
    slurm.run(*booking, "ReservationName=paid", "Licenses=solver:1", "Flags=ANY_NODES")
    slurm.run(*booking, "ReservationName=magnet", "Nodes=g2", "Flags=MAGNETIC")
    world = OnRealSlurm()
    world.cluster.book(DAY_S, 60)
    world.run()
    long = "sleep 900", "--time=2-0"
    jobs = [
        slurm.submit(*long, "--reservation=paid", "--licenses=solver", "--exclude=g3"),
        slurm.submit(*long, "--nodelist=g2"),
    ]
    share = ("sbatch", "--parsable", "--partition=shared", "--ntasks=2", "--wrap=sleep 900")
    jobs += [slurm.run(*share).strip() for _ in range(4)]
    world.run(4)
    assert world.slurm.placed() == []
    world.cluster.grants = 100
    eventually(lambda: world.run() or len(world.slurm.placed()) == 6, 120)
    world.run(2)
    assert [slurm.show(job, "Reservation") for job in jobs[:2]] == ["paid", "magnet"]
    assert [hold.nodes for hold in holds()] == [{"g1", "g2", "g3"}]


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
    world.cluster.book(150 * 60 + 2 * OVERTIME_S, 60)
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
    assert "wattlease-excluded=g1" in jobs.pop(member).admin_comment.split()
    assert {job.admin_comment for job in jobs.values()} == {"wattlease-excluded="}


@contextmanager
def adapted_site(yard, logs: Path) -> Iterator[tuple[Sandbox, RealSlurm, list[str]]]:
    """A real cluster, a real Slurm on its servers, and the command that starts the adapter."""
    rules = {"default": {"pause": "freeze", "weight": 1000}}
    sections = {"slurm": rules, "jobs": gang_ports() | {"cgroups": False, "probe_by_slices": True}}
    # A gang is sliced only if its pulse is a small part of the ramp limit.
    scenario = parse(SCENARIO.replace("ramp_mw_per_s = 0.02", "ramp_mw_per_s = 0.05"))
    with Sandbox(scenario, logs, Options(real_jobs=True, sections=sections)) as box:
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
        # Eight servers can meet this if no more than three of them cannot be sliced.
        assert book(box, 20 * DAY_S, limit_mw=0.031).result == "accepted"
        eventually(holds)
        slurm.wait_for("COMPLETED", slurm.submit("true", "--time=2"), timeout_s=10)

        share = ("sbatch", "--parsable", "--time=30-0", NEVER, "--wrap=sleep 900")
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
        eventually(lambda: not box.client.status().scheduler_silent, 60)
        slurm.wait_for("RUNNING", long)
        assert eventually(lambda: box.client.jobs(state="running").total == 5)


def test_a_job_is_lent_time_though_the_active_adapter_and_every_controller_die(yard, tmp_path):
    with adapted_site(yard, tmp_path) as (box, slurm, start_adapter):
        active = subprocess.Popen(start_adapter)
        eventually(lambda: not box.client.status().scheduler_silent)
        subprocess.Popen(start_adapter)
        job = slurm.submit("sleep 900", "--time=1")
        eventually(lambda: box.client.jobs(state="running").total == 1)
        active.kill()
        box.begin_fault("kill", *(each.name for each in box.cluster.site.controllers))
        eventually(lambda: slurm.show(job, "TimeLimit") >= "00:03:00", 180)
        assert slurm.show(job, "JobState") == "RUNNING"


def test_jobs_that_say_nothing_are_sliced_together_on_a_shared_node(yard):
    slurm = RealSlurm(yard.results, ["g1"])
    share = ("sbatch", "--parsable", f"--wrap={counter('count', 9000)}")
    jobs = [slurm.run(*share).strip() for _ in range(2)]
    eventually(lambda: all(map(slurm.output, jobs)))
    world = OnRealSlurm()
    world.run()
    [view] = world.cluster.live
    assert world.sliced() == {"g1": jobs}
    runner = yard.runner("g1")
    runner.launch(yard.start(view.spec))
    throttle(runner)
    before = [slurm.output(job).count("count") for job in jobs]
    time.sleep(9)
    for job, count in zip(jobs, before, strict=True):
        assert 0.1 < (slurm.output(job).count("count") - count) * 0.1 / (9) < 0.5
    stop(runner)
    assert all(growing(slurm, job) for job in jobs)


def shed(box: Sandbox, servers: int, hold_s: float) -> None:
    """An event that only slicing this many servers can meet."""
    eventually(lambda: box.client.status().steady, 60)
    time.sleep(BASELINE_S)
    request = EventRequest("event", 10, hold_s, drop_mw=(servers - 0.5) * SLICES_SAVE_MW)
    eventually(lambda: box.client.preview_event(request).accepted, 60)
    event = box.client.submit_event(request)
    assert event.result == "accepted", event


def stopped_share(pids: list[int], for_s: float) -> float:
    seen, until = [], time.monotonic() + for_s
    while time.monotonic() < until:
        seen += [each.state == "T" for each in procfs.everything() if each.pid in pids]
        time.sleep(0.1)
    return sum(seen) / len(seen)


def test_an_event_slices_jobs_and_holds_the_queue_through_a_failover(yard, tmp_path):
    with adapted_site(yard, tmp_path) as (box, slurm, start_adapter):
        active = subprocess.Popen(start_adapter)
        eventually(lambda: not box.client.status().scheduler_silent)
        standby = subprocess.Popen(start_adapter)
        finish = slurm.folder / "finish"
        script = f"i=0; until [ -e {finish} ]; do i=$((i+1)); echo count $i; {REST}; done"
        cheap = [slurm.submit(script, "--time=1", CHEAP) for _ in range(3)]
        spares = [slurm.submit("sleep 900") for _ in range(2)]
        eventually(lambda: box.client.jobs(state="running").total == 5)
        shed(box, servers=3, hold_s=50)
        ends_at = time.monotonic() + 60
        eventually(lambda: all(slurm.show(job, "TimeLimit") > "00:01:00" for job in cheap))
        eventually(holds)
        queued = [slurm.submit(counter("queued", 50)) for _ in range(3)]

        # Neither the hold nor the slices need an adapter to stay alive.
        active.kill()
        active.wait()
        began, before = time.monotonic(), [slurm.output(job).count("count") for job in cheap]
        while time.monotonic() < ends_at - 10:
            assert [slurm.show(job, "JobState") for job in queued] == ["PENDING"] * 3
            time.sleep(1)
        done = (slurm.output(job).count("count") - x for job, x in zip(cheap, before, strict=True))
        speeds = sorted(0.1 * each / (time.monotonic() - began) for each in done)
        # The event needs two servers and a half, so one job is throttled only part of the way.
        assert speeds[1] < 0.5 and speeds[2] < 0.8
        assert box.client.jobs().total == 5 and not box.client.status().scheduler_silent

        slurm.wait_for("COMPLETED", *queued, timeout_s=120)
        finish.touch()
        slurm.wait_for("COMPLETED", *cheap)
        for job in cheap:
            counts = slurm.output(job).split()[1::2]
            assert counts == [str(n + 1) for n in range(len(counts))]
            assert slurm.show(job, "TimeLimit") in ("00:02:00", "00:03:00", "00:04:00")
        assert box.client.event("event").verdict == "kept"
        assert eventually(lambda: not holds(), 90)
        slurm.run("scancel", *spares)
        assert eventually(lambda: box.client.jobs(state="running").total == 0)
        standby.terminate()
        assert standby.wait() == 0
        box.cluster.check()


def test_an_event_slices_an_mpi_job_which_gives_the_right_result(yard, tmp_path):
    lammps = examples.lammps(yard, "slurm.dump", steps=LAMMPS_STEPS)
    mpi = "mpirun --allow-run-as-root --map-by node --bind-to none --mca btl self,tcp"
    mpi += " --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo "
    mpi += f"--mca orte_tmpdir_base {yard.results} "
    mpi += shlex.join(lammps.command[3:])
    with adapted_site(yard, tmp_path) as (box, slurm, start_adapter):
        adapter = subprocess.Popen(start_adapter)
        # Power is simulated, so the job draws it while it waits, and cannot end before the event.
        wait = f"until [ -e {slurm.folder}/go ]; do sleep 0.1; done"
        waits = f"srun sh -c {shlex.quote(wait)}; {mpi}; srun sleep 900"
        gang = slurm.submit(waits, "--nodes=2", "--ntasks=2", CHEAP)
        slurm.submit("sleep 900", CHEAP)
        slurm.submit("sleep 900", "--array=1-2")
        eventually(lambda: box.client.jobs(state="running").total == 4)
        shed(box, servers=3, hold_s=30)
        eventually(lambda: box.client.event("event").state == "holding")
        adapter.kill()
        (slurm.folder / "go").touch()

        def ranks() -> list[int]:
            return [each.pid for each in procfs.everything() if each.name == "lmp"]

        eventually(lambda: len(ranks()) == 2)
        for node in expand(slurm.show(gang, "NodeList")):
            assert any(procfs.has_variable(pid, "SLURMD_NODENAME", node) for pid in ranks())
        assert stopped_share(ranks(), 7) > 0.5
        eventually(lambda: box.client.event("event").verdict != "pending", 60)
        assert box.client.event("event").verdict == "kept"
        eventually(lambda: not ranks(), 150)
        box.cluster.check()
    undisturbed = examples.undisturbed_lammps(yard, LAMMPS_STEPS)
    assert (yard.results / "slurm.dump").read_bytes() == undisturbed
