"""Real gangs on a real cluster meet faults at drawn points of their saves.

They are judged by the steps and results of the programs themselves.
WATTLEASE_TEST_SAVE_FAULTS=20 plays that many seeds.
"""

import json
import os
import shlex
import signal
import time
from contextlib import ExitStack, suppress
from random import Random

import pytest

from tests.runner.harness import eventually, job_python, shell
from tests.runner.sites import real_cluster, until
from tests.runner.test_failing_disk import hung
from wattlease_lab.backends.local.sandbox import Sandbox

POINTS = "begun", "half", "written", "handed over"
FAULTS = "worker", "keeper", "agent", "emptied folder", "agent on an empty folder", "hung folder"
LAUNCHER = "for try in 1 2 3 4 5 6; do {} && exit; sleep 0.5; done; exit 1"
PATIENCE_S = 120
LAST_STEPS = 400
"""Beyond the last checkpoint. The program must not have passed its end before it is told of it."""

pytestmark = pytest.mark.full


class Gang:
    def __init__(self, box: Sandbox, yard) -> None:
        self._box, self._yard = box, yard
        self.acknowledged = [(0.0, 0)]
        """When the job was seen to have a checkpoint, and its step."""
        words = job_python(), str(yard.folder / "slow_saver.py"), str(yard.results)
        script = LAUNCHER.format(shlex.join(words))
        spec = shell(script, servers=2, pause="step", pause_s=1, checkpoint="api", env=yard.env)
        box.client.submit_job("job", spec)
        eventually(lambda: len(self.trace("start")) == 2, PATIENCE_S)

    def trace(self, what):
        file = self._yard.results / "trace"
        lines = map(json.loads, file.read_text().splitlines() if file.exists() else ())
        return [line for line in lines if line["what"] == what]

    def look(self):
        view = self._box.client.job("job")
        assert view.state != "failed", view
        if view.checkpoint:
            self.acknowledged.append((time.monotonic(), round(view.checkpoint.progress_s)))
        return view

    def checkpoint(self):
        """Wait for a new one, and for the end of any move."""

        def number():
            view = self.look()
            return view.checkpoint.number if view.checkpoint else 0

        eventually(lambda: self.look().state == "running", PATIENCE_S)
        before = number()
        self._box.client.checkpoint_job("job")
        eventually(lambda: number() > before, PATIENCE_S)

    def save_with(self, fault, point, rank, moves, restarts):
        """A rank that is held for a move never returns from its safe point."""
        waited = len(self.trace("waits"))
        (gate := self._yard.results / f"gate-{point}-{rank}").touch()
        client = self._box.client
        (client.move_job if moves and point != "handed over" else client.checkpoint_job)("job")
        eventually(lambda: len(self.trace("waits")) > waited, PATIENCE_S)
        with ExitStack() as mend:
            self._strike(fault, self.look().servers[rank], mend)
            if fault == "worker":
                self._kill_worker(rank)
            gate.unlink()
            time.sleep(2)
            self.look()
            if restarts:
                self._kill_worker(rank)

    def _kill_worker(self, rank):
        with suppress(ProcessLookupError):
            os.kill(
                [x for x in self.trace("start") if x["rank"] == rank][-1]["pid"], signal.SIGKILL
            )

    def _strike(self, fault, server, mend):
        disk = self._box.disk(server) / "jobs"
        if "agent" in fault:
            self._box.begin_fault("kill", server)
            mend.callback(self._box.end_fault, "kill", server)
        if "empt" in fault:
            disk.rename(disk.with_name(f"lost-{time.monotonic_ns()}"))
        elif fault == "hung folder":
            mend.enter_context(hung(disk, token=10**6))
        elif fault == "keeper":
            record = json.loads((disk / f"active/{self.look().token}").read_text())
            os.kill(record["keeper"][0], signal.SIGKILL)

    def finish(self):
        """Gives the last step."""
        last = self.acknowledged[-1][1] + LAST_STEPS
        (draft := self._yard.results / "draft").write_text(str(last))
        draft.rename(draft.with_name("end"))
        until(self._box, "job", PATIENCE_S, state="done")
        return last


@pytest.mark.parametrize("seed", range(int(os.environ.get("WATTLEASE_TEST_SAVE_FAULTS", 3))))
def test_no_fault_in_a_save_tears_a_checkpoint_or_sends_a_gang_back_behind_it(yard, tmp_path, seed):
    rng = Random(seed)
    with real_cluster(tmp_path) as box:
        gang = Gang(box, yard)
        gang.checkpoint()
        for fault in rng.sample(FAULTS, len(FAULTS)):
            drawn = rng.choice(POINTS), rng.randrange(2), rng.random() < 0.5, rng.random() < 0.7
            print(fault, drawn)
            gang.save_with(fault, *drawn)
            gang.checkpoint()
            judge(gang)
        last = gang.finish()
        judge(gang)
        assert [line["total"] for line in gang.trace("finished")] == [sum(range(last + 1))] * 2
        box.cluster.check()


def judge(gang):
    steps = [step for _, step in gang.acknowledged]
    assert steps == sorted(steps), "a checkpoint was replaced by an older one"
    restored = {}
    for start in gang.trace("start"):
        step, before_s = start["step"], start["launched_s"]
        assert start["files"] in ([], [f"model/{step}", f"optimizer/{step}"]), "a torn checkpoint"
        floor = max(saved for seen_s, saved in gang.acknowledged if seen_s < before_s)
        assert step >= floor, "a worker went back behind the acknowledged checkpoint"
        restored.setdefault(start["token"], {}).setdefault(start["rank"], step)
    assert all(len(set(each.values())) == 1 for each in restored.values()), "shards of two steps"
