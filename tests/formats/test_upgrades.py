"""The steps in docs/upgrading.md, on real daemons."""

import re
import shutil
import subprocess
import tempfile
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path
from statistics import mean

import psutil
import pytest

from tests.formats.installs import (
    NO_HISTORY,
    RELEASE_0_1,
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASE_0_5,
    RELEASE_0_6,
    Install,
    in_history,
)
from tests.formats.later import successor
from tests.formats.loopback import BUSY_W, CONTROLLERS, MIN_CAP_W, PATIENCE_S, RELAYS, STORES, Site
from tests.runner.harness import eventually, job_python
from wattlease.model.formats import OTHER_RELEASE, format_of
from wattlease.model.release import THIS
from wattlease.persistence import logdisk

pytestmark = pytest.mark.full

LATER = successor(THIS)
BASELINE_S = 12
SLICES_S = 5
"""Over two periods of the slices of 0.6.0."""


@pytest.fixture
def folder():
    # pytest's own temporary folders are closed to the jobs' user.
    folder = Path(tempfile.mkdtemp(prefix="wattlease-upgrade-"))
    folder.chmod(0o755)
    yield folder
    for log in sorted(folder.glob("*.log")):
        print(log.name, *log.read_text().splitlines()[-8:], sep="\n  ")
    shutil.rmtree(folder, ignore_errors=True)


def set_up(site, install):
    site.do(install, "init", "site.toml")
    site.start(install, *site.daemons)
    site.until("status", all_heard)


def all_heard(status):
    peers = [*status["relays"], *status["stores"]]
    return status["steady"] and not status["servers"]["silent"] and all(it["up"] for it in peers)


def running(job):
    return (job["state"], job["action"]) == ("running", "none")


def stepper_from(install, folder):
    """A job whose own copy of `wattlease.job` is that release's."""
    library = folder / "job" / "wattlease"
    shutil.copytree(install.source / "wattlease" / "job", library / "job")
    (library / "__init__.py").touch()
    program = shutil.copy(Path(__file__).parents[1] / "runner/programs/stepper.py", library.parent)
    for path in (library.parent, *library.parent.rglob("*")):
        path.chmod(0o755)
    options = ["--checkpoint=api", "--checkpoint-size=1MB", "--pause=freeze", "--env=STEP_S=0.1"]
    return ["--workload=w", *options, job_python(), program, 10**9]


def last_step(site, job):
    text = site.until(f"jobs/{job}/log", lambda log: "step" in log["text"])["text"]
    return int(re.findall(r"step (\d+) ", text)[-1])


def fields_of(old, new):
    """The part of a new answer for which the old release had fields."""
    if isinstance(old, dict):
        return {key: fields_of(old[key], new[key]) for key in old}
    if isinstance(old, list):
        return [fields_of(*pair) for pair in zip(old, new, strict=True)]
    return new


def is_same_or_later(saved, known, commit):
    """In 0.4.0, one `job checkpoint` can make two. The second is not to be undone."""
    is_later = saved["number"] == known["number"] + 1 and saved["progress_s"] > known["progress_s"]
    is_later &= commit == RELEASE_0_4 and saved["copies"] == known["copies"]
    return saved == known or is_later


