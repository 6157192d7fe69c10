"""A site's calendar is wrong for a whole window, and right again before the fleet reaches it."""

from tests.fleet.live import LiveFleet
from tests.fleet.test_shortfalls import miss_while_cut_off_and_behind, verdict_once_healed
from tests.known.marks import known, setting_up


@known("a site notes a step of its calendar only while it is tracing the hold")
def test_the_missed_event_is_not_shown_as_kept():
    with setting_up():
        miss_while_cut_off_and_behind(fleet := LiveFleet())
    fleet.set_calendars(0, 0)
    assert verdict_once_healed(fleet) != "kept"
