"""Links from a checkpoint to files that no other server has."""

import time

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, refusal, scan
from tests.runner.test_habits import job
from wattlease.job import links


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
