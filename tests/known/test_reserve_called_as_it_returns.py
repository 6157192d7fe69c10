"""A reserve is armed again at its release, though its load is not back by then."""

from tests.control.events.test_reserves import take_offer
from tests.control.live import LiveSite
from tests.control.power.test_footprints import assert_delivers
from tests.known.marks import known, setting_up


@known("a second firing counts from a baseline that the first has lowered")
def test_the_whole_offer_is_delivered_again_just_after_a_release():
    live = LiveSite()
    with setting_up():
        take_offer(live, "r")
        live.wait(2)
        assert_delivers(live, "r")
    live.wait(3)
    assert_delivers(live, "r")
