"""Accepted events: on time, held, and delivered in full."""

from collections.abc import Iterator
from math import inf, isclose

from wattlease_lab.checks.campus import STEP_EXCUSE_S, after_any
from wattlease_lab.checks.findings import CheckTerms, Finding
from wattlease_lab.checks.misses import Owing, wait
from wattlease_lab.checks.windows import Exchange, exchanges
from wattlease_lab.promised import ALLOWED_FACTOR
from wattlease_lab.record import DrillRecord, MeterTrace


def window(meter: MeterTrace, event: Exchange) -> MeterTrace:
    """Empty if the event was cancelled, or the run ended, before it was due."""
    return meter.between(event.due_s, event.end_s)


def time_to_target_s(meter: MeterTrace, event: Exchange) -> float | None:
    """None if power was still over the limit as the window ended."""
    lived = meter.between(event.sent.start_s, event.end_s)
    over = lived.power_w(event.sent.part) > event.owed_mw * 1e6 * ALLOWED_FACTOR
    over &= ~after_any(lived.t_s, event.load_steps_s, STEP_EXCUSE_S)
    stayed_s = lived.t_s[lived.t_s > lived.t_s[over].max(initial=-inf)]
    return float(stayed_s[0]) - event.sent.start_s if len(stayed_s) else None


def mean_mw(meter: MeterTrace, event: Exchange) -> float:
    return float(window(meter, event).power_w(event.sent.part).mean()) / 1e6


def peak_mw(meter: MeterTrace, event: Exchange) -> float:
    return float(window(meter, event).power_w(event.sent.part).max()) / 1e6


def delivery(meter: MeterTrace, event: Exchange) -> float | None:
    """None for a limit at or above the baseline, which asks for no drop."""
    drop_mw = event.answer.baseline_mw - event.target_mw
    return 1 + (event.owed_mw - mean_mw(meter, event)) / drop_mw if drop_mw > 0 else None


def check(record: DrillRecord, terms: CheckTerms) -> Iterator[Finding]:
    # Each event is held to its own target, so where windows overlap the lowest one rules.
    for event in exchanges(record.history):
        if event.accepted:
            yield from _check_stated_target(event)
            yield from check_answer_time(event)
            if len(window(record.meter, event)):
                yield from _check_window(record.meter, event)


def _check_stated_target(event: Exchange) -> Iterator[Finding]:
    stated_mw = event.answer.target_mw
    if stated_mw is None or not isclose(stated_mw, event.target_mw, rel_tol=1e-4, abs_tol=1e-6):
        yield Finding(
            "target",
            f"{event.sent.id}: the answer states a target of {stated_mw} MW, "
            f"but the request comes to {event.target_mw:.6g} MW",
        )


def check_answer_time(event: Exchange) -> Iterator[Finding]:
    if (late_s := event.answer.t_s - event.due_s) > 0:
        message = f"{event.sent.id}: accepted {late_s:.2f} s after its deadline"
        yield Finding("deadline", message, wait("answer", event.sent.t_s, event.answer.t_s))


def _check_window(meter: MeterTrace, event: Exchange) -> Iterator[Finding]:
    name, taken_s = event.sent.id, time_to_target_s(meter, event)
    target, held = f"{event.owed_mw:.6g} MW", window(meter, event)
    power_mw = held.power_w(event.sent.part) / 1e6
    owing = Owing.of("event", event.sent.t_s, held.t_s, power_mw, event.owed_mw)
    if taken_s is None or taken_s > event.sent.deadline_s:
        when = "never" if taken_s is None else f"only after {taken_s:.2f} s"
        yield Finding(
            "deadline",
            f"{name}: power stayed at its target {when}, with a deadline of "
            f"{event.sent.deadline_s:g} s (peak {peak_mw(meter, event):.6g} MW in the window, "
            f"target {target})",
            owing.peak_miss(),
        )
    if mean_mw(meter, event) > event.owed_mw:
        yield Finding(
            "delivery",
            f"{name}: delivery fell short: mean power in the window was "
            f"{mean_mw(meter, event):.6g} MW, and the target {target}",
            owing.mean_miss(),
        )
