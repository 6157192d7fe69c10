"""What a pass believes of a Job's deadline, and of the leader's holds."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import msgspec
import pytest

from tests.adapters.kubernetes.test_pods import owned, pod, site_of
from tests.adapters.slurm.fakes import EPOCH
from wattlease.adapters.common.lost_time import LostTime
from wattlease.adapters.common.ports import HoldSpan, Needed
from wattlease.adapters.kubernetes.deadlines import JobDeadlines, TimedJobs
from wattlease.adapters.kubernetes.settings import kubernetes_settings
from wattlease.adapters.kubernetes.tenants import PodReader
from wattlease.kube.client import KubeRefusalError
from wattlease.kube.objects import BatchJob
from wattlease.model.ports import SchedulerError


def unlogged(*_, **__):
    pass


def timed_jobs(names, deadline_s, notes, held=False):
    """Each has one pod."""
    site = site_of({"namespaces": {"batch": {}}})
    reader = PodReader(site, kubernetes_settings(site), unlogged)
    pods = reader.read([pod(name, **owned("Job", name)) for name in names])
    spec = {"activeDeadlineSeconds": deadline_s}
    jobs = [{"metadata": {"uid": x, "name": x, "annotations": notes}, "spec": spec} for x in names]
    return TimedJobs(msgspec.convert(jobs, list[BatchJob]), pods, pods if held else [])


class TimedJob:
    """It is its own API server."""

    def __init__(self, deadline_s):
        self.deadline_s, self.notes, self.refuses = deadline_s, {}, False
        self._deadlines = JobDeadlines(self, LostTime(EPOCH, 1), unlogged)

    def patch(self, path, change):
        if self.refuses:
            raise KubeRefusalError(403, "forbidden")
        self.deadline_s = change["spec"]["activeDeadlineSeconds"]
        self.notes |= change["metadata"]["annotations"]

    def unlendable(self, held=False):
        return self._deadlines.lend(timed_jobs(["x"], self.deadline_s, self.notes, held), EPOCH)


def test_a_loan_that_is_taken_back_is_made_again_once():
    job = TimedJob(45)
    for own_s in (45, 45, 600):
        job.deadline_s = own_s
        for _ in range(2):
            assert not job.unlendable() and job.deadline_s == own_s + 300


def test_a_job_whose_loan_cannot_be_made_again_is_not_sliced():
    job = TimedJob(45)
    job.unlendable()
    job.deadline_s, job.refuses = 45, True
    assert job.unlendable() == {"batch/Job/x"}


def test_a_job_whose_pod_is_held_is_lent_the_wait():
    job = TimedJob(45)
    job.unlendable(held=True)
    assert job.deadline_s == 45 + 300 + 60


@pytest.mark.parametrize("error", [KubeRefusalError(500, "webhook"), SchedulerError("timed out")])
def test_one_jobs_failing_loans_hold_up_no_other_and_it_is_thawed_in_time(error):
    def patch(path, change):
        if path.endswith("hooked"):
            raise error
        lent.append(path.rpartition("/")[2])

    names, lent, lost = ("hooked", "other"), [], LostTime(EPOCH, 1)
    deadlines = JobDeadlines(SimpleNamespace(patch=patch), lost, unlogged)
    timed = timed_jobs(names, 400, {"wattlease/lent-s": "300"})
    lost.add(names, HoldSpan(EPOCH, EPOCH + 300))
    assert not deadlines.lend(timed, EPOCH) and not deadlines.lend(timed, EPOCH + 1)
    assert lent == ["other"]
    assert deadlines.lend(timed, EPOCH + 200) == {"batch/Job/hooked"}


def test_a_hold_that_is_heard_of_during_a_pass_is_in_force_for_that_pass():
    def needed(after_s):
        at = datetime.now(UTC)
        since = at + timedelta(seconds=after_s)
        hold = SimpleNamespace(since=since, until=since + timedelta(hours=1), standing=False)
        return Needed.of(SimpleNamespace(at=at, holds=[hold]), EPOCH + 0.2)

    assert needed(0).holds_for_event(EPOCH)
    assert not needed(1).holds_for_event(EPOCH) and needed(1).holds_for_event(EPOCH + 2)
