"""What the throttle does apart from any real quota or slice."""

from itertools import pairwise
from pathlib import Path
from statistics import mean

import pytest
from msgspec.structs import replace

from tests.runner.harness import scan, shell, throttle_of
from tests.runner.slices import slicers
from wattlease.model.lever import SpeedFloor
from wattlease.runner.cpu_cgroups import CpuCgroup, CpuHierarchy, enable_in_v2
from wattlease.runner.instance import RankInMemory
from wattlease.runner.quotas import Quotas
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.share_file import ShareFile
from wattlease.runner.throttle import ServerThrottle


class Clocks(list):
    set_share, ready = list.append, True

    def is_ready(self):
        return self.ready


@pytest.mark.parametrize("pause", ["slice", "never"])
def test_on_a_server_with_gpus_a_gang_of_any_size_gets_locked_clocks_and_no_slicers(yard, pause):
    yard.runners.append(runner := ProcessRunner(yard.folder / "a", "a", has_gpus=True))
    start = yard.start(shell("exec sleep 900", servers=2, pause=pause))
    runner.launch(replace(start, sliceable=False))
    throttle = ServerThrottle(
        RankInMemory(runner._memory, "a", runner._calendar), clocks := Clocks()
    )
    assert scan(runner) and not (slicers(yard.folder) or throttle.pulses())
    assert throttle.is_ready() == (pause == "slice")
    for share in (0.25, 0.25, 0.01, 1):
        throttle.set_share(share)
        assert throttle_of(runner).share() == clocks[-1]
    assert clocks == [0.25, 0.25, 0.1, 1]
    clocks.ready = False
    assert not throttle.is_ready()


@pytest.mark.parametrize(("share", "ends_at"), [(0.11, 0.25), (0.25, 0.25), (0.6, 0.6)])
def test_a_daemon_that_is_told_to_stop_first_ends_a_dip_of_the_gpus_clocks(yard, share, ends_at):
    yard.runners.append(runner := ProcessRunner(yard.folder / "a", "a", has_gpus=True))
    runner.launch(yard.start(shell("exec sleep 900", pause="slice")))
    throttle = ServerThrottle(
        RankInMemory(runner._memory, "a", runner._calendar), clocks := Clocks()
    )
    throttle.set_share(share)
    throttle.end_dip()
    assert clocks[-1] == throttle.share() == ends_at
    assert all(0 < after - before < 0.021 for before, after in pairwise(clocks))


def test_a_dip_that_nobody_ends_returns_by_degrees_and_leaves_a_fifth_of_any_20_s(tmp_path):
    now = 100.0
    file, shares = ShareFile(tmp_path / "share", lambda: now), []
    for step in range(200):
        now = 100 + step / 10
        if step % 30 == 0:  # An agent that only repeats itself does not prolong it.
            file.write(0.1, least=0.25)
        shares.append(file.read())
    assert shares[:41] == [0.1] * 41 and shares[80:] == [0.25] * 120
    assert all(0 <= after - before < 0.005 for before, after in pairwise(shares))
    slicers_lag = 6
    assert mean(shares[:1] * slicers_lag + shares[:-slicers_lag]) >= 0.2
    for share in (0.25, 0.1):
        file.write(share, least=0.25)
        assert file.read() == share


def test_a_gang_that_is_too_large_to_be_frozen_takes_no_pause_from_either_daemon(yard):
    runner, start = yard.runner(), yard.start(shell("exec sleep 900", pause="freeze"))
    runner.launch(replace(start, stoppable=False))
    runner.pause()
    assert RankInMemory(runner._memory, "a", runner._calendar).pause() is None
    assert (scan(runner).pausable, scan(runner).paused, scan(runner).least_share) == (
        False,
        False,
        0.1,
    )


def test_a_share_from_another_boot_is_forgotten(yard):
    runner = yard.runner()
    throttle_of(runner).set_share(0.5)
    assert throttle_of(yard.runner()).share() == 0.5
    runner._memory.share.path.write_text("0.5 another-boot", "ascii")
    assert throttle_of(runner).share() == 1
    assert not yard.runner()._memory.share.path.exists()


