"""A controller that replays its log may hold readings that are newer than its ledger."""

from tests.control.live import LiveSite
from wattlease.control.metering.history import History
from wattlease.control.metering.rescoping import rescoped


def test_a_job_that_is_said_to_have_left_a_hall_may_not_have_been_placed_yet():
    live = LiveSite(4, layout={"halls": 2})
    assert live.submit("waiting", servers=2).state == "queued"
    allocations, history = live.leader.allocations, History(2)
    job = allocations.ledger.job_named["waiting"]
    assert job.servers == ()
    history.left = {(job.number, 0)}
    assert rescoped(history, allocations, allocations.inventory.site).left == history.left
