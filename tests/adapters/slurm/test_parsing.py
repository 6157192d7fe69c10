import math

import pytest

from wattlease.adapters.slurm import parsing
from wattlease.runner.slurm import job_cgroups

CONFIG = """\
AccountingStorageEnforce = associations,limits
KillWait                = 20 sec
OverTimeLimit           = 0 min
ResvOverRun             = 2 min
"""
PARTITIONS = """\
PartitionName=a AllowQos=ALL Default=YES QoS=N/A OverTimeLimit=NONE State=UP
PartitionName=b AllowQos=ALL Default=NO QoS=trial OverTimeLimit=5 State=UP
"""
# Laid out as scontrol's info_assoc_mgr.c prints them.
UNBOUND = "GrpWall=N(1.00) GrpTRESMins=cpu=N(9),mem=N(0) GrpTRESRunMins=cpu=5(0) MaxTRESMinsPJ= "
ASSOCIATIONS = f"""\
ClusterName=c Account=free UserName= ParentAccount=root(1) {UNBOUND}
ClusterName=c Account=grant UserName= ParentAccount=root(1) GrpTRESMins=cpu=N(0),gres/gpu=60(3)
ClusterName=c Account=lab UserName= ParentAccount=grant(3) {UNBOUND}
ClusterName=c Account=bench UserName= ParentAccount=lab(4) {UNBOUND}
QOS=normal(1) {UNBOUND}
QOS=trial(2) GrpWall=N(0.00) MaxTRESMinsPJ=cpu=100
QOS=class(3) GrpWall=600(0.00) MaxTRESMinsPJ=
"""


def read_jobs(output: str) -> list:
    return list(map(parsing.job, parsing.rows(output, parsing.JOB_COLUMNS, "~~")))


def test_a_comment_cannot_forge_a_row_of_the_queue():
    forged = "x|\n9|9|RUNNING|None|g5|"
    cells = dict.fromkeys(parsing.JOB_COLUMNS, "(null)") | {
        "JobID": "7",
        "JobArrayID": "3_1",
        "NodeList": "g[1-2]",
        "NumNodes": "2",
        "TimeLimit": "1-02:03:00",
        "PriorityLong": "5",
        "Partition": "p,q",
        "Comment": forged,
    }
    [job] = read_jobs("~~".join([*cells.values(), "\n"]))
    assert (job.id, job.handle, job.nodes, job.limit_min) == ("7", "3_1", ("g1", "g2"), 1563)
    assert (job.comment, job.admin_comment, job.partitions) == (forged, "", ("p", "q"))
    assert read_jobs("") == []
    for garbled in ("7~~3~~\n", "slurm_load_jobs error\n"):
        with pytest.raises(ValueError):
            read_jobs(garbled)


ROW = dict.fromkeys(parsing.JOB_COLUMNS, "") | {"JobID": "7", "NumNodes": "1", "PriorityLong": "1"}


@pytest.mark.parametrize(
    ("version", "cells", "exclusive"),
    [
        ("slurm-wlm 22.05.8", {"OverSubscribe": "NO"}, True),
        ("slurm 25.11.7", {"OverSubscribe": "OK"}, False),
        ("slurm 26.05.3", {"OverSubscribe": "NO", "Exclusive": "NO"}, False),
        ("slurm 26.05.3", {"OverSubscribe": "NO", "Exclusive": "USER"}, False),
        ("slurm 27.05.0", {"OverSubscribe": "NO", "Exclusive": "NODE"}, True),
    ],
)
def test_a_job_is_exclusive_by_the_column_that_means_so_in_its_release(version, cells, exclusive):
    row = {
        column: (ROW | cells)[column] for column in parsing.job_columns(parsing.release(version))
    }
    assert parsing.job(row).exclusive == exclusive


@pytest.mark.parametrize("cell", [{"TimeLimit": "2h"}, {"EndTime": "2027-01-06T07:00:00"}])
def test_a_time_that_is_not_understood_is_an_error_and_not_no_limit(cell):
    with pytest.raises(ValueError):
        parsing.job(ROW | {"TimeLimit": "1:00"} | cell)