@pytest.mark.parametrize(
    ("mounts", "found"),
    [
        ("c /v2 cgroup2 rw 0 0", ("/v2/b", "/v2/b")),
        ("c /a\\040b cgroup rw,cpu,cpuacct 0 0\nc /v2 cgroup2 rw 0 0", ("/a b/a", "/a b/a")),
        ("c /cpu cgroup rw,cpu 0 0\nc /acct cgroup rw,cpuacct 0 0", ("/cpu/a", "/acct/a")),
        ("c /set cgroup rw,cpuset 0 0", None),
    ],
)
def test_the_cpu_controller_is_found_however_it_is_mounted(mounts, found):
    cgroup = CpuHierarchy(mounts).cgroup_of(["3:cpuset:/c", "2:cpu,cpuacct:/a", "0::/b"])
    assert cgroup == (found and CpuCgroup(*found))


def in_v2(folder, quota="max 100000"):
    """The files as the kernel's cgroup-v2.rst gives them."""
    folder.mkdir(parents=True)
    (folder / "cpu.max").write_text(f"{quota}\n", "ascii")
    (folder / "cpu.stat").write_text("usage_usec 5\nnr_periods 0\nthrottled_usec 0\n", "ascii")
    return CpuCgroup(str(folder), str(folder))


@pytest.mark.parametrize(
    ("own", "ours"), [("max 100000", "25037 100000"), ("20000 50000", "5037 50000")]
)
def test_in_v2_a_quota_keeps_its_owners_period_and_any_process_puts_it_back(tmp_path, own, ours):
    cgroup = in_v2(tmp_path / "job", own)
    for twin in (Quotas(tmp_path / "notes"), Quotas(tmp_path / "notes")):
        assert twin.hold([cgroup], 0.25)
        assert Path(cgroup.path, "cpu.max").read_text("ascii") == ours
    Quotas(tmp_path / "notes").release()
    assert Path(cgroup.path, "cpu.max").read_text("ascii") == own


def test_a_quota_that_its_owner_has_just_written_is_not_put_back_to_an_older_one(tmp_path):
    cgroup, quotas = in_v2(tmp_path / "job"), Quotas(tmp_path / "notes")
    quotas.hold([cgroup], 0.25)
    cgroup.set_quota(70_000)
    quotas.release()
    assert cgroup.quota_us() == (70_000, 100_000)


@pytest.mark.parametrize("agent_is_there", [False, True])
def test_in_v2_no_controller_is_handed_down_by_a_cgroup_that_has_processes(
    tmp_path, agent_is_there
):
    job = Path(in_v2(tmp_path / "unit/rank/job").path)
    (job.parent / "cgroup.procs").touch()
    (tmp_path / "unit/cgroup.procs").write_text("7\n" * agent_is_there, "ascii")
    enable_in_v2(job)
    assert (tmp_path / "unit/cgroup.subtree_control").exists() != agent_is_there


def test_a_jobs_floor_is_known_to_the_next_agent_and_to_a_guard_with_no_disk(yard):
    runner, start = yard.runner(), yard.start(shell("exec sleep 900", least_speed=0.5))
    runner.launch(replace(start, floor=SpeedFloor(3000.0, 0.6)))
    assert (scan(yard.runner()).least_w, scan(runner).least_share) == (3000.0, 0.6)
    assert RankInMemory(runner._memory, "a", runner._calendar).least_w() == 3000.0


@pytest.mark.parametrize("allowed", [True, False])
def test_a_changed_leave_to_probe_by_slices_holds_for_a_job_that_runs_already(yard, allowed):
    before = yard.runner(cgroups=False, probe_by_slices=not allowed)
    before.launch(yard.start(shell("exec sleep 900", pause="slice")))
    assert scan(before).throttle_stops == allowed
    assert scan(yard.runner(cgroups=False, probe_by_slices=allowed)).throttle_stops != allowed
