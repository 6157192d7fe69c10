import pytest

from tests.control.power.test_throttles import delivery
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("any throttle comes with the lowest cap, which all of the gang lands on and must climb from")
def test_a_tenth_of_one_gangs_draw_in_one_second_delivers_little_more_than_was_asked():
    with setting_up():
        delivered = delivery(0.1, nodes=100)
    assert delivered <= 1.1