@pytest.mark.skipif(not in_history(RELEASE_0_1), reason=NO_HISTORY)
@pytest.mark.parametrize(
    "commit",
    [RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4, RELEASE_0_5, RELEASE_0_6],
    ids=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"],
)
def test_a_site_of_an_earlier_release_loses_nothing(folder, commit):
    install = Install(folder / "install").put_commit(commit)
    with closing(Site(folder, servers=3)) as site:
        set_up(site, install)
        stepper, jobs = stepper_from(install, folder), {}
        for name in ("adopted", "restored"):
            site.do(install, "job", "submit", f"--id={name}", *stepper)
            site.until(f"jobs/{name}", running)
            eventually(lambda name=name: last_step(site, name) > 5)
            site.do(install, "job", "checkpoint", name)
            jobs[name] = site.until(f"jobs/{name}", lambda job: job["checkpoint"])
        tomorrow = datetime.now(UTC) + timedelta(days=1)
        terms = "--limit=3.5kW", f"--at={tomorrow:%Y-%m-%dT%H:%M:%SZ}", "--within=10m", "--hold=1h"
        site.do(install, "event", "submit", "--id=booked", *terms)
        booked, audit = site.get("events/booked"), site.get("audit")
        assert booked["state"] == "booked"
        ranks = {name: site.rank(*job["servers"]) for name, job in jobs.items()}

        site.do(install, "backup", "before", "--state=secrets/logs/c0")
        jobs = {name: site.until(f"jobs/{name}") for name in jobs}
        site.stop(*CONTROLLERS, *RELAYS, *STORES)
        install.put_this()
        assert "can keep 1 if" in site.do(install, "check", "site.toml", "--backup=before")
        site.stop(*site.bmcs)
        site.start(install, *site.bmcs)
        site.start(install, *STORES, *RELAYS, *CONTROLLERS)

        status = site.until("status", all_heard)
        assert releases(site.until("status", lambda it: None not in releases(it))) == {THIS.version}
        assert (status["single_copies"], status["lost_copies"]) == (0, 0)
        assert fields_of(booked, site.get("events/booked")) == booked
        assert all(line in site.get("audit")["items"] for line in audit["items"])
        for name, before in jobs.items():
            after = site.until(f"jobs/{name}", running)
            for field in ("token", "servers", "restarts"):
                assert after[field] == before[field]
            assert is_same_or_later(after["checkpoint"], before["checkpoint"], commit)
            assert site.rank(*after["servers"])["keeper"] == ranks[name]["keeper"]

        step = last_step(site, "adopted")
        eventually(lambda: last_step(site, "adopted") > step)
        site.do(install, "job", "checkpoint", "adopted")
        site.until("jobs/adopted", lambda job: job["checkpoint"]["progress_s"] > step)

        newest = site.until("jobs/restored")["checkpoint"]
        assert is_same_or_later(newest, jobs["restored"]["checkpoint"], commit)
        (program,) = psutil.Process(ranks["restored"]["keeper"][0]).children()
        program.kill()
        site.until("jobs/restored", lambda job: job["restarts"] == 1 and running(job))
        saved = newest["progress_s"]
        site.until("jobs/restored/log", lambda log: f"resumed at {saved:.0f}\n" in log["text"])
        assert last_step(site, "restored") > saved

        restore = "restore", "before", "--site=site.toml", "--keys=secrets/nodes/c0", "--state=new"
        assert "live jobs     2 of 2" in site.do(install, *restore, "--accept-loss")


PAUSE = """
import pathlib, sys
from wattlease.runner.runner import ProcessRunner
name = sys.argv[1]
ProcessRunner(f"{name}/jobs", name, launched=pathlib.Path(f"{name}.watchdog.launched")).pause()
"""


