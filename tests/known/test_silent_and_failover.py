import pytest

from tests.control.power.test_minute_ramp import LIMIT_MW, event_with_half_silent, largest_change_mw
from tests.known.marks import known, require


@pytest.mark.full
@pytest.mark.virtual
@known("a new leader counts silent servers at their worst, and sheds others as their leases end")
def test_a_failover_in_a_glide_with_half_of_the_servers_silent_keeps_the_minutes_limit():
    live, answer = event_with_half_silent(15, failover=True)
    require(answer.result == "accepted", answer.reason)
    live.wait(96)
    assert largest_change_mw(live) <= LIMIT_MW
