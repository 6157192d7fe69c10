"""The steps in docs/upgrading.md, on real daemons."""

import re
import shutil
import tempfile
import time
import tomllib
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path
from statistics import mean

import psutil
import pytest
import tomli_w

from tests.formats.installs import (
    BUILD_OF_0_5,
    NO_HISTORY,
    RELEASE_0_1,
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASE_0_5,
    Install,
    in_history,
)
from tests.formats.later import successor
from tests.formats.loopback import BUSY_W, CONTROLLERS, MIN_CAP_W, RELAYS, STORES, Site
from tests.runner.harness import eventually, job_python
from wattlease.model.formats import ProductRelease, format_of
from wattlease.model.release import THIS
from wattlease.persistence import logdisk

pytestmark = pytest.mark.full

LATER = successor(THIS)
BASELINE_S = 12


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
    """From 0.4.0 to 0.5.0, one `job checkpoint` can make two. The second is not to be undone."""
    is_later = saved["number"] == known["number"] + 1 and saved["progress_s"] > known["progress_s"]
    is_later &= commit in (RELEASE_0_4, BUILD_OF_0_5) and saved["copies"] == known["copies"]
    return saved == known or is_later


@pytest.mark.skipif(not in_history(RELEASE_0_1), reason=NO_HISTORY)
@pytest.mark.parametrize(
    "commit",
    [RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4, BUILD_OF_0_5],
    ids=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "early-0.5.0"],
)
def test_a_site_of_an_early_release_loses_nothing(folder, commit):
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
        roll(site, (old, THIS), (new, LATER), lambda: None)


@pytest.mark.skipif(not in_history(RELEASE_0_5), reason=NO_HISTORY)
def test_a_rolling_upgrade_from_0_5_0_keeps_an_event_and_its_jobs(folder):
    old, new = Install(folder / "old").put_commit(RELEASE_0_5), Install(folder / "new").put_this()
    with closing(Site(folder, servers=6)) as site:
        roll(site, (old, EARLIER), (new, THIS), lambda: site.do(old, "job", "show", "on-n0"))


@pytest.mark.skipif(not in_history(RELEASE_0_5), reason=NO_HISTORY)
def test_this_release_changes_a_site_whose_controllers_are_on_0_5_0(folder):
    old, new = Install(folder / "old").put_commit(RELEASE_0_5), Install(folder / "new").put_this()
    with closing(Site(folder, servers=1)) as site:
        set_up(site, old)
        changed = tomllib.loads((folder / "site.toml").read_text())
        changed["workloads"].append(changed["workloads"][0] | {"name": "added"})
        (folder / "site.toml").write_text(tomli_w.dumps(changed))
        assert "applied as revision 1" in site.do(new, "site", "apply", "site.toml", "--revision=0")
        assert 'name = "added"' in site.do(old, "site", "export", "site.toml")


@pytest.mark.skipif(not in_history(RELEASE_0_5), reason=NO_HISTORY)
def test_0_5_0_opens_what_this_one_wrote_before_the_raise(folder):
    old, new = Install(folder / "old").put_commit(RELEASE_0_5), Install(folder / "new").put_this()
    with closing(Site(folder, servers=3)) as site:
        site.do(old, "init", "site.toml")
        tried = [name for name in site.daemons if name != "r1"]
        site.start(old, "r1")
        site.start(new, *tried)
        site.until("status", all_heard)
        stepper = stepper_from(new, folder)
        for name in ("adopted", "restored"):
            site.do(new, "job", "submit", f"--id={name}", *stepper)
            site.until(f"jobs/{name}", running)
            eventually(lambda name=name: last_step(site, name) > 5)
            site.do(new, "job", "checkpoint", name)
            saved = site.until(f"jobs/{name}", lambda job: job["checkpoint"])

        site.stop(*tried)
        site.start(old, *tried)
        status = site.until("status", lambda it: all_heard(it) and releases(it) == {"0.5.0"})
        assert (status["single_copies"], status["lost_copies"]) == (0, 0)
        assert site.until("jobs/adopted", running)["restarts"] == 0
        step = last_step(site, "adopted")
        site.do(old, "job", "move", "adopted")
        site.until("jobs/adopted", lambda job: job["token"] > saved["token"] and running(job))
        assert last_step(site, "adopted") >= step

        # The old leader may have taken a later checkpoint, which is then the one to resume from.
        newest = site.until("jobs/restored", running)["checkpoint"]
        assert newest["progress_s"] >= saved["checkpoint"]["progress_s"]
        (program,) = psutil.Process(site.rank(*saved["servers"])["keeper"][0]).children()
        program.kill()
        resumed = f"resumed at {newest['progress_s']:.0f}\n"
        site.until("jobs/restored/log", lambda log: resumed in log["text"])


EARLIER = ProductRelease((0, 5, 0), {5: THIS.codecs[5]})


