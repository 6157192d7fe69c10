"""The checks that we ship, each on the real program."""

import os
import signal
import subprocess
import sys
import zipfile

import pytest
from msgspec.structs import replace

from tests.runner import examples
from tests.runner.harness import eventually, exit_code, job_python, scan, ship, snapshot, stop
from wattlease.job import checks
from wattlease.job.mailbox import FOLDER_VARIABLE
from wattlease.model.jobs import ExitCheckpoint, JobSpec, Shard
from wattlease.runner import procfs
from wattlease.runner.folders import CHECK_FAILED
from wattlease.runner.settings import JobSettings, job_account

PATIENCE_S = 120
TRAINING_STEPS = 1200


class Instances:
    """Stands in for the leader and the stores. Each instance of the job has its own server."""

    def __init__(self, yard, spec, sign_of_work):
        self._yard, self.spec, self._sign = yard, spec, sign_of_work
        self._token = self._number = self._acknowledged = 0
        self.steps = []
        """Of each acknowledged checkpoint."""
        self._start("due")

    def _start(self, rehearsal):
        self._token, self._seen = self._token + 1, 0
        self.runner = self._yard.runner(f"server{self._token}")
        start = replace(self._yard.start(self.spec, token=self._token), rehearsal=rehearsal)
        if self._acknowledged:
            start = replace(start, number=self._acknowledged, shard=Shard(0, b"", ()))
            ship(str(self._stored), self.runner.restore_folder(start))
        self.runner.launch(start)
        self._work = self._yard.work(f"server{self._token}")

    def restart(self, why):
        rehearsal = scan(self.runner).rehearsal
        stop(self.runner, why)
        self._start(rehearsal)

    def _signs(self):
        assert scan(self.runner).exit_code is None, self.runner.log(1)
        log = self._work.parent / "private/log"
        return log.read_bytes().count(self._sign) if log.exists() else 0

    def _await_work(self):
        seen = self._signs()
        eventually(lambda: self._signs() > seen + 2, PATIENCE_S)

    def _step_in(self, folder):
        return int(subprocess.check_output(self.spec.on_exit.check, cwd=folder))

    def save(self, move):
        self._await_work()
        self._number += 1
        self.runner.save(self._number, hold=move)
        self._stored = self._yard.folder / f"stored-{self._number}"
        self._stored.mkdir()
        ship(snapshot(self.runner, self._number).folder, str(self._stored))
        self.steps.append(self._step_in(self._stored))
        self._acknowledged = self._number
        self.runner.acknowledge(self._number)
        self.restart("moved") if move else self.runner.release()

    def crash_in_mid_save(self, most_bytes):
        """The kernel cuts its next file short. Gives what is left of its files."""
        self._await_work()
        ranks, account = bytes(self._work.parent), job_account(JobSettings())
        ours = [x for x in procfs.everything() if procfs.variable(x.pid, FOLDER_VARIABLE) == ranks]
        ours = [x for x in ours if procfs.variable(x.pid, "WATTLEASE_RANK")]  # Not its keeper.
        self._number += 1
        stop_file = self.spec.on_exit.stop_file
        if stop_file:  # It also saves by itself, and must not crash until it has been told.
            procfs.send(ours, signal.SIGSTOP)
            self.runner.save(self._number, hold=False)
            eventually((self._work / stop_file).exists)
        for process in ours:
            limit = ["prlimit", f"--pid={process.pid}", f"--fsize={most_bytes}"]
            subprocess.run(limit, user=account.uid, group=account.gid)
        procfs.send(ours, signal.SIGCONT)
        self.runner.save(self._number, hold=False)
        eventually(lambda: scan(self.runner).exit_code or self.runner.snapshot(self._number))
        if saved := self.runner.snapshot(self._number):
            return self._step_in(saved.folder)
        assert scan(self.runner).exit_code == CHECK_FAILED
        return scan(self.runner).cause

    def save_and_move(self):
        for move in (False, True, False):
            self.save(move)
        assert self.steps == sorted(set(self.steps)) and scan(self.runner).rehearsal == "passed"

    def finish(self):
        self.restart("crashed")
        assert exit_code(self.runner, PATIENCE_S) == 0
        assert subprocess.check_output(self.spec.on_exit.check, cwd=self._work) == b"done\n"
        return self.runner.log(1)


@pytest.mark.full
def test_lammps_ends_the_same_through_saves_a_move_and_a_crash_in_mid_save(yard):
    job = Instances(yard, examples.lammps(yard, "job.dump", steps=10_000), b"Loop time")
    job.save_and_move()
    assert "melt.restart is cut short" in job.crash_in_mid_save(most_bytes=200_000)
    job.finish()
    assert (yard.results / "job.dump").read_bytes() == examples.undisturbed_lammps(yard, 10_000)