def is_stopped_within(program, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until and program.status() != psutil.STATUS_STOPPED:
        time.sleep(0.01)
    return time.monotonic() < until


@pytest.mark.skipif(not in_history(RELEASE_0_6), reason=NO_HISTORY)
def test_jobs_that_0_6_0_left_sliced_or_frozen_run_again_once_their_agents_are_upgraded(folder):
    """Until then, the daemons of each release say that they have met the other."""
    old, new = Install(folder / "old").put_commit(RELEASE_0_6), Install(folder / "new").put_this()
    with closing(Site(folder, servers=2)) as site:
        set_up(site, old)
        programs = {}
        for how in ("slice", "freeze"):
            job = f"--id={how}", "--workload=w", f"--pause={how}", "sleep", "900"
            site.do(old, "job", "submit", *job)
            (server,) = site.until(f"jobs/{how}", running)["servers"]
            keeper = psutil.Process(site.rank(server)["keeper"][0])
            sleepers = eventually(
                lambda it=keeper: [x for x in it.children() if x.name() == "sleep"]
            )
            programs[server] = sleepers[0]

        site.stop(*CONTROLLERS, *RELAYS, "s0", "s1")
        site.start(new, *CONTROLLERS, *RELAYS, "s0", "s1")
        eventually(lambda: OTHER_RELEASE in site.log("relay", "r0"), PATIENCE_S)
        refusal = "store s2 reads none of these formats"
        eventually(
            lambda: any(refusal in site.log("controller", x) for x in CONTROLLERS), PATIENCE_S
        )
        assert {*named(site.until("status"), release=None)} >= {"s2", *programs}

        site.stop("s2", *programs)
        for server, program in programs.items():
            subprocess.run([old.python, "-c", PAUSE, server], cwd=folder, check=True)
            assert is_stopped_within(program, PATIENCE_S)
        site.start(new, "s2", *programs)
        site.until("status", all_heard)
        eventually(lambda: all(site.rank(x).get("least_share", 1) < 1 for x in programs))
        for how in ("slice", "freeze"):
            assert site.until(f"jobs/{how}", running)["restarts"] == 0
        for program in programs.values():
            eventually(lambda it=program: not is_stopped_within(it, SLICES_S), PATIENCE_S)


def releases(status):
    return {group["release"] for group in status["versions"]["daemons"]}


def named(status, **wanted):
    groups = status["versions"]["daemons"]
    return [name for it in groups if wanted.items() <= it.items() for name in it["names"]]


def logged_formats(site, controller):
    stored = logdisk.read(site.folder / "secrets" / "logs" / controller / logdisk.FILE_NAME)
    return {format_of(each.data) for each in (stored.snapshot, *stored.entries) if each.data}


def replace(site, name, install, release):
    site.stop(name)
    site.start(install, name)
    if name in CONTROLLERS:
        site.await_ready(name)
    return site.until(
        "status", lambda it: name in named(it, release=release.version) and all_heard(it)
    )


def test_a_rolling_upgrade_to_a_new_format_keeps_an_event(folder):
    old, new = Install(folder / "old").put_this(), Install(folder / "new").put_successor()
    with closing(Site(folder, servers=6)) as site:
        roll(site, (old, THIS), (new, LATER))


def roll(site, before, after):
    """Each of `before` and `after` is an install with its release. Jobs are only capped."""
    (old, earlier), (new, later) = before, after
    set_up(site, old)
    for name in site.bmcs:
        job = f"--id=on-{name}", "--workload=w", "--pause=never", "sleep", "900"
        site.do(old, "job", "submit", *job)
    site.until("status", lambda it: it["steady"] and it["power_mw"] * 1e6 > 5.99 * BUSY_W)
    time.sleep(BASELINE_S)
    site.do(old, "event", "submit", "--id=e", "--limit=5.4kW", "--within=10s", "--hold=10m")
    event = site.until("events/e", lambda it: it["state"] == "holding")
    held_from, tokens = len(site.samples_w), [it["token"] for it in site.get("jobs")["items"]]

    # The last reader is a store, so that every other role has met both releases' peers.
    order = ["n0", "r0", "c0", "s0", "c1", "n1", "n2", "c2", "r1", "n3", "s1", "n4", "n5", "s2"]
    for done, name in enumerate(order[:-1], start=1):
        status = replace(site, name, new, later)
        assert (status["versions"]["format"], status["lapses"]) == (earlier.newest, 0)
        assert set(named(status, holds_back=True)) == set(order[done:])
    assert re.search(rf"store +{earlier.version} .* yes +s2", site.do(new, "status"))
    assert all(logged_formats(site, name) == {earlier.newest} for name in CONTROLLERS)

    replace(site, order[-1], new, later)
    site.until("status", lambda it: it["versions"]["format"] == later.newest)
    eventually(lambda: all(later.newest in logged_formats(site, it) for it in CONTROLLERS))
    assert replace(site, site.get("status")["leader"], new, later)["lapses"] == 0

    too_old = f"has format {later.newest}, and wattlease {earlier.version} reads up to"
    roles = {"relay": "r0", "store": "s0", "controller": "c0", "agent": "n0"}
    for role, name in roles.items():
        site.stop(name)
        site.start(old, name)
        assert site.processes[role, name].wait(60) != 0
        assert too_old in site.log(role, name).splitlines()[-1]
        if role == "agent":
            eventually(lambda: site.bmcs["n0"].limit["LimitInWatts"] == MIN_CAP_W)
        assert replace(site, name, new, later)["lapses"] == 0

    held_w, target_w = site.samples_w[held_from:], event["target_mw"] * 1e6
    assert max(held_w) <= 1.03 * target_w and mean(held_w) <= target_w
    assert [job["token"] for job in site.get("jobs")["items"]][: len(tokens)] == tokens
    site.do(new, "event", "cancel", "e")
    assert site.until("events/e", lambda it: it["verdict"] != "pending")["verdict"] == "kept"
