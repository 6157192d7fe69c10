"""An unmodified program's previous checkpoint, which is kept in case its newest is torn."""

import pytest

from tests.control.jobs.test_failures import afflict
from tests.control.jobs.test_roll_call import Site
from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.jobs import ExitCheckpoint, JobSpec

UNMODIFIED = {
    "command": ("solver",),
    "checkpoint": "exit",
    "on_exit": ExitCheckpoint(("state",), ("solver", "--resume"), signal="USR1", check=("check",)),
}


def saving_site(**spec):
    site = LiveSite(6, jobs=())
    assert site.submit("j", **spec).id == "j"
    site.wait(5)
    return site


def number(site):
    return site.ask(api.GetJob("j")).checkpoint.number


def save(site, request=None):
    site.ask(request or api.CheckpointJob("j"))
    site.wait(5)
    return number(site)


def held(site):
    return sorted(key.number for store in site.cluster.stores for key, _ in store.disk.blobs)


def fail_after_a_save(site):
    afflict(site, "bad_server", range(6))
    site.ask(api.MoveJob("j"))
    site.wait(15)
    afflict(site, "bad_server", range(6), begins=False)
    assert site.state("j") == "failed"
    return number(site)


def restart_everything(site):
    for process in (*site.cluster.stores, site.cluster.leader()):
        process.kill()
        process.revive()
    site.wait(8)


@pytest.mark.parametrize(("spec", "kept"), [(UNMODIFIED, 2), ({"checkpoint": "api"}, 1)])
def test_only_an_unmodified_program_keeps_two_checkpoints(spec, kept):
    site = saving_site(**spec)
    numbers = [save(site) for _ in range(3)]
    restart_everything(site)
    assert held(site) == sorted(2 * numbers[-kept:])
    site.ask(api.CancelJob("j"))
    site.wait(15)
    assert held(site) == []


def test_a_failed_job_goes_back_only_when_told_to_and_then_drops_the_bad_checkpoint():
    site = saving_site(**UNMODIFIED)
    good, bad = save(site), fail_after_a_save(site)
    assert "--previous" in site.ask(api.GetJob("j")).why
    assert save(site, api.RestartJob("j", previous=True)) == good
    restart_everything(site)
    assert (site.state("j"), held(site)) == ("running", [good, good, bad, bad])
    assert not any(store.core.give_way(1, 0) for store in site.cluster.stores)
    newest = save(site)
    assert held(site) == [good, good, newest, newest]


def test_a_previous_checkpoint_that_gave_way_is_refused_and_the_newest_still_serves():
    site = saving_site(**UNMODIFIED)
    save(site)
    newest = fail_after_a_save(site)
    assert sum(store.core.give_way(1, 0) for store in site.cluster.stores) == 2
    assert site.ask(api.RestartJob("j", previous=True)).code == "conflict"
    assert save(site, api.RestartJob("j")) == newest
    assert site.state("j") == "running"


@pytest.mark.parametrize("saves_in_backup", [0, 1])
def test_a_restore_keeps_both_checkpoints(saves_in_backup):
    site = Site(ownership=False)  # That check knows of one checkpoint for each job.
    site.do(api.SubmitJob("j", JobSpec("work", **UNMODIFIED)))
    assert all(site.saves("j") for _ in range(saves_in_backup))
    site.back_up()
    numbers = [site.saves("j") and site.place("j")[3] for _ in range(3)]
    site.restore()
    job = site.leader.core.ledger.job_named["j"]
    assert [job.previous and job.previous.number, job.checkpoint.number] == numbers[1:]
    assert [number for number in held(site) if number in numbers] == sorted(2 * numbers[1:])