def training(yard, example, kept, step_s):
    script = str(yard.folder / "examples" / example / "train.py")
    command = (job_python(), script, f"--steps={TRAINING_STEPS}", f"--step-s={step_s}")
    rule = ExitCheckpoint((kept, "done"), command, "TERM", check=yard.check(example, kept))
    env = yard.env | {"HF_HUB_OFFLINE": "1", "OMP_NUM_THREADS": "1"}
    return JobSpec("w", command, checkpoint="exit", on_exit=rule, env=env)


@pytest.mark.full
@pytest.mark.parametrize(
    ("example", "kept"), [("lightning", "saved/last.ckpt"), ("trainer", "saved")]
)
def test_training_ends_the_same_through_saves_a_move_and_a_crash_in_mid_save(
    yard, tmp_path, example, kept
):
    if example == "lightning" and os.geteuid() != 0:
        pytest.skip("only root can give a working folder the same path on each server")
    job = Instances(yard, training(yard, example, kept, step_s=0.1), b"step ")
    job.save_and_move()
    left = job.crash_in_mid_save(most_bytes=2000)
    # Lightning replaces its file at once, and Trainer fills a new folder.
    assert left == job.steps[-1] if example == "lightning" else "is incomplete" in left
    job.spec = quick = training(yard, example, kept, step_s=0)
    undisturbed = subprocess.check_output(quick.command, cwd=tmp_path, env=quick.env, text=True)
    assert examples.weights(job.finish()) == examples.weights(undisturbed)


@pytest.fixture
def check(tmp_path, monkeypatch, capsys):
    """What a check prints, or why it fails."""
    monkeypatch.chdir(tmp_path)

    def check(words):
        monkeypatch.setattr(sys, "argv", ["wattlease-check", *words.split(), "--done=result"])
        try:
            checks.main()
        except SystemExit as failure:
            return f"fails: {failure}"
        return capsys.readouterr().out.strip()

    return check


@pytest.mark.parametrize("kind", ["step", "lammps", "lightning", "trainer"])
def test_each_says_none_in_an_empty_folder_and_done_once_there_is_a_result(check, tmp_path, kind):
    assert check(f"{kind} saved") == "none"
    (tmp_path / "result").touch()
    assert check(f"{kind} saved") == "done"


@pytest.mark.parametrize("kind", ["step", "lammps", "lightning"])
@pytest.mark.parametrize("content", [b"", b"PK\3\4 half", checks.LAMMPS_MAGIC])
def test_each_fails_on_a_file_that_was_only_begun(check, tmp_path, kind, content):
    (tmp_path / "saved").write_bytes(content)
    assert check(f"{kind} saved").startswith("fails")


def test_a_zip_that_is_not_lightnings_fails(check, tmp_path):
    with zipfile.ZipFile(tmp_path / "saved", "w") as archive:
        archive.writestr("archive/data.pkl", b"}.")
    assert "no global_step" in check("lightning saved")


def test_a_step_file_vouches_only_for_data_that_was_written_before_it(check, tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/atoms").touch()
    assert "data is there, and step is not" in check("step step data")
    (tmp_path / "step").write_text("12\n")
    assert check("step step data") == "12"
    assert check("step step data missing").startswith("fails")
    os.utime(tmp_path / "data/atoms", ns=(0, (tmp_path / "step").stat().st_mtime_ns + 1))
    assert "data has been written since" in check("step step data")


def test_a_step_file_does_not_vouch_for_data_whose_inner_files_were_deleted(check, tmp_path):
    (inner := tmp_path / "data/fields").mkdir(parents=True)
    for step in (tmp_path / "step", inner / "step"):
        step.write_text("12\n")
    os.utime(inner, ns=(0, step.stat().st_mtime_ns + 1))
    assert "data has been written since" in check("step step data")
    assert check("step data/fields/step data") == "12"


def test_trainers_newest_folder_counts_though_an_older_one_is_whole(check, tmp_path):
    for step in (9, 10):
        (tmp_path / f"saved/checkpoint-{step}").mkdir(parents=True)
    (tmp_path / "saved/checkpoint-9/trainer_state.json").write_text('{"global_step": 9}')
    assert "checkpoint-10 is incomplete" in check("trainer saved")
    (tmp_path / "saved/checkpoint-10/trainer_state.json").write_text('{"global_step": 10}')
    assert check("trainer saved") == "10"
    (tmp_path / "saved/checkpoint-10" / checks.TRAINER_SENTINEL).touch()
    assert "checkpoint-10 is incomplete" in check("trainer saved")
