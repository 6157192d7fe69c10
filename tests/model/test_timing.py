import pytest

from wattlease.model.timing import Ratings, Timing


def test_the_defaults_cap_a_silent_server_within_ten_seconds():
    Timing().check(Ratings())
    assert Timing().self_cap_s(Ratings()) == 9.25


@pytest.mark.parametrize(
    ("timing", "cause"),
    [
        (Timing(lease_s=3.5), "a slow election caps the site"),
        (Timing(election_s=1.0), "a slow election caps the site"),
        (Timing(lease_s=6.0), "less than 10 s"),
        (Timing(spread_s=0.2), "sudden loss of load"),
        (Timing(heartbeat_s=0.2), "three heartbeats"),
        (Timing(renew_s=float("nan")), "renew_s must be a positive number"),
    ],
)
def test_an_unsafe_budget_is_refused_with_its_cause(timing, cause):
    with pytest.raises(ValueError, match=cause):
        timing.check(Ratings())
