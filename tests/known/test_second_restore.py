"""A second restore that goes further back than the first, with a store lost."""

import pytest

from tests.control.jobs.test_roll_call import Site, kept_on
from wattlease.model import api


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the first restore made the witnesses forget that the job had ended",
)
def test_a_second_restore_of_an_older_backup_does_not_wait_for_an_ended_job():
    site = Site(ownership=False)
    older = site.backup
    if not site.saves(site.old):
        pytest.fail("the job did not save")
    site.back_up()
    lost = kept_on(site, 1)[0]
    site.do(api.CancelJob(site.old), 15)
    lost.kill()
    site.restore(20)
    if site.status()["roll_call"]:
        pytest.fail("the first roll call did not end")
    site.backup = older
    site.restore(20)
    assert site.status()["roll_call"] is None
