import errno
from contextlib import suppress
from pathlib import Path

import pytest

from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import advances, pause, scan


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
