"""An agent's runner goes on pausing and resuming its rank while the state disk is dead or hung."""

import os
import threading
from contextlib import contextmanager, nullcontext
from types import SimpleNamespace

import pytest

from tests.runner.harness import advances, eventually, pause, scan, stands_still
from tests.runner.test_diskless_pauses import Server, either_pause
from wattlease.job.mailbox import RankStatus
from wattlease.job.status_writer import StatusWriter
from wattlease.job.wait_flag import shown_by
from wattlease.model.ports import SaveError
from wattlease.runner.failing_disk import DiskWaryRunner
from wattlease.runner.settings import JobSettings


class WaryServer(Server):
    def restart(self):
        self.runner = DiskWaryRunner(self.disk, "a", JobSettings(cgroups=False), self.launched)
        self.yard.runners[:] = [self.runner]


@contextmanager
def dead(disk):
    """Every use of the disk begins with reading the newest record, which now raises."""
    (record := disk / "active/9").mkdir()
    try:
        yield
    finally:
        record.rmdir()


@contextmanager
def hung(disk, token=9):
    """That read waits, since nobody writes to the pipe."""
    os.mkfifo(record := disk / f"active/{token}")
    with open(record, "r+b", buffering=0):
        try:
            yield
        finally:
            record.unlink()


@either_pause
@pytest.mark.parametrize("fault", [dead, hung])
def test_a_paused_job_is_resumed_and_paused_again(yard, how, fault):
    server = WaryServer(yard, how)
    server.hold()
    eventually(server.is_held)
    with fault(server.disk):
        assert server.is_told_to_hold()
        server.hold(False)
        assert not server.is_told_to_hold()
        eventually(server.is_free)
        server.hold()
        eventually(server.is_held)
    server.hold(False)
    eventually(lambda: not server.is_told_to_hold() and server.is_free())


def test_a_job_that_pauses_between_its_steps_does_so_while_its_status_cannot_be_written(yard):
    runner = DiskWaryRunner(yard.folder / "a", "a", JobSettings(cgroups=False))
    yard.runners.append(runner)
    runner.launch(yard.start(yard.stepper(pause="step")))
    assert advances(runner)
    pause(runner)
    eventually(lambda: runner._known.folder.read_status().waiting)  # Its last write for now.
    os.mkfifo(draft := yard.work().parent / "outbox/status.json.draft")
    draft.chmod(0o666)  # To open it for writing now waits.
    for fault in (nullcontext(), hung(yard.folder / "a")):
        with fault:
            runner.resume()
            eventually(lambda: shown_by(runner._known.folder.wait_flag) is False)
            assert not scan(runner).paused
            pause(runner)
    runner.resume()
    assert advances(runner)
    pause(runner)
    assert stands_still(runner)


def test_a_dead_disk_fails_a_save_and_takes_the_job_out_of_parking(yard):
    server = WaryServer(yard, "freeze")
    with dead(server.disk):
        eventually(lambda: scan(server.runner) and server.runner.lacks_room())
        with pytest.raises(SaveError, match="state disk"):
            eventually(lambda: server.runner.save(1, hold=False))
    eventually(lambda: scan(server.runner) and not server.runner._disk_error)


def test_writes_to_a_hung_disk_are_made_in_order_once_it_is_back(yard):
    server, written = WaryServer(yard, "freeze"), []
    with hung(server.disk):
        scan(server.runner)
        server.runner.write(lambda: written.append("first"))
        server.runner.write(lambda: written.append("second"))
        assert not written
    eventually(lambda: written == ["first", "second"])


def test_a_job_that_is_stopped_once_on_a_hung_disk_is_gone_when_that_is_back(yard):
    server = WaryServer(yard, "freeze")
    with hung(server.disk):
        scan(server.runner)
        server.runner.stop("cancelled")
    eventually(lambda: server.runner.scan() is None)


def test_a_job_is_ended_on_a_dead_disk_and_is_called_gone_only_once_that_is_back(yard):
    server = WaryServer(yard, "freeze")
    with dead(server.disk), pytest.raises(IsADirectoryError):
        eventually(lambda: server.runner.stop("cancelled") or server.runner.scan() is None)
    assert not server.sleepers()
    eventually(lambda: server.runner.stop("cancelled") or server.runner.scan() is None)


def test_a_program_steps_on_while_its_progress_cannot_be_written_and_no_late_write_undoes_a_pause():
    works, written = threading.Event(), []
    writer = StatusWriter(
        SimpleNamespace(write_status=lambda x: works.wait() and written.append(x))
    )
    works.set()
    writer.publish(RankStatus())
    works.clear()
    for step in range(100):
        writer.publish(RankStatus(progress_s=step))
    threading.Timer(0.05, works.set).start()
    writer.publish(paused := RankStatus(waiting=True, progress_s=99))
    assert written == [RankStatus(), RankStatus(progress_s=0), paused]
