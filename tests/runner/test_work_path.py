"""Where a working folder's path cannot be fixed, a program that records it is never moved."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, refusal, scan, snapshot
from tests.runner.test_habits import job, starts, tell
from wattlease.model.jobs import Shard
from wattlease.runner.work_path import CHUNK_BYTES, WORK_PATH


@pytest.fixture(autouse=True)
def no_mounts(hasten):
    hasten("keeper.mount_at_fixed_path = lambda work: work")


def test_a_program_that_saves_the_path_is_resumed_in_place(yard):
    body = "listen(); wait(); Path('state').write_text(f'saved in {os.getcwd()}')"
    runner = tell(yard, job(yard, body), hold=True)
    assert "'state' holds its working folder's path" in refusal(runner, 1)
    assert starts(runner, 2) and scan(runner).rehearsal == "failed"


def test_one_that_does_not_is_moved(yard):
    spec = job(yard, "listen(); wait(); save()")
    [moved] = yard.move([tell(yard, spec, hold=True)], spec, 1)
    assert starts(moved, 1)


def test_one_that_was_restored_under_another_path_is_not_told(yard):
    runner, start = yard.runner(), yard.start(job(yard, "listen(); wait()"))
    start = replace(start, shard=Shard(0, b"", ()), rehearsal="passed")
    across_chunks = "saved in".ljust(CHUNK_BYTES - 5) + str(WORK_PATH)
    Path(runner.restore_folder(start), "state").write_text(across_chunks)
    runner.launch(start)
    assert starts(runner, 1) and eventually(lambda: scan(runner).unmovable)
    runner.save(1, hold=False)
    assert snapshot(runner, 1) and scan(runner).rehearsal == "failed" and starts(runner, 1)
