"""What Slurm has gained since 22.05: step managers, more states, and several QOS for one job."""

import threading

import pytest

from tests.adapters.slurm.fakes import EPOCH, World, policy
from tests.adapters.slurm.test_parsing import CONFIG, PARTITIONS, ROW
from tests.runner.harness import eventually
from wattlease.adapters.slurm import parsing
from wattlease.adapters.slurm.managed_steps import (
    EVERY_S,
    FORGOTTEN_S,
    MOST_AT_ONCE,
    ManagedSteps,
)
from wattlease.adapters.slurm.ports import JobStep, QueueEntry, SlurmSilentError
from wattlease.adapters.slurm.steps import own_min

# As 26.11.2 prints them, without the last fields.
SHOWN = """\
StepId=1_3.batch UserId=0 StartTime=70 TimeLimit=UNLIMITED State=RUNNING Reason=None
StepId=1_3.0 UserId=0 StartTime=71 TimeLimit=300-00:03:00 State=RUNNING Reason=None
StepId=1_3.1 UserId=0 StartTime=Unknown TimeLimit=UNLIMITED State=PENDING Reason=Resources
StepId=1_3.2 UserId=0 StartTime=72 TimeLimit=00:03:00 State=RUNNING Reason=None
StepId=1_3.2 UserId=0 StartTime=72 TimeLimit=00:04:00 State=RUNNING Reason=None
StepId=1_3.3 UserId=0 StartTime=73 TimeLimit=00:05:00 State=RUNNING Reason=None
StepId=1_3.3 UserId=0 StartTime=73 TimeLimit=UNLIMITED State=RUNNING Reason=None
StepId=1_4.0 UserId=0 StartTime=74 TimeLimit=00:09:00 State=RUNNING Reason=None
"""
STEP = JobStep("1", "0", 3, EPOCH)


def test_a_managers_steps_are_those_of_one_task_that_run_and_have_limits():
    steps = parsing.shown_steps(QueueEntry("1", "1_3", "RUNNING"), SHOWN)
    assert [(step.name, own_min(step), step.started_at) for step in steps] == [
        ("0", 3, 71),
        ("2+0", 3, 72),
        ("2+1", 4, 72),
        ("3+0", 5, 73),
    ]


class Managers:
    """Every job has one, but job 2."""

    def __init__(self, jobs=1):
        self.now, self.asked, self.steps = 0.0, [], [STEP]
        self.answers, self.fails = threading.Event(), False
        self.answers.set()
        self.jobs = [QueueEntry(str(id), str(id), "RUNNING") for id in range(1, jobs + 1)]
        self.reader = ManagedSteps(lambda job: job.id != "2", self._steps_of, lambda: self.now)

    def _steps_of(self, job):
        self.asked.append(job.id)
        self.answers.wait()
        if self.fails:
            raise SlurmSilentError("timed out")
        return [step for step in self.steps if step.job == job.id]

    def read(self, after_s=0.0):
        self.now += after_s
        return self.reader.read(self.jobs)


def test_managers_are_asked_in_turn_and_no_other_job_is():
    managers = Managers(jobs=2 * MOST_AT_ONCE + 1)
    managers.read()
    assert len(managers.asked) <= MOST_AT_ONCE < len(managers.reader.unread)
    eventually(lambda: managers.read() and not managers.reader.unread)
    assert sorted(managers.asked) == sorted(job.id for job in managers.jobs if job.id != "2")


def test_a_dead_manager_holds_up_no_pass_and_its_last_answer_stands():
    managers = Managers()
    eventually(managers.read)
    managers.answers.clear()
    assert managers.read(EVERY_S) == managers.read(EVERY_S) == [STEP]
    managers.fails = True
    managers.answers.set()
    eventually(lambda: managers.read(EVERY_S) == [STEP] and len(managers.asked) > 3)


def test_an_answer_from_before_a_loan_does_not_undo_it():
    managers = Managers()
    eventually(managers.read)
    managers.answers.clear()
    managers.read(EVERY_S)
    managers.reader.note_limit(STEP, 8)
    managers.answers.set()
    for _ in range(50):
        assert [step.limit_min for step in managers.read()] == [8]
    managers.steps = []
    eventually(lambda: not managers.read(EVERY_S))


def test_an_adapter_that_was_away_trusts_no_old_answer():
    managers = Managers()
    eventually(managers.read)
    managers.answers.clear()
    assert managers.read(FORGOTTEN_S) == [] and managers.reader.unread == {"1"}
    managers.answers.set()


def test_a_loan_waits_until_the_jobs_steps_are_known():
    world = World()
    world.slurm.add(1, "g1", limit_min=60)
    world.run(2)
    world.slurm.unread = {"1"}
    world.cluster.begin_event(600)
    world.run(5)
    assert world.slurm.jobs["1"].limit_min == 60
    world.slurm.unread, world.slurm.step_list = set(), [STEP]
    world.run()
    lent_min = world.slurm.jobs["1"].limit_min - 60
    assert lent_min and own_min(world.slurm.step_list[0]) == 3 + lent_min


def test_a_job_that_waits_after_an_expedited_requeue_is_pending():
    assert parsing.job(ROW | {"State": "EXPEDITING"}).state == "PENDING"


@pytest.mark.parametrize(
    ("state", "up"),
    [("deg", True), ("mix?", True), ("resv?", True), ("alloc@", True), ("drain?", False)],
)
def test_a_node_with_a_drained_device_or_a_reboot_to_come_still_takes_jobs(state, up):
    assert parsing.node(f"g1|batch|{state}|0/2/0/2|(null)|(null)").up == up


def test_a_prolog_with_no_full_path_still_delays_a_start():
    unset, named = (
        parsing.policy(f"{CONFIG}PrologSlurmctld[0] = {name}\n", PARTITIONS, "")
        for name in ("(null)", "wattlease-slurm-prolog")
    )
    assert named.has_our_prolog and named.overrun_s == unset.overrun_s + parsing.PROLOG_S


def test_a_job_that_names_several_qos_is_asked_for_at_their_worst():
    world = World()
    world.slurm.settings = policy(budgeted_qos=frozenset({"trial"}))
    world.cluster.begin_event(600)
    world.run()
    world.slurm.add(1, qos="normal,trial")
    world.run()
    assert world.cluster.asked[0][-1] == "full speed"


@pytest.mark.parametrize("names", [("1.0+0", "1.0+1"), ("1.0", "1.0")])
def test_the_parts_of_a_heterogeneous_step_are_told_apart_whether_or_not_squeue_does(names):
    row = {"JobID": "1", "TimeLimit": "3:00", "StartTime": "70"}
    steps = parsing.steps(row | {"StepID": name} for name in (*names, "1.batch"))
    assert [step.name for step in steps] == ["0+0", "0+1"]


def test_nor_does_its_grant_count_on_a_pause_that_one_of_them_forbids():
    world = World(qos={"urgent": {"pause": "never"}})
    world.cluster.begin_event(600)
    world.run()
    world.slurm.add(1, qos="normal,urgent")
    world.run()
    assert world.cluster.asked[0][1] == "never"
