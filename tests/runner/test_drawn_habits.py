"""Programs with habits drawn at random, under orders and crashes that come at any moment.

They are judged by the steps that they really took, which wattlease never sees.

WATTLEASE_TEST_HABITS=200 draws that many, with `-n` workers.
"""

import os
import shutil
import time
from pathlib import Path
from random import Random
from signal import SIGUSR1

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, job_python, scan, ship, stop
from tests.runner.test_habits import MATURE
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
CRASH_POINTS = ("before", "between", "between", "between", "after")
CRASHES = ("abort", "traceback", "exit 0", "exit 2", "exit 85", "terminated")
DEADLINE = "telling.DEADLINE_S = 15"
"""A helper that outlives a crash is killed only at the deadline."""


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
    odds = {"only dumps": 0.25 * ("mapped" not in habits), "slow to stop": 0.3}
    odds["saves its last step"] = 0.5
    habits += [name for name, chance in odds.items() if random.random() < chance]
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
        self.rehearsal = "due"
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
        start = replace(self.yard.start(self.spec, token=self.token), rehearsal=self.rehearsal)
        if self.acknowledged:
            start = replace(start, number=self.acknowledged, shard=Shard(0, b"", ()))
            ship(str(self.stored), self.runner.restore_folder(start))
        self.runner.launch(start)

    def restart(self, why):
        self.rehearsal = scan(self.runner).rehearsal
        stop(self.runner, why)
        self.start()

    def save(self, hold):
        """None if it is refused, or the rank has ended."""
        self.number += 1
        self.runner.save(self.number, hold)
        try:
            eventually(lambda: self.has_ended() or self.runner.snapshot(self.number), 90)
            return self.runner.snapshot(self.number)
        except SaveError:
            return None

    def has_ended(self):
        return scan(self.runner).exit_code is not None

    def order(self, what, random):
        if what == "abandon":
            self.number += 1
            self.runner.save(self.number, hold=random.random() < 0.5)
            time.sleep(random.random())
        else:
            if what == "crash":
                crash = f"{random.choice(CRASH_POINTS)},{random.choice(CRASHES)}"
                (self.yard.results / "draft").write_text(crash)
                (self.yard.results / "draft").rename(self.yard.results / "crash")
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

    def signal_from_elsewhere(self):
        """It saves, and exits with 0 or 85. Only the second is a failure, which takes it back."""
        self.await_work()
        if "exits 85" not in self.spec.env["HABITS"]:
            starts = [what for what, _ in self.trace()].count("start")
            os.kill(
                int((self.yard.results / "trace").read_text().split("\n")[-2].split()[2]), SIGUSR1
            )
            eventually(
                lambda: self.has_ended() or [x for x, _ in self.trace()].count("start") > starts, 90
            )

    def await_work(self):
        def at_work():
            if scan(self.runner).exit_code:
                self.restart("crashed")
            assert scan(self.runner).exit_code != 0, "it is done, with work left"
            return self.trace()[-1:] and self.trace()[-1][0] == "step" and len(self.trace()) > seen

        (self.yard.results / "crash").unlink(missing_ok=True)
        seen = len(self.trace())
        eventually(at_work, 90)

    def finish(self, as_it_is_told):
        self.await_work()
        if as_it_is_told:
            (self.yard.results / "end when told").touch()
            self.save(hold=False)
            self.runner.release()
        (self.yard.results / "end").touch()


@pytest.mark.full
@pytest.mark.parametrize("seed", range(int(os.environ.get("WATTLEASE_TEST_HABITS", 24))))
def test_no_checkpoint_is_torn_and_only_a_crash_takes_a_job_back(yard, hasten, seed):
    random = Random(seed)
    spec = draw(random, yard)
    only_dumps = "only dumps" in spec.env["HABITS"]
    untold = Random(f"{seed} untold")
    if spec.on_exit and untold.random() < 0.4:
        spec.env["HABITS"] += ",fails in teardown"
    hasten(f"{DEADLINE}; {MATURE * only_dumps}")
    leader = StandInLeader(yard, spec)
    print(spec.command, spec.env["HABITS"])
    orders = *random.choices(ORDERS[:-1], k=2), *random.choices(ORDERS, k=2)
    for what in [*orders, "crash", "checkpoint"]:
        time.sleep(random.choice([0, 0.3, 2]))
        assert scan(leader.runner).exit_code != 0, "it is done, with work left"
        leader.order(what, random)
    if spec.on_exit and not only_dumps and untold.random() < 0.6:
        leader.signal_from_elsewhere()
    leader.finish(as_it_is_told=random.random() < 0.5)
    assert exit_code(leader.runner) == 0
    trace = leader.trace()
    assert [what for what, _ in trace].count("finished") == 1, "it was run again once finished"
    reached, crashed, losses = 0, False, 0
    for line, (what, step) in enumerate(trace):
        if what == "start":
            floor = max((saved for length, saved in leader.floors if length <= line), default=0)
            assert step >= floor, "it went back past a checkpoint"
            losses += step < reached and not crashed
        reached, crashed = step, what == "crash"
    # Only an order can show that a program does not save when it is told.
    assert losses <= only_dumps, f"it went back {losses} times with no crash"