class Gangs:
    """One unmodified gang, and one that carries an earlier release's job library."""

    def __init__(self, site, install, meanwhile=lambda: None):
        self._site, self._install = site, install
        stepper = stepper_from(install, site.folder)
        program = Path(__file__).parents[1] / "runner/programs/lockstep.py"
        command = job_python(), shutil.copy(program, site.folder)
        Path(command[1]).chmod(0o755)
        rule = "--checkpoint=exit", "--signal=USR1", "--file=state", f"--resume={' '.join(command)}"
        rule += ("--check=sh -c 'cat state 2>/dev/null || echo none'",)
        unmodified = "--workload=w", "--checkpoint-size=1MB", "--pause=freeze", *rule, *command
        self.jobs = {"exit": self._submit("exit", unmodified)}
        meanwhile()
        self.jobs["api"] = self._submit("api", stepper)

    def _submit(self, name, options):
        self._site.do(self._install, "job", "submit", f"--id={name}", "--servers=2", *options)
        return self._site.until(f"jobs/{name}", running)

    def _save(self, name):
        before = self._site.until(f"jobs/{name}")["checkpoint"]
        self._site.do(self._install, "job", "checkpoint", name)
        return self._site.until(f"jobs/{name}", lambda job: saved_since(before, job))

    def save_and_go_on(self):
        site = self._site
        for name, first in self.jobs.items():
            eventually(lambda name=name: last_step(site, name) > 5)
            job = self._save(name)
            step = last_step(site, name)
            eventually(lambda name=name, step=step: last_step(site, name) > step + 2)
            assert (job["token"], job["restarts"]) == (first["token"], 0)


def saved_since(before, job):
    return (job["checkpoint"] or {}).get("number", 0) > (before or {}).get("number", 0)


def set_up_with_gangs_on_two_releases(site, old, new):
    set_up(site, old)
    for name in ("n0", "n2"):
        replace(site, name, new, THIS)
    gangs = Gangs(site, old)
    assert all(len({"n0", "n2"} & set(job["servers"])) == 1 for job in gangs.jobs.values())
    return gangs


@pytest.mark.skipif(not in_history(RELEASE_0_5), reason=NO_HISTORY)
def test_an_upgrade_and_back_and_forth_keeps_an_event_and_gangs(folder):
    old, new = Install(folder / "old").put_commit(RELEASE_0_5), Install(folder / "new").put_this()
    earlier = EARLIER
    with closing(Site(folder, servers=4)) as site:
        gangs = set_up_with_gangs_on_two_releases(site, old, new)
        gangs.save_and_go_on()
        site.until("status", lambda it: it["steady"] and it["power_mw"] * 1e6 > 3.99 * BUSY_W)
        time.sleep(BASELINE_S)
        site.do(old, "event", "submit", "--id=e", "--limit=3.8kW", "--within=10s", "--hold=20m")
        site.until("events/e", lambda it: it["state"] == "holding")
        held_from = len(site.samples_w)

        tried = ["c0", "s0", "r0", "c1", "n1", "s1", "c2", "n3", "s2"]
        for install, release, names in [
            (new, THIS, tried),
            (old, earlier, [*tried, "n0", "n2"]),
            (new, THIS, ["n0", "n2", *tried[::-1]]),
        ]:
            for name in names:
                assert replace(site, name, install, release)["versions"]["format"] == earlier.newest
            site.do(
                new, "event", "amend", "e", f"--hold={20 + site.get('events/e')['revision']}.5m"
            )
            gangs.save_and_go_on()
        replace(site, "r1", new, THIS)
        site.until("status", lambda it: it["versions"]["format"] == THIS.newest)
        gangs.save_and_go_on()

        held_w = site.samples_w[held_from:]
        assert max(held_w) <= 1.03 * 3800 and mean(held_w) <= 3800
        site.do(old, "event", "cancel", "e")
        assert site.until("events/e", lambda it: it["verdict"] != "pending")["verdict"] == "kept"
        assert site.until("status", lambda it: not it["single_copies"])["lost_copies"] == 0


@pytest.mark.skipif(not in_history(RELEASE_0_5), reason=NO_HISTORY)
def test_a_raise_is_undone_by_the_manuals_steps(folder):
    """And then an override by this release, in the middle of the next upgrade, stops no daemon."""
    old, new = Install(folder / "old").put_commit(RELEASE_0_5), Install(folder / "new").put_this()
    with closing(Site(folder, servers=4)) as site:

        def found_again(install, *command):
            keys = "--site=site.toml", "--keys=secrets/nodes/c0", "--state=secrets/logs/c0"
            site.do(install, *command, *keys, "--accept-loss")
            site.start(install, *CONTROLLERS)
            for name in CONTROLLERS[1:]:
                site.do(install, "member", "add", name, site.addresses[name])
            status = site.until("status", lambda it: all_heard(it) and not it["roll_call"])
            assert (len(status["controllers"]), status["versions"]["format"]) == (3, 5)

        def upgrade():
            site.stop(*site.daemons)
            site.start(new, *site.daemons)
            site.until(
                "status", lambda it: it["versions"]["format"] == THIS.newest and all_heard(it)
            )

        set_up(site, old)
        site.do(old, "backup", "before", "--state=secrets/logs/c0")
        gangs = Gangs(site, old, meanwhile=upgrade)
        gangs.save_and_go_on()

        site.stop(*site.daemons)
        (folder / "secrets/logs").rename(folder / "logs-aside")
        site.start(old, *RELAYS, *STORES, *site.bmcs)
        found_again(old, "restore", "before")
        gangs.save_and_go_on()

        site.stop(*CONTROLLERS)
        found_again(new, "override")
        gangs.save_and_go_on()


def roll(site, before, after, meanwhile):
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
        meanwhile()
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
