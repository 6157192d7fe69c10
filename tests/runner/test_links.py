"""Links from a checkpoint to files that no other server has."""

import os
import shutil
import time

import pytest
from msgspec.structs import replace

from tests.runner.harness import advances, eventually, job_python, refusal, scan
from tests.runner.test_habits import job
from wattlease.job import hard_links, links


@pytest.fixture
def keeps(tmp_path, monkeypatch):
    """Whether a link to this place is kept. `my disk` has a file, in a folder."""
    (tmp_path / "my disk/run").mkdir(parents=True)
    (tmp_path / "my disk/run/state").write_text("work")
    (tmp_path / "my disk/lib/__pycache__").mkdir(parents=True)
    (tmp_path / "my disk/lib/__pycache__/a.pyc").write_text("cache")
    (tmp_path / "my disk/lib/lock").touch()
    (work := tmp_path / "rank/work").mkdir(parents=True)
    monkeypatch.setattr(links, "MOUNTS", tmp_path / "mounts")

    def keeps(place="run/state", kind="ext4", host="node1", began_s=0):
        mounts = f"a / ext4 rw\nb {tmp_path}/my\\040disk autofs rw\n"
        links.MOUNTS.write_text(f"{mounts}c {tmp_path}/my\\040disk {kind} rw\n")
        said = {"FOLDER": work.parent, "HOSTS": host, "BEGAN_S": began_s}
        (work / "link").symlink_to(tmp_path / "my disk" / place)
        rules = links.LinkRules({f"WATTLEASE_{x}": str(it) for x, it in said.items()})
        try:
            rules.make_portable(work)
        except ValueError:
            return False
        return True

    return keeps


@pytest.mark.parametrize("place", ["run/state", "run", "."])
def test_a_link_to_what_the_rank_wrote_on_a_local_disk_is_refused(keeps, place):
    assert not keeps(place)


@pytest.mark.parametrize(
    "case",
    [{"kind": "nfs4"}, {"host": "127.3.0.1"}, {"host": "localhost"}, {"place": "not yet"}],
    ids=str,
)
def test_a_link_that_leaves_nothing_behind_is_kept(keeps, case):
    assert keeps(**case)


@pytest.mark.parametrize("place", ["run/state", "run", "."])
def test_a_link_to_files_that_it_has_made_read_only_is_refused(keeps, place, monkeypatch):
    monkeypatch.setattr(os, "access", lambda *_: False)  # No mode keeps root from writing.
    assert not keeps(place)


def test_a_link_by_way_of_its_own_link_on_a_local_disk_is_refused(keeps, tmp_path):
    (tmp_path / "latest").symlink_to(tmp_path / "my disk/run")
    assert not keeps(tmp_path / "latest/state", kind="nfs4")


def test_caches_and_locks_do_not_count(keeps):
    assert keeps("lib")


def test_a_link_to_what_was_there_before_the_rank_is_kept(keeps):
    assert keeps("run", began_s=time.time() + 3600)


def test_a_program_that_keeps_its_state_on_a_local_disk_is_not_told(yard):
    if links._kind_of_disk(yard.results.resolve()) not in links.OWN_DISKS:
        pytest.skip("the temporary folder is not on a local disk")
    spec = job(yard, "listen(); save(); wait()", f"ln -s {yard.results}/state .; exec PROGRAM")
    runner = yard.runner()
    runner.launch(replace(yard.start(spec), hosts=("node1",)))
    eventually(lambda: "ready" in runner.log(1))
    runner.save(1, hold=True)
    assert "which would be left behind" in refusal(runner, 1) and scan(runner).exit_code is None


def test_a_file_with_a_name_outside_the_checkpoint_is_copied_as_it_is(tmp_path):
    (home := tmp_path / "checkpoint/inner").mkdir(parents=True)
    with (outside := tmp_path / "state").open("wb") as file:
        file.write(b"head")
        file.seek(5 << 20)
        file.write(b"tail")
        file.truncate(9 << 20)
    outside.chmod(0o440)
    (home / "own").write_text("own")
    for name, target in {"a": outside, "b": outside, "twin": home / "own"}.items():
        (home / name).hardlink_to(target)
    own, was, folder = (home / "own").stat(), outside.stat(), home.stat()
    hard_links.detach(home.parent)
    now = (home / "a").stat()
    assert (outside.stat().st_nlink, now.st_nlink, (home / "twin").stat()) == (1, 2, own)
    assert (now.st_mode, now.st_mtime_ns) == (was.st_mode, was.st_mtime_ns)
    assert (home / "b").read_bytes() == outside.read_bytes() and now.st_blocks * 512 < 1 << 20
    assert (len(list(home.iterdir())), home.stat().st_mtime_ns) == (4, folder.st_mtime_ns)


@pytest.mark.parametrize("fault", ["little room", "an error"])
def test_a_file_that_cannot_be_copied_fails_the_save(tmp_path, monkeypatch, fault):
    (home := tmp_path / "outbox/checkpoint").mkdir(parents=True)
    (outside := tmp_path / "state").write_bytes(b"x" * 8192)
    (home / "state").hardlink_to(outside)
    if fault == "little room":
        usage = shutil.disk_usage(home)._replace(free=8192)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    else:
        monkeypatch.setattr(shutil, "copystat", lambda *_: (tmp_path / "none").stat())
    with pytest.raises(OSError, match=r"'state' is a hard link|No such file"):
        hard_links.detach(home)
    assert {path.name for path in home.parent.rglob("*")} == {"checkpoint", "state"}


LINKS_ITS_STATE = """
import os, shutil, time
from pathlib import Path
from wattlease.job import Job
job, usage = Job(), shutil.disk_usage(".")._replace(free=0)
shutil.disk_usage = lambda _: usage
for step in range(10**9):
    Path("state").write_text(str(step))
    job.safe_point(lambda folder: os.link("state", folder / "state"))
    print("step", step, flush=True)
    time.sleep(0.01)
"""


def test_a_hard_linked_file_with_no_room_for_a_copy_gives_no_checkpoint(yard):
    command = job_python(), "-c", LINKS_ITS_STATE
    [runner] = yard.launch_gang(replace(yard.stepper(), command=command))
    runner.save(1, hold=False)
    assert "'state' is a hard link" in refusal(runner, 1) and advances(runner)
