"""After a restore, the stores that kept up speak for those that did not."""

import pytest
from msgspec.structs import replace

from tests.control.jobs.test_roll_call import SPEC, Site, kept_on, site  # noqa: F401
from wattlease.ledger.entries import JobStopping
from wattlease.model import api
from wattlease.model.papers import INVENTORY


def job_in(site, backup):  # noqa: F811
    """The name and number of a job that the backup has, with a checkpoint or none, or lacks."""
    if backup == "has a checkpoint":
        return site.old, 1
    site.do(api.SubmitJob("job", SPEC))
    if backup == "has the job":
        site.back_up()
    return "job", site.ranks()[site.job("job")["servers"][0]][0]


def fail(site, number, token):  # noqa: F811
    change = JobStopping(number, token, "crashed", "failed")
    site.leader.core.leader.decisions.decide(number, change)
    site.world.run_for(3)


BACKUPS = pytest.mark.parametrize("backup", ["has a checkpoint", "has the job", "lacks the job"])


@BACKUPS
def test_with_one_store_on_an_old_disk_and_one_away_nothing_is_given_up(site, backup):  # noqa: F811
    name, number = job_in(site, backup)
    images = {store.name: store.disk.clone() for store in site.cluster.stores}
    assert site.saves(name)
    place, (old, late) = site.place(name), kept_on(site, number)
    site.restore(0.1)
    site.crash(place[2][0])
    for store in site.cluster.stores:
        store.kill()
    old.disk = images[old.name]
    for store in (each for each in site.cluster.stores if each is not late):
        store.revive()
    site.world.run_for(20)
    assert site.status()["roll_call"]["stores"] == [late.name]
    late.revive()
    site.world.run_for(10)
    assert (site.place(name)[0], site.place(name)[3]) == ("running", place[3])


@BACKUPS
def test_a_job_that_ended_while_a_store_was_away_does_not_run_again(site, backup):  # noqa: F811
    name, number = job_in(site, backup)
    assert site.saves(name)
    away = kept_on(site, number)[0]
    away.kill()
    site.do(api.CancelJob(name), 15)
    ranks = site.ranks()
    site.restore(0.1)
    away.revive()
    site.world.run_for(25)
    assert (site.ranks(), site.status()["roll_call"], kept_on(site, number)) == (ranks, None, [])


def test_a_checkpoint_that_is_gone_from_every_store_does_not_hold_the_roll_call():
    lost = Site(ownership=False)
    images = [store.disk.clone() for store in lost.cluster.stores]
    assert lost.saves(lost.old)
    lost.restore(0.1)
    for store, image in zip(lost.cluster.stores, images, strict=True):
        store.kill()
        store.disk.blobs = image.blobs
        store.revive()
    lost.world.run_for(15)
    assert lost.status()["roll_call"] is None


def test_a_found_checkpoint_states_its_own_progress(site):  # noqa: F811
    assert site.saves(site.old)
    saved = site.job(site.old)["checkpoint"]
    site.restore()
    assert site.job(site.old)["checkpoint"]["progress_s"] == saved["progress_s"]


@BACKUPS
@pytest.mark.parametrize("restarted", [False, True])
def test_a_job_that_had_failed_for_good_waits_for_an_operator(site, backup, restarted):  # noqa: F811
    name, number = job_in(site, backup)
    assert site.saves(name)
    _, token, (server,), saved = site.place(name)
    fail(site, number, token)
    if restarted:
        site.do(api.RestartJob(name))
        [server] = site.place(name)[2]
    site.restore(0.1)
    site.crash(server)
    site.world.run_for(25)
    if not restarted:
        assert site.place(name)[0] == "failed" and "had failed" in site.job(name)["why"]
        site.do(api.RestartJob(name))
    assert (site.place(name)[0], site.place(name)[3]) == ("running", saved)


def test_a_failed_job_that_is_restarted_during_the_roll_call_runs_after_it(site):  # noqa: F811
    fail(site, 1, site.place(site.old)[1])
    site.back_up()
    site.cluster.network.cut[site.job(site.bystander)["servers"][0]] += 1
    site.restore()
    site.do(api.RestartJob(site.old))
    site.cluster.network.cut.clear()
    site.world.run_for(15)
    assert site.place(site.old)[0] == "running"


@pytest.mark.parametrize("fresh", [False, True])
def test_with_a_store_lost_a_second_restore_does_not_wait_for_an_ended_job(site, fresh):  # noqa: F811
    lost = kept_on(site, 1)[0]
    site.do(api.CancelJob(site.old), 15)
    lost.kill()
    site.restore(20)
    assert (site.status()["roll_call"], site.place(site.old)[0]) == (None, "failed")
    if fresh:
        site.back_up()
    site.restore(20)
    assert (site.status()["roll_call"], site.place(site.old)[0]) == (None, "failed")


