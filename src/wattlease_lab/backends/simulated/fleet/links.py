"""What truly passed over each site's link, for the checks to hold the fleet's answers to."""

from collections.abc import Iterator
from math import inf
from typing import NamedTuple

import msgspec

from wattlease.control.scopes import WHOLE_SITE
from wattlease.model import api
from wattlease.model.shares import MOST_SKEW_S, SiteOutlook
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.checks.outages import Span


class BaselineReport(NamedTuple):
    """One answer to a poll, with what only the site's leader knew of it."""

    made_s: float
    baseline_w: float
    range_w: tuple[float, float]
    spans: list[Span]
    """The seconds that it came from, in true time."""


class LinkWatch:
    """It notes the world's times, and gives the run's, whose zero is not known at first."""

    def __init__(self, cluster: SimCluster) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._heard: list[tuple[float, BaselineReport]] = []
        self._zero_s = self._stepped_at = -inf

    def answered(self, report: BaselineReport | None) -> None:
        if report:
            self._heard.append((self._world.now, report))

    def heard(self) -> Iterator[tuple[float, BaselineReport]]:
        """Each report that reached a controller of the fleet, and when."""
        zero = self._world.now - self._world.t_s
        for at, report in self._heard:
            spans = [(since - zero, until - zero) for since, until in report.spans]
            yield at - zero, report._replace(made_s=report.made_s - zero, spans=spans)

    def report_in(self, request: api.Request, outcome: api.Outcome) -> BaselineReport | None:
        """Call it as the site answers."""
        controller, now_s = self._cluster.leader(), self._world.now
        leader = controller.core.leader if controller else None
        if not (isinstance(request, api.GetOutlook) and isinstance(outcome, bytes)):
            return None
        outlook = msgspec.json.decode(outcome, type=SiteOutlook)
        baseline_w = outlook.facts.baseline_w
        if leader is None or (view := leader.latest) is None:  # It has fallen since it answered.
            return BaselineReport(now_s, baseline_w, (baseline_w, baseline_w), [])
        zero_s = outlook.calendar_s - now_s
        periods = leader.history.named_periods(WHOLE_SITE)
        spans = [(x.since.timestamp() - zero_s, x.until.timestamp() - zero_s) for x in periods]
        if abs(zero_s - self._zero_s) > MOST_SKEW_S:
            self._zero_s, self._stepped_at = zero_s, now_s
        if spans and spans[0][0] < self._stepped_at:
            spans = []  # They may name times that the calendar skipped, or had twice.
        range_w = leader.baselines.range_w(view, WHOLE_SITE, baseline_w)
        return BaselineReport(now_s, baseline_w, range_w or (baseline_w, baseline_w), spans)
