"""What a restore makes of the times in a backup."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.control.jobs.test_roll_call import Site
from wattlease import raft
from wattlease.ledger.entries import JobStopping
from wattlease.model import api
from wattlease.model.failures import KEPT_FOR
from wattlease.persistence import backups

FOUNDER, DAY = raft.Member("a", "a:1"), timedelta(days=1)


@pytest.fixture(scope="module")
def backup():
    """Its first job has failed, and keeps a checkpoint."""
    site = Site()
    site.leader.core.leader.decisions.decide(1, JobStopping(1, 1, "crashed", "failed"))
    site.world.run_for(3)
    site.back_up()
    return site.backup


def test_the_logs_own_times_say_which_of_two_machines_has_the_wrong_clock(backup):
    now, fast = (
        backup.taken_at + timedelta(minutes=5),
        replace(backup, taken_at=backup.taken_at + DAY),
    )
    terms = {backups.refound(each, FOUNDER, now).hard_state.term for each in (backup, fast)}
    assert len(terms) == 1
    with pytest.raises(ValueError, match="this machine's clock is wrong"):
        backups.refound(backup, FOUNDER, now - DAY)


def test_an_override_of_an_old_log_keeps_a_failed_jobs_checkpoint_for_the_whole_time(backup):
    now = backup.taken_at + KEPT_FOR + DAY
    state = backups.replay(backups.refound(replace(backup, taken_at=now), FOUNDER, now))
    assert state.jobs[1].kept_until == now + KEPT_FOR


def test_the_baseline_of_an_event_is_restored_only_while_that_event_lasts():
    site = Site()
    site.do(api.SubmitEvent(api.EventRequest("e", 10, 7200, limit_mw=0.018, mandatory=True)))
    site.back_up()
    during, after = (
        backups.replay(backups.refound(site.backup, FOUNDER, site.backup.taken_at + age))
        for age in (DAY / 24, DAY)
    )
    assert during.loads.holds.halls and not after.loads.holds.halls