@pytest.mark.parametrize("fresh", [False, True])
def test_a_failed_jobs_only_copy_outlasts_a_roll_call_that_did_without_its_store(fresh):
    bare = Site(ownership=False)
    _, token, _, saved = bare.place(bare.old)
    fail(bare, 1, token)
    if fresh:
        bare.back_up()
    emptied, late = kept_on(bare, 1)
    late.kill()
    emptied.kill()
    emptied.disk.blobs = {x: blob for x, blob in emptied.disk.blobs.items() if x[0].job != 1}
    emptied.revive()
    bare.restore(20)
    assert bare.status()["roll_call"] is None
    late.revive()
    bare.world.run_for(20)
    bare.do(api.RestartJob(bare.old))
    assert (bare.place(bare.old)[0], bare.place(bare.old)[3]) == ("running", saved)
    assert late in kept_on(bare, 1)


@pytest.mark.parametrize("restarted", [False, True])
def test_nor_does_a_second_restore_of_an_older_backup_unless_the_job_has_run_since(restarted):
    twice = Site(ownership=False)
    older = twice.backup
    assert twice.saves(twice.old)
    twice.back_up()
    lost = kept_on(twice, 1)[0]
    lost.kill()
    twice.do(api.CancelJob(twice.old), 15)
    twice.restore(20)
    assert (twice.status()["roll_call"], twice.place(twice.old)[0]) == (None, "failed")
    if restarted:
        twice.do(api.RestartJob(twice.old))
    twice.backup = older
    twice.restore(20)
    assert bool(twice.status()["roll_call"]) == restarted


def test_with_one_store_replaced_but_not_refilled_and_one_away_nothing_is_given_up(site):  # noqa: F811
    name, number = job_in(site, "lacks the job")
    assert site.saves(name)
    place, (replaced, late) = site.place(name), kept_on(site, number)
    late.kill()
    replaced.kill()
    replaced.disk.blobs, replaced.disk.filed, replaced.disk.saved = {}, {}, {}
    replaced.revive()
    site.world.run_for(5)
    assert INVENTORY in replaced.disk.filed and kept_on(site, number) == [late]
    site.restore(0.1)
    site.crash(place[2][0])
    site.world.run_for(20)
    assert site.status()["roll_call"]["stores"] == [late.name]
    late.revive()
    site.world.run_for(10)
    assert (site.place(name)[0], site.place(name)[3]) == ("running", place[3])


def start_empty(site, stores):  # noqa: F811
    """Gives their disks."""
    disks = [store.disk for store in stores]
    for store in stores:
        store.kill()
        store.disk = type(store.disk)()
        store.revive()
    site.world.run_for(20)
    return disks


@BACKUPS
@pytest.mark.parametrize("then", ["mounted", "lost"])
def test_a_checkpoint_on_two_stores_that_start_empty_is_waited_for(backup, then):
    its = Site(ownership=False)
    name, number = job_in(its, backup)
    assert its.saves(name)
    place, holders = its.place(name), kept_on(its, number)
    its.restore(0.1)
    its.crash(place[2][0])
    disks = start_empty(its, holders)
    assert (name in its.status()["roll_call"]["unfound"]) == (backup != "lacks the job")
    if then == "lost":
        for store in holders:
            its.do(api.DeclareDead(store.name))
    else:
        for store, disk in zip(holders, disks, strict=True):
            store.kill()
            store.disk = disk
            store.revive()
        its.world.run_for(15)
        assert (its.place(name)[0], its.place(name)[3]) == ("running", place[3])
    assert its.status()["roll_call"] is None


def test_a_checkpoint_on_stores_that_an_older_site_file_lacks_is_waited_for():
    its = Site(ownership=False)
    assert its.saves(its.old)
    filed, holders = its.cluster.site, [store.name for store in kept_on(its, 1)]
    its.cluster.site = replace(
        filed, stores=tuple(x for x in filed.stores if x.name not in holders)
    )
    its.restore(25)
    assert its.status()["roll_call"]["stores"] == holders
    for name in holders:
        its.do(api.DeclareDead(name))
    assert its.status()["roll_call"] is None


def test_an_adopted_job_that_had_failed_for_good_is_not_run_again(site):  # noqa: F811
    name, _ = job_in(site, "lacks the job")
    assert site.saves(name)
    _, token, (server,), saved = site.place(name)
    site.restore(0.1)
    hardware = site.cluster.servers[site.cluster.site.index_of[server]].agent.hardware
    scan, ended = hardware.scan, {"exit_code": 125, "hopeless": True}
    hardware.scan = lambda: (it := scan()) and (replace(it, **ended) if it.token == token else it)
    site.world.run_for(30)
    assert (site.place(name)[0], site.place(name)[3]) == ("failed", saved)


def test_a_job_that_fails_before_its_checkpoint_is_found_keeps_it(site):  # noqa: F811
    name, number = job_in(site, "has the job")
    assert site.saves(name)
    _, token, _, saved = site.place(name)
    for store in site.cluster.stores:
        store.kill()
    site.restore()
    fail(site, number, token)
    for store in site.cluster.stores:
        store.revive()
    site.world.run_for(15)
    assert (site.place(name)[0], site.place(name)[3]) == ("failed", saved)


def test_with_every_store_empty_the_roll_call_waits_for_the_operators_word():
    its = Site(ownership=False)
    its.restore(0.1)
    start_empty(its, its.cluster.stores)
    for store in its.cluster.stores:
        assert store.name in its.status()["roll_call"]["stores"]
        its.do(api.DeclareDead(store.name))
    assert its.status()["roll_call"] is None
