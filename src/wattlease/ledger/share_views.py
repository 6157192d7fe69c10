"""A site's shares as its operator and its fleet see them, from the ledger alone."""

from collections.abc import Iterator
from datetime import datetime

import numpy as np

from wattlease.ledger.figures import start_load_w
from wattlease.ledger.points import points_of
from wattlease.ledger.programmes import sold_beside_shares
from wattlease.ledger.records import EventRecord, State
from wattlease.ledger.seconds import RUNS_A_PAGE, page_of_seconds
from wattlease.ledger.shares import ShareRecord
from wattlease.model.api import GetShareSeconds
from wattlease.model.fleet_views import HeldShare, TieView
from wattlease.model.seconds import EventSeconds, SecondsRun
from wattlease.model.shares import LogPlace, ShareSeconds, ShareState


def accepted_holds(state: State, share: ShareRecord | None) -> Iterator[EventRecord]:
    for name in share.holds if share else ():
        if (hold := state.events.get(name)) and hold.target_w is not None:
            yield hold


def live_holds(state: State, share: ShareRecord | None, at: datetime) -> list[EventRecord]:
    holds = accepted_holds(state, share)
    return [it for it in holds if not (it.closed or it.cancelled_at) and at < it.end]


def share_state(state: State, name: str, place: LogPlace, at: datetime) -> ShareState:
    share = state.fleet.shares.get(name)
    held = {hold.request.id: hold.confirmed for hold in live_holds(state, share, at)}
    if share is None or share.withdrawn_by is None:
        return ShareState(place, held)
    return ShareState(place, held, withdrawn=True, history=share.version[0])


def tie_view(state: State, at: datetime) -> TieView:
    tie = state.fleet
    fleet, site = tie.names or (None, None)
    shares = (
        HeldShare(name, [hold.request.id for hold in live_holds(state, it, at)], it.withdrawn_by)
        for name, it in tie.shares.items()
    )
    shown = [share for share in shares if share.holds or share.withdrawn_by]
    return TieView(
        fleet, site, state.awaits_shares, tie.bounds.lowest_mw, tie.bounds.longest_s, shown
    )


def traced_holds(state: State) -> Iterator[str]:
    for share in state.fleet.shares.values():
        yield from (it.request.id for it in accepted_holds(state, share) if it.seconds)


def share_seconds(state: State, request: GetShareSeconds) -> ShareSeconds:
    share = state.fleet.shares.get(request.id)
    holds = sorted(accepted_holds(state, share), key=lambda it: it.start)
    page, estimated_w = _joined_seconds(holds, state.fleet.era.mistimed, request.since_s)
    loads_w = (start_load_w(it) for it in holds if it.start.timestamp() >= request.starts_from_s)
    load_w = next((each_w for each_w in loads_w if each_w is not None), None)
    traced = (it for it in state.events.values() if it.has_trace)
    sold = sold_beside_shares(it for it in traced if it.end.timestamp() > request.since_s)
    sold_w = [(at.timestamp(), each_w) for at, each_w in sold]
    return ShareSeconds(page.runs, page.next_s, page.complete, load_w, sold_w, estimated_w)


def _estimated_w(hold: EventRecord, runs: list[SecondsRun]) -> list[float]:
    """By run, from the hold's samples. Once those are dropped, nothing counts as measured."""
    if not (runs and (points := points_of(hold))):
        return [max(run.likely_w, 0.0) for run in runs]
    middles_s = [run.first_s + run.count / 2 - hold.origin.timestamp() for run in runs]
    each_w = np.interp(middles_s, [x.offset_s for x in points], [x.estimated_w for x in points])
    return [max(float(estimated_w), 0.0) for estimated_w in each_w]


def _joined_seconds(
    holds: list[EventRecord], mistimed: list[str], since_s: int
) -> tuple[EventSeconds, list[float]]:
    """Each hold has a trace of its own. They overlap, and each is logged at its own pace."""
    runs: list[SecondsRun] = []
    estimated_w: list[float] = []
    next_s, complete = since_s, True
    for hold in holds:
        page = page_of_seconds(hold, next_s)
        if hold.request.id in mistimed:
            page = page.without_bounds()
        # An earlier hold that is still being traced may yet fill a gap.
        if page.runs and (
            len(runs) >= RUNS_A_PAGE or not (complete or page.runs[0].first_s <= next_s)
        ):
            return EventSeconds(runs, next_s, complete=False), estimated_w
        runs += page.runs
        estimated_w += _estimated_w(hold, page.runs)
        next_s, complete = page.next_s, complete and page.complete
    return EventSeconds(runs, next_s, complete), estimated_w
