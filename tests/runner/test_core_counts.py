"""The count of a job's cores, against a model of the kernel's quota."""

import time

import pytest

from tests.runner.harness import eventually
from wattlease.runner.core_counts import CoreCounts
from wattlease.runner.cpu_cgroups import CpuUse
from wattlease.system import clock

PERIOD_S = 0.1


class SteadyCgroup:
    """It keeps `busy` cores at work until its quota is used up, and waits on `threads` of them."""

    def __init__(self, busy, threads, quota_s=None):
        self.busy, self.threads, self.quota_s = busy, threads, quota_s or busy * PERIOD_S
        self.began = clock.now()

    def quota_us(self):
        return int(self.quota_s * 1e6), int(PERIOD_S * 1e6)

    def use(self):
        periods, within_s = divmod(clock.now() - self.began, PERIOD_S)
        ran_s = periods * self.quota_s + min(self.busy * within_s, self.quota_s)
        held_back_s = periods * self.threads * (PERIOD_S - self.quota_s / self.busy)
        return CpuUse(ran_s, held_back_s, int(periods))


def follow(counts, cgroup):
    counts.follow([cgroup], held=[cgroup])
    counts.recount_one(give_up=bool)
    time.sleep(0.1)
    return counts.cores(cgroup, at_least=1)


@pytest.mark.parametrize("busy", [0.3, 1, 1.25, 1.45, 2, 2.4])
def test_the_first_count_is_neither_under_the_busy_cores_nor_a_whole_core_over(busy):
    counts, cgroup = CoreCounts(), SteadyCgroup(busy, threads=3)
    counts.follow([cgroup], held=[])
    assert busy <= counts.cores(cgroup, at_least=1) <= max(1.15 * busy, 1)


@pytest.mark.parametrize(("counted", "busy"), [(1, 1.2), (8, 9.5)])
def test_the_count_follows_a_job_that_has_grown_only_a_little(counted, busy):
    counts = CoreCounts()
    cgroup = SteadyCgroup(busy, threads=2 * counted, quota_s=counted * PERIOD_S / 2)
    counts.follow([cgroup], held=[cgroup])
    counts.cores(cgroup, at_least=counted)
    eventually(lambda: follow(counts, cgroup) >= 0.97 * busy)
    assert counts.cores(cgroup, at_least=1) < 1.15 * busy
