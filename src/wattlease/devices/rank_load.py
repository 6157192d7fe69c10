"""A calibration's load run as a job, since the CPUs' throttle acts only on a rank."""

import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from wattlease.devices.calibration import SetShare
from wattlease.model.jobs import JobSpec
from wattlease.model.ports import DeviceError
from wattlease.model.tasks import Start
from wattlease.runner.calendar import TrustedCalendar
from wattlease.runner.instance import RankInMemory
from wattlease.runner.rank_memory import RankMemory
from wattlease.runner.runner import ProcessRunner
from wattlease.runner.settings import JobSettings
from wattlease.runner.throttle import ServerThrottle

JOB = 1
STOP_WAIT_S = 15.0


@contextmanager
def throttled_rank(
    command: Sequence[str], settings: JobSettings, server: str
) -> Iterator[SetShare]:
    """It has a state folder of its own, so nothing of the agent's is touched."""
    from_here = ("sh", "-c", 'cd "$0"; exec "$@"', os.getcwd(), *command)
    spec = JobSpec(
        "load", from_here, pause="slice", least_run=0.1, env={"PATH": os.environ["PATH"]}
    )
    with tempfile.TemporaryDirectory(prefix="wattlease-calibrate-") as folder:
        os.chmod(folder, 0o755)
        launched = Path(folder, "launched")
        try:
            runner = ProcessRunner(Path(folder, "jobs"), server, settings, launched)
        except (OSError, ValueError) as error:
            raise DeviceError(str(error)) from error
        memory = RankMemory(launched)
        calendar = TrustedCalendar(memory.calendar, trusted=True)
        throttle = ServerThrottle(RankInMemory(memory, server, calendar))

        def set_share(share: float) -> None:
            rank = runner.scan()
            if share < 1 and (rank is None or rank.exit_code is not None):
                said = runner.log(JOB).strip()[-200:]
                raise DeviceError(f"the load did not keep running as {settings.user}: {said}")
            throttle.set_share(share)

        try:
            runner.launch(Start(0, 1, JOB, "calibrate", spec, 0, ("127.0.0.1",)))
            yield set_share
        finally:
            _stop(runner)


def _stop(runner: ProcessRunner) -> None:
    given_up_at = time.monotonic() + STOP_WAIT_S
    while runner.scan() is not None and time.monotonic() < given_up_at:
        runner.stop("fenced")
        time.sleep(0.05)
