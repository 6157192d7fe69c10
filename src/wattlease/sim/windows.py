"""What a record alone cannot judge: amendments, fallen load, given baselines and verdicts."""

from collections.abc import Iterator
from math import isclose

import numpy as np
from numpy.typing import NDArray

from wattlease.drill.checks.baseline import BASELINE_S
from wattlease.drill.checks.findings import Finding
from wattlease.drill.record import Floats, InstanceStop, Meter, Record
from wattlease.model.site import TARGET_SLACK
from wattlease.model.timing import Ratings
from wattlease.sim.commitments import Commitment, Span

LEAD_S = 20.0
"""No controller needs to cap or pause earlier than this before a deadline."""
VISIBLE_S = 2.5
"""Servers report once a second, from meters that lag: a shorter excess can go unseen."""


def check(record: Record, commitments: list[Commitment], ratings: Ratings) -> Iterator[Finding]:
    error = ratings.meter_bias + 2 * ratings.meter_noise
    for each in commitments:
        yield from _check_baseline(each)
        owed = each.spans()
        if each.revision:
            yield from _check_spans(record.meter, each, owed, "its amended target")
        elif (fallen_mw := _fallen_target_mw(record, each, commitments, error)) is not None:
            owed = [span._replace(target_mw=min(span.target_mw, fallen_mw)) for span in owed]
            if each.floor_mw <= fallen_mw < each.targets[0][1]:
                yield from _check_spans(record.meter, each, owed, "its drop from the fallen load")
        yield from _check_last_view(record.meter, each, owed, error)


def _check_baseline(commitment: Commitment) -> Iterator[Finding]:
    answer = commitment.answer
    given_mw = answer.request.baseline_mw
    if given_mw is not None and not isclose(given_mw, answer.baseline_mw):
        stated = f"{answer.baseline_mw:.6g} MW, not the grid's {given_mw:.6g} MW"
        yield Finding("target", f"{answer.id}: the answer's baseline is {stated}")


def _loads(meter: Meter, commitment: Commitment, spans: list[Span]) -> tuple[Floats, Floats]:
    """The samples of the window: their times, and power as a share of the target then."""
    parts = [(meter.between(span.from_s, span.to_s), span.target_mw * 1e6) for span in spans]
    times_s = [part.t_s for part, _ in parts]
    shares = [part.power_w(commitment.sent.hall) / target_w for part, target_w in parts]
    return np.concatenate([[], *times_s]), np.concatenate([[], *shares])


def _check_spans(
    meter: Meter, commitment: Commitment, spans: list[Span], what: str
) -> Iterator[Finding]:
    t_s, share = _loads(meter, commitment, spans)
    name = commitment.sent.id
    if share.max(initial=0) > 1 + TARGET_SLACK:
        when = f"at {t_s[share.argmax()]:.2f} s"
        yield Finding("deadline", f"{name}: power was {share.max() - 1:.1%} over {what} {when}")
    if len(share) and share.mean() > 1:
        yield Finding("delivery", f"{name}: mean power was {share.mean() - 1:.2%} over {what}")


def _fallen_target_mw(
    record: Record, booking: Commitment, commitments: list[Commitment], error: float
) -> float | None:
    """The most that a booked drop may leave, if the meter shows the free load before its start."""
    sent, start_s = booking.sent, booking.start_s
    if sent.drop_mw is None or booking.answer.request.baseline_mw is not None:
        return None
    others = (each for each in commitments if each is not booking)
    stops = (stop for stop in record.lines(InstanceStop) if stop.t_s < start_s)
    if any(each.due_s - LEAD_S < start_s or each.revision for each in others) or any(
        stop.why != "done" for stop in stops
    ):
        return None
    before = record.meter.between(min(start_s, booking.due_s - LEAD_S) - BASELINE_S, start_s)
    if not len(before) or before.column("off_servers").any():
        return None
    return float(before.power_w(sent.hall).max()) * (1 + error) / 1e6 - sent.drop_mw


def _check_last_view(
    meter: Meter, commitment: Commitment, owed: list[Span], error: float
) -> Iterator[Finding]:
    """A verdict rests on meters, so it is wrong only where the truth is beyond their error."""
    view = commitment.last_view
    if view is None:
        return
    if view.revision != commitment.revision:
        told = f"its client was told of {commitment.revision}"
        yield Finding("reads", f"{view.id} has had {view.revision} amendments, and {told}")
    elif view.verdict == "kept":
        owed = [span._replace(target_mw=max(span.target_mw, 1e-9)) for span in owed]
        t_s, share = _loads(meter, commitment, owed)
        if (over_s := _longest_s(t_s, share > (1 + TARGET_SLACK) * (1 + error))) >= VISIBLE_S:
            truth = f"up to {share.max() - 1:.1%} over for {over_s:.1f} s"
            yield Finding("reads", f'{view.id}: the verdict is "kept", and power was {truth}')
    elif view.verdict == "missed" and _clearly_kept(meter, commitment, view.fallen_mw, error):
        yield Finding("reads", f'{view.id}: the verdict is "missed", and the window was kept')


def _clearly_kept(meter: Meter, commitment: Commitment, fallen_mw: float, error: float) -> bool:
    owed = [span._replace(target_mw=span.target_mw - fallen_mw) for span in commitment.spans()]
    if any(span.target_mw <= 0 for span in owed):
        return False
    _, share = _loads(meter, commitment, owed)
    return bool(share.max(initial=0) * (1 + error) <= 1 + TARGET_SLACK)


def _longest_s(t_s: Floats, true: NDArray[np.bool_]) -> float:
    """The longest stretch of samples for which something is true."""
    edges = np.flatnonzero(np.diff(true, prepend=False, append=False))
    return float((t_s[edges[1::2] - 1] - t_s[edges[::2]]).max(initial=0.0))
