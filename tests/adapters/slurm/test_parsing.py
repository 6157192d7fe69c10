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
