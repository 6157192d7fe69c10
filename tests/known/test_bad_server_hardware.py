import errno
import threading
from contextlib import suppress
from pathlib import Path

import pytest

from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import advances, pause, scan
from wattlease.runner import slicer
from wattlease.runner.folders import RankFolder


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its library looks only on that disk")
def test_a_job_between_steps_is_resumed_on_a_read_only_disk(yard, monkeypatch):  # noqa: F811
    def read_only(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    try:
        [runner] = yard.launch_gang(yard.stepper(pause="step"))
        assert advances(runner)
        pause(runner)
    except AssertionError as error:
        raise RuntimeError("the job did not start and pause") from error
    with monkeypatch.context() as patched, suppress(OSError):
        patched.setattr(Path, "rename", read_only)
        runner.resume()
    assert not scan(runner).paused


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks at that disk at each edge")
def test_a_slicer_goes_on_when_a_look_at_its_disk_hangs(tmp_path, monkeypatch):
    back = threading.Event()
    monkeypatch.setattr(slicer, "exists", lambda _: back.wait())
    one = slicer.Slicer.__new__(slicer.Slicer)
    one._folder = RankFolder(tmp_path)
    (looking := threading.Thread(target=one._over)).start()
    looking.join(0.5)
    hung = looking.is_alive()
    back.set()
    assert not hung
