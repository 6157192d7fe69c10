"""Quotas on the real cgroups of another scheduler, which keeps quotas of its own there."""

# ruff: noqa: F811  (the fixtures are imported)

import secrets
import signal
from pathlib import Path
from uuid import uuid4

import pytest

from tests.adapters.kubernetes.test_pod_brake import OnePodNode
from tests.adapters.kubernetes.test_pods import PROBED, pod
from tests.adapters.slurm.test_processes import WORK, node  # noqa: F401
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import eventually, scan, stop, throttle, throttle_of
from tests.runner.slices import slicers
from wattlease.model.jobs import JobSpec, Tenants
from wattlease.runner import procfs
from wattlease.runner.cpu_cgroups import NO_QUOTA, CpuHierarchy
from wattlease.runner.folders import PodAccess
from wattlease.runner.pods import NodePods
from wattlease.runner.quotas import Quotas


class Tree:
    """Cgroups of the CPU controller, under one of the test's own."""

    def __init__(self):
        self.name, self._made = f"wattlease-test-{secrets.token_hex(4)}", []
        self.top = CpuHierarchy().cgroup_at(self.name)

    def make(self, path, quota_us=NO_QUOTA):
        for part in (*reversed(Path(path).parents), path):
            cgroup = self.top.child(part)
            for folder in (cgroup.path, cgroup.accounts):
                Path(folder).mkdir(exist_ok=True)
            if part != path and not cgroup.is_v1:
                Path(cgroup.path, "cgroup.subtree_control").write_bytes(b"+cpu")
            self._made.append(cgroup)
        cgroup.set_quota(quota_us)
        return cgroup

    def remove(self):
        for cgroup in sorted(self._made, key=lambda each: -len(each.path)):
            cgroup.remove()
        return not Path(self.top.path).exists()


@pytest.fixture
def tree():
    tree = Tree()
    try:
        tree.make("trial")
    except (OSError, AttributeError):
        pytest.skip("no cgroup of the CPU controller is writable")
    yield tree
    eventually(tree.remove)


def cores(cgroup):
    quota_us, period_us = cgroup.quota_us()
    return None if quota_us == NO_QUOTA else round(quota_us / period_us, 3)


def slurm_job(tree, node, quota_us=NO_QUOTA):
    """Gives its id and its cgroup."""
    node.job = str(secrets.randbelow(1 << 26))
    job = tree.make(f"job_{node.job}", quota_us)
    step = tree.make(f"job_{node.job}/step_0")
    joining = "".join(f"echo $$ > {each}/cgroup.procs; " for each in (step.path, step.accounts))
    node.step(joining + WORK, node="shared")
    return node.job, job


def test_only_slurms_tenants_that_may_be_slowed_get_one_and_their_own_come_back(tree, yard, node):
    (first, limited), (second, free) = slurm_job(tree, node, 80_000), slurm_job(tree, node)
    runner = yard.runner("shared")
    runner.launch(yard.start(JobSpec("w", external="slurm:@on-shared", tenants=Tenants((first,)))))
    throttle(runner)
    assert (cores(limited), cores(free), node.stopped()) == (0.2, None, [])
    limited.set_quota(40_000)
    eventually(lambda: cores(limited) == 0.1)
    runner.set_tenants(Tenants((second,), revision=1))
    eventually(lambda: (cores(limited), cores(free)) == (0.4, 0.25))
    runner.set_tenants(Tenants((first, second), revision=2))
    eventually(lambda: cores(limited) == 0.1)
    throttle(runner, 1)
    eventually(lambda: (cores(limited), cores(free)) == (0.4, None))


@pytest.mark.parametrize("slicers_live", [True, False])
def test_a_slurm_job_that_is_let_go_has_its_own_quota_though_the_server_stays_throttled(
    tree,
    yard,
    node,
    slicers_live,
):
    id, cgroup = slurm_job(tree, node, 80_000)
    runner = yard.runner("shared")
    runner.launch(yard.start(JobSpec("w", external=f"slurm:{id}")))
    throttle(runner)
    if not slicers_live:
        eventually(
            lambda: procfs.send(slicers(yard.folder), signal.SIGKILL) or not slicers(yard.folder)
        )
    stop(runner)
    eventually(lambda: not slicers(yard.folder))
    assert (cores(cgroup), throttle_of(runner).share()) == (0.8, 0.25)


@pytest.mark.parametrize("stray", [{}, {"SLURM_JOB_NUM_NODES": "2"}], ids=["by ssh", "of a gang"])
def test_a_slurm_job_that_a_quota_would_not_do_for_is_sliced(tree, yard, node, stray):
    id, cgroup = slurm_job(tree, node)
    runner = yard.runner("shared")
    runner.launch(yard.start(JobSpec("w", external=f"slurm:{id}")))
    eventually(lambda: not scan(runner).throttle_stops)
    throttle(runner)
    step = cgroup.child("step_0")
    joining = "".join(f"echo $$ > {x}/cgroup.procs; " for x in (step.path, step.accounts) if stray)
    rank = node.start("/bin/sh", "-c", joining + WORK, SLURM_JOB_ID=id, **stray)
    eventually(lambda: scan(runner) and rank in node.stopped() and cores(cgroup) is None)
    eventually(lambda: scan(runner).throttle_stops)


def test_only_pods_that_allow_it_get_one_and_a_new_container_can_have_its_limit(tree, tmp_path):
    willing, unwilling = str(uuid4()), str(uuid4())
    pods = [tree.make(f"kubepods/burstable/pod{uid}", 50_000) for uid in (willing, unwilling)]
    mains = [tree.make(f"kubepods/burstable/pod{x}/main", 50_000) for x in (willing, unwilling)]
    takers = mains if pods[0].is_v1 else pods
    node, quotas = OnePodNode(tmp_path), Quotas(tmp_path / "quotas")
    node.cpu_cgroups = NodePods(PodAccess("", tree.name)).cpu_cgroups
    try:
        eventually(node.stops_its_pod)
        node.hears("ADDED", pod(uid=willing, **PROBED))
        node.hears("ADDED", pod("w", uid=unwilling, namespace="web"))
        assert quotas.hold(node.brake.cpu_cgroups(), 0.5)
        assert list(map(cores, takers)) == [0.25, 0.5]
        tree.make(f"kubepods/burstable/pod{willing}/restarted", 50_000)
        Quotas(tmp_path / "quotas").release()
        assert list(map(cores, takers)) == [0.5, 0.5]
    finally:
        node.brake.close()
        node.api.shutdown()
        node.api.server_close()
