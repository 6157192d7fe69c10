"""Whether a kept file that has gone was a task or a save is judged by its name."""

from pathlib import Path

import pytest

from tests.known.marks import known, require, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import snapshot
from tests.runner.test_habits import job, kept, starts, tell
from tests.runner.test_long_waits import hasten  # noqa: F401
from wattlease.runner.taken_files import taken


@pytest.mark.full
@known("an untouched file with its suffix makes it look like a finished task")
def test_a_renamed_file_is_put_back_though_another_has_its_suffix(yard, hasten):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01; outcomes.YOUNG_S = 999")
    body = "if os.path.exists('state.dat'): os.rename('state.dat', 'input')"
    body += "\nelif not os.path.exists('input'): save('mesh.dat'); save('state.dat')"
    spec = job(yard, f"{body}\nlisten(); wait(); os._exit(0)", files=("*.dat",))
    with setting_up():
        runner = tell(yard, spec)
        require(kept(runner, "state.dat") == "saved" and starts(runner, 2), "no first save")
        runner.save(2, hold=True)
        saved = snapshot(runner, 2)
    assert Path(saved.folder, "state.dat").exists()


@known("each number passes for a suffix of its own")
def test_a_numbered_task_is_not_taken_for_a_saved_file(tmp_path):
    first, second = (str(tmp_path / "todo" / f"task.{n:05}") for n in (1, 2))
    assert not taken({first: (1, 0, 9), second: (2, 0, 9)}, {second: (2, 0, 9)}, tmp_path)