def test_a_reservation_that_is_not_understood_is_an_error_and_not_overlooked():
    assert parsing.reservations("No reservations in the system\n") == []
    for output in ("ReservationName=a StartTime=soon\n", "Name=a\n"):
        with pytest.raises(ValueError):
            parsing.reservations(output)


@pytest.mark.parametrize(
    ("handle", "tasks"),
    [
        ("7_3", [3]),
        ("7_[1-9:4,20%5]", [1, 5, 9, 20]),
        ("7_[10,13,17,2...%5]", [10, 13, 17]),
        ("7_[0-3999999]", range(parsing.NEXT_TASKS)),
    ],
)
def test_only_an_arrays_next_tasks_are_listed(handle, tasks):
    listed = parsing.next_tasks(parsing.job(ROW | {"JobArrayID": handle}))
    assert [task.handle for task in listed] == [f"7_{task}" for task in tasks]


def test_who_may_preempt_whom_is_read():
    partitions = "PartitionName=a PriorityTier=1 PreemptMode=GANG,SUSPEND\n"
    partitions += "PartitionName=b PriorityTier=9 PreemptMode=OFF\n"
    policy = parsing.policy(CONFIG + "PreemptType = preempt/partition_prio", partitions, "")
    assert (policy.tiers, policy.preemptible_partitions) == ({"a": 1, "b": 9}, {"a"})
    assert not parsing.policy(
        CONFIG + "PreemptType = (null)", partitions, ""
    ).preemptible_partitions
    assert parsing.qos_preemption("normal|\nowner|guest,normal\n") == {"owner": {"guest", "normal"}}


@pytest.mark.parametrize("wait_s", [0, 30])
def test_wait_time_is_read(wait_s):
    policy = parsing.policy(f"{CONFIG}WaitTime                = {wait_s} sec\n", PARTITIONS, "")
    assert policy.kills_stragglers == bool(wait_s)


def test_grace_times_are_read_from_partitions_and_qos():
    listing = "normal||00:00:00\nguest||1-00:02:03\nowner|guest|00:01:00\n"
    assert parsing.qos_grace_s(listing) == {"guest": 86_523, "owner": 60}
    assert parsing.qos_preemption(listing) == {"owner": {"guest"}}
    partitions = "PartitionName=a Default=NO GraceTime=120\nPartitionName=b Default=NO GraceTime=0"
    policy = parsing.policy(CONFIG + "PreemptType = preempt/partition_prio", partitions, "")
    assert policy.partition_grace_s == {"a": 120}


@pytest.mark.parametrize(
    ("shown", "most"),
    [
        (" NumNodes=2-2 NumCPUs=256 NumTasks=256 CPUs/Task=1", 2),
        (" NumNodes=1 NumCPUs=112 NumTasks=56 CPUs/Task=2", 56),
        (" NumNodes=1 NumCPUs=8 NumTasks=N/A CPUs/Task=1", 8),
        (" NumNodes=1 NumCPUs=1 NumTasks=1 CPUs/Task=1 TresPerJob=gres:gpu:16", float("inf")),
        ("JobName=x NumNodes=1-1 NumCPUs=1 NumTasks=1 NumNodes=1 NumCPUs=9 NumTasks=9", 9),
        ("something new", float("inf")),
    ],
)
def test_a_job_with_no_most_nodes_may_get_one_for_each_task(shown, most):
    assert parsing.most_nodes(shown) == most


def test_a_nodes_features_and_gres_are_read_by_name():
    node = parsing.node("n1|a|mix-|3/5/0/8|fast,ib|gpu:a100:4(S:0,1),nic:2")
    assert (node.up, node.cpus, node.idle_cpus) == (True, 8, 5)
    assert (node.features, node.gres) == ({"fast", "ib"}, {"gpu", "nic"})
    assert not parsing.node("n1|a|idle*|0/8/0/8|(null)|(null)").up


