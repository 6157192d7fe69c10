"""Programs with habits drawn at random, under orders that come at any moment.

WATTLEASE_TEST_HABITS=200 draws that many, with `-n` workers.
"""

import os
import shutil
import time
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, job_python, scan, ship, stop
from wattlease.model.jobs import ExitCheckpoint, JobSpec, Shard
from wattlease.model.ports import SaveError

WRAPPERS = {
    "exec": "exec PROGRAM",
    "returns at once": "trap 'kill -USR1 $p' USR1; PROGRAM & p=$!; wait $p",
    "hides the code": "trap 'kill -USR1 $p; wait $p' USR1; PROGRAM & p=$!; wait $p",
    "waits twice": "trap 'kill -USR1 $p' USR1; PROGRAM & p=$!; wait $p; wait $p; STOP",
    "signals its group": "trap 'trap \"\" USR1; kill -USR1 0' USR1; PROGRAM & wait $!; wait $!",
}
HELPERS = {
    "none": "",
    "monitor": "while :; do date; sleep 0.5; done > monitor.log &",
    "logs into the kept files": "while :; do date; sleep 0.5; done > kept.log &",
    "catches TERM": "(trap 'sleep 0.2; exit 143' TERM; while :; do sleep 0.1; done) & h=$!;",
}
LAUNCHER = "for try in 1 2 3 4 5 6; do PROGRAM && exit; done; exit 1"
ORDERS = ("checkpoint", "checkpoint", "move", "move", "abandon", "crash")


def draw(random, yard):
    program = f"{job_python()} {yard.folder}/habitual.py"
    odds = {"slow start": 0.3, "deaf once told": 0.5, "slow save": 0.15, "mapped": 0.25}
    habits = [name for name, chance in odds.items() if random.random() < chance]
    env = yard.env | {"RESULTS": str(yard.results)}
    if random.random() < 0.25:
        command = ("bash", "-c", LAUNCHER.replace("PROGRAM", program))
        return JobSpec("w", command, checkpoint="api", env=env | {"HABITS": "api"})
    wrapper, helper = random.choice(list(WRAPPERS)), random.choice(list(HELPERS))
    wrapper = "waits twice" if helper == "catches TERM" else wrapper
    exits_85 = random.random() < 0.3
    script = f"{HELPERS[helper]} {WRAPPERS[wrapper]}".replace("PROGRAM", program)
    command = ("bash", "-c", script.replace("STOP", 'c=$?; [ -z "$h" ] || kill $h; exit $c'))
    check = (job_python(), f"{yard.folder}/habitual.py", "check")
    rule = ExitCheckpoint(("first", "second", "kept.log", "done"), command, "USR1", check=check)
    env |= {"HABITS": ",".join(habits + ["exits 85"] * exits_85)}
    return JobSpec("w", command, checkpoint="exit", on_exit=rule, env=env)


class StandInLeader:
    """Keeps the acknowledged checkpoint in a folder, and starts a failed job again from it."""

    def __init__(self, yard, spec):
        self.yard, self.spec, self.stored = yard, spec, yard.folder / "stored"
        self.token = self.number = self.acknowledged = self.step = 0
        self.floors = []
        """How long the trace was at each acknowledgement, and the step that was saved."""
        self.start()

    def trace(self):
        path = self.yard.results / "trace"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [(what, int(step)) for what, step, _ in map(str.split, lines)]

    def start(self):
        self.token += 1
        self.runner = self.yard.runner(f"server{self.token}")
        start = self.yard.start(self.spec, token=self.token)
        if self.acknowledged:
            start = replace(start, number=self.acknowledged, shard=Shard(0, b"", ()))
            start = replace(start, rehearsal="passed")
            ship(str(self.stored), self.runner.restore_folder(start))
        self.runner.launch(start)

    def restart(self, why):
        stop(self.runner, why)
        self.start()

    def save(self, hold):
        """None if it is refused, or the rank has ended."""
        self.number += 1
        self.runner.save(self.number, hold)
        try:
            eventually(lambda: scan(self.runner).exit_code or self.runner.snapshot(self.number), 90)
            return self.runner.snapshot(self.number)
        except SaveError:
            return None

    def order(self, what, random):
        if what == "abandon":
            self.number += 1
            self.runner.save(self.number, hold=random.random() < 0.5)
            time.sleep(random.random())
        else:
            if what == "crash":
                (self.yard.results / "crash").touch()
            if saved := self.save(hold=what == "move"):
                self.acknowledge(Path(saved.folder))
                if what == "move":
                    self.restart("moved")
                    return
        self.runner.release()
        if scan(self.runner).exit_code:
            self.restart("crashed")

    def acknowledge(self, folder):
        steps = [int(x.read_text()) for x in (folder / "first", folder / "second") if x.exists()]
        assert len(steps) == 2 and steps[0] == steps[1], f"a checkpoint is torn: {steps}"
        assert steps[0] >= self.step, "a checkpoint is behind the last"
        shutil.rmtree(self.stored, ignore_errors=True)
        shutil.copytree(folder, self.stored)
        self.acknowledged, self.step = self.number, steps[0]
        self.floors.append((len(self.trace()), self.step))
        self.runner.acknowledge(self.number)

    def finish(self):
        def at_work():
            if scan(self.runner).exit_code:
                self.restart("crashed")
            assert scan(self.runner).exit_code != 0, "it is done, with work left"
            return self.trace()[-1:] and self.trace()[-1][0] == "step" and len(self.trace()) > seen

        (self.yard.results / "crash").unlink(missing_ok=True)
        seen = len(self.trace())
        eventually(at_work, 90)


@pytest.mark.full
@pytest.mark.parametrize("seed", range(int(os.environ.get("WATTLEASE_TEST_HABITS", 16))))
def test_no_checkpoint_is_torn_and_only_a_crash_takes_a_job_back(yard, seed):
    random = Random(seed)
    leader = StandInLeader(yard, spec := draw(random, yard))
    print(spec.command, spec.env["HABITS"])
    for what in [*random.choices(ORDERS[:-1], k=2), *random.choices(ORDERS, k=2), "checkpoint"]:
        time.sleep(random.choice([0, 0.3, 2]))
        assert scan(leader.runner).exit_code != 0, "it is done, with work left"
        leader.order(what, random)
    leader.finish()
    (yard.results / "end").touch()
    assert exit_code(leader.runner) == 0
    reached, crashed = 0, False
    for line, (what, step) in enumerate(trace := leader.trace()):
        if what == "start":
            floor = max((saved for length, saved in leader.floors if length <= line), default=0)
            assert step >= floor, "it went back past a checkpoint"
            assert step >= reached or crashed, "it went back with no crash"
        reached, crashed = step, what == "crash"
    assert [what for what, _ in trace].count("finished") == 1
