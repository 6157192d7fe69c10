import pytest

from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def accepted(live, *args, **terms):
    if (event := live.event(*args, **terms)).result != "accepted":
        raise RuntimeError(event.reason)
    return event


def whole_offer(live, deadline_s, **terms):
    offer_mw = live.event("?", deadline_s, drop_mw=99, **terms).feasible_mw
    return accepted(live, "e", deadline_s, drop_mw=offer_mw, **terms)
