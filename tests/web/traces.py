"""A trace whose figures are known."""

from datetime import timedelta

from tests.api.fakes import NOON, event_view
from wattlease.model.api import EventRequest
from wattlease.model.views import JobCost, Sample, Trace

MARKUP = "<script>alert(1)</script><!--"
NAMES = (MARKUP, "=1+1", "+1", "-1", "@SUM(A1)", " =1", 'a,"b"', "x;=1+1", "größe")


def power_mw(t_s):
    """Down by 3 s, one excess at 50 s, and back at 0.8 MW a second from 110 s."""
    if t_s < 3:
        return 38.0
    if t_s <= 110:
        return 32.5 if t_s == 50 else 31.7
    return min(38.0, 31.7 + 0.8 * (t_s - 110))


def trace(times=range(-10, 130), id="evening", **changes):
    request = changes.pop("request", EventRequest(id, 10, 100, drop_mw=6))
    event = event_view(request, **{"state": "ended", "verdict": "kept"} | changes)
    samples = [
        Sample(
            NOON + timedelta(seconds=t_s),
            power_mw(t_s),
            1.6 if 20 <= t_s < 70 else 0.0,
            1.0 if power_mw(t_s) == 38 else 0.96,
        )
        for t_s in times
    ]
    costs = [JobCost(name, 2, 1.5, 10.0 + index) for index, name in enumerate(NAMES)]
    return Trace(event, samples, costs, complete=True, site_meter=False)
