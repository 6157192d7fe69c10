"""The log, and not a job's own server, says whether a save is ahead of the last checkpoint."""

import pytest
from msgspec.structs import replace

from tests.control.jobs.test_generations import UNMODIFIED, held, save, saving_site
from wattlease.model import api
from wattlease.model.tasks import Failed


def report(site, **said):
    """From now on, every server says this of its saves."""
    for agent in site.cluster.agents:
        hardware = agent.hardware

        def snapshot(number, hardware=hardware):
            taken = type(hardware).snapshot(hardware, number)
            return taken and replace(taken, **said)

        hardware.snapshot = snapshot


def record(site):
    return site.leader.ledger.job_named["j"]


def test_a_save_with_less_work_never_replaces_the_checkpoint():
    site = saving_site(checkpoint="api")
    good = save(site)
    report(site, progress_s=0.1)
    assert save(site) == good and held(site).count(good) == 2
    assert "behind its last checkpoint" in site.leader.jobs.checkpoints.setback(record(site)).cause


@pytest.mark.parametrize("given", ["to a restarted worker", "to a new instance"])
def test_a_program_that_was_given_the_checkpoint_may_count_afresh(given):
    site = saving_site(checkpoint="api")
    moved = given == "to a new instance"
    last = save(site, api.MoveJob("j") if moved else None)
    report(site, progress_s=0.1, resumed=0 if moved else last)
    assert save(site) > last


def test_another_copy_of_the_same_dump_leaves_the_previous_checkpoint_in_place():
    site = saving_site(**UNMODIFIED)
    previous, _ = save(site), save(site)
    report(site, progress_s=record(site).checkpoint.progress_s)
    again = save(site)
    assert held(site) == [previous, previous, again, again]


def test_only_a_newer_dump_clears_a_jobs_failures():
    site = saving_site(**UNMODIFIED)
    first = save(site)
    server, now = site.cluster.site.index_of[record(site).servers[0]], site.snapshot().now
    failures = site.leader.jobs.instances.failures
    failures.hear(server, Failed(record(site).token, 1, "it has diverged"), now)
    failures.exited(record(site), [server], now)
    site.wait(10)
    report(site, progress_s=record(site).checkpoint.progress_s)
    assert save(site) > first and len(record(site).failed_on) == 1
    report(site)
    save(site)
    assert not record(site).failed_on
