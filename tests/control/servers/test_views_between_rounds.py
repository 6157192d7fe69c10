"""A read gets the last round's readings with the newest ledger, and the two must not disagree."""

from tests.control.live import LiveSite
from wattlease.control.events.alarms import unsure
from wattlease.control.scopes import WHOLE_SITE


def agendas_shown(live, seconds):
    """The agenda of every view that a read could get in this time."""
    last = None
    for _ in range(round(seconds / 0.01)):
        live.wait(0.01)
        if (view := live.leader.view()) is not last:
            yield live.leader.agendas.current(last := view)


def test_an_event_is_never_shown_at_risk_as_its_jobs_are_parked():
    live = LiveSite(20)
    live.take_offer("deep", 80)
    assert not any(map(unsure, agendas_shown(live, 12)))
    assert sum(job.state == "parked" for job in live.leader.ledger.state.jobs.values()) > 5


def test_the_floor_that_reads_get_does_not_rise_as_jobs_end():
    live = LiveSite(20)
    before_w = live.agenda().floor_cache.floor(WHOLE_SITE, True).power_w
    live.end_jobs(5)
    floors_w = [x.floor_cache.floor(WHOLE_SITE, True).power_w for x in agendas_shown(live, 3)]
    assert live.snapshot().has_job.sum() == 15
    assert max(floors_w) <= 1.01 * before_w  # The meters of idle servers have their errors.