def test_the_policy_has_the_longest_overrun_and_every_budget_of_minutes():
    policy = parsing.policy(CONFIG, PARTITIONS, ASSOCIATIONS)
    assert (policy.overrun_s, policy.reservation_overrun_s) == (350, 120)
    assert (policy.budgeted_qos, policy.budgeted_partitions) == ({"trial", "class"}, {"b"})
    assert policy.budgeted_accounts == {"grant", "lab", "bench"}
    assert parsing.policy(CONFIG.replace("0 min", "UNLIMITED"), "", "").overrun_s == math.inf
    assert parsing.enforces_budgets(CONFIG)
    assert not parsing.enforces_budgets(CONFIG.replace("limits", "limits,safe"))


@pytest.mark.parametrize(
    ("more", "delay_s"),
    [
        ("ResumeProgram = (null)\nPrologSlurmctld = (null)\nProlog = /bin/p", 0),
        ("ResumeProgram = /bin/wake", 600),
        ("RebootProgram = /sbin/reboot\nPrologSlurmctld[0] = /bin/p\nPrologTimeout = 40", 640),
        ("PrologSlurmctld = /bin/p\nPrologEpilogTimeout = 65534", parsing.PROLOG_S),
    ],
)
def test_a_job_is_taken_to_end_later_by_all_that_its_start_can_take(more, delay_s):
    config = f"{CONFIG}ResumeTimeout           = 600 sec\n{more}\n"
    assert parsing.policy(config, PARTITIONS, "").overrun_s == 350 + delay_s


@pytest.mark.parametrize(
    ("job", "step"),
    [
        ("6:freezer:/slurm/uid_1000/job_7/", "step_extern"),
        ("6:freezer:/slurm_n1/uid_1000/job_7/", ""),
        ("0::/system.slice/slurmstepd.scope/job_7/", "step_0/user/task_1"),
        ("0::/system.slice/slurmstepd.scope/s5K1KKYAYG5D00/", "step_batch/slurm"),
    ],
)
def test_a_jobs_cgroup_is_the_one_above_its_steps(job, step):
    others = ["1:cpu:/", "0::/system.slice/slurmd.service", "3:cpuset:/slurm/uid_0/job_70"]
    assert job_cgroups("7", [(job + step).rstrip("/"), *others]) == (job,)


def test_overtime_and_sharing_are_read_for_each_partition():
    sharing = "PartitionName=c x OverSubscribe=FORCE:4\nPartitionName=d x OverSubscribe=YES:2\n"
    policy = parsing.policy(CONFIG.replace("0 min", "10 min"), f"{PARTITIONS}\n{sharing}", "")
    assert (policy.overtime_s, policy.partition_overtime_s) == (600, {"b": 300})
    assert (policy.jobs_per_cpu, policy.jobs_per_cpu_if_asked) == ({"c": 4}, {"d": 2})


def test_a_partition_names_the_nodes_that_sinfo_hides():
    shown = (
        "PartitionName=a AllocNodes=ALL MinNodes=0 Nodes=n[1-2] State=UP TotalCPUs=8 TotalNodes=2"
    )
    empty = "PartitionName=b AllocNodes=ALL Nodes=(null) State=UP TotalCPUs=0 TotalNodes=0"
    nodes = parsing.named_nodes(f"{shown}\n{empty}\n")
    assert [(node.name, node.cpus, node.hidden) for node in nodes] == [
        ("n1", 4, True),
        ("n2", 4, True),
    ]


def test_one_odd_record_hides_no_other():
    odd = parsing.any_job(ROW | {"TimeLimit": "2h", "NodeList": "g[1-2]", "State": "RUNNING"})
    assert (odd.id, odd.nodes) == ("7", ("g1", "g2")) and "2h" in odd.unreadable
    assert parsing.any_job(ROW | {"NumNodes": "0"}).node_count == 1
