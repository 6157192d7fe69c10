"""A fleet has no leader from a limit's start until its window has ended."""

from tests.fleet.live import LiveFleet
from tests.known.marks import known, require, setting_up
from wattlease.model import api


@known("the fleet reads the load at the start from polls, and not from the sites' logs")
def test_the_limit_claims_nothing_for_load_that_had_ended_before_its_start():
    fleet = LiveFleet((1,))
    with setting_up():
        fleet.accepted(limit_mw=0.06, notice_s=25, hold_s=5)
    for job in fleet.sites[0].genesis.running[:5]:
        fleet.ask(api.CancelJob(job.id), site=0)
    for controller in fleet.fleet.controllers:
        controller.kill()
        fleet.world.after(42, controller.revive)
    fleet.wait(55)
    figures = fleet.ask(api.GetTrace("e")).figures
    require(figures.mean_mw, "the window has no samples")
    assert figures.counted_from_mw < 1.02 * figures.mean_mw
