"""Standing limits, and the limits that they take, as text."""

from collections.abc import Iterator
from decimal import ROUND_UP
from typing import TYPE_CHECKING

from wattlease.cli.event_text import VERDICT_STYLE, order_sentence
from wattlease.cli.reserve_text import OVER
from wattlease.cli.terminal import facts, stack, styled, table
from wattlease.cli.wording import duration, moment, place, place_facts, power, wall_clock

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.standing_views import LimitReceipt, LimitView, StandingLimitView

HEADINGS = ("STANDING LIMIT", "STATE", "WHERE", "LIMIT", "FLOOR", "WITHIN", "UNTIL", "VERDICT")

Facts = Iterator[tuple[str, object]]


def standing_row(standing: "StandingLimitView") -> tuple[object, ...]:
    request, until = standing.request, wall_clock(standing.end) if standing.end else "no end"
    terms = power(standing.owed_mw), power(request.floor_mw), duration(request.deadline_s), until
    return standing.id, standing.state, place(request) or "site", *terms, _verdict(standing)


def table_of(standing: "list[StandingLimitView]") -> "tuple[RenderableType, ...]":
    return ("", table(HEADINGS, map(standing_row, standing))) if standing else ()


def render_standing(standing: "StandingLimitView") -> "RenderableType":
    asked = ("id", standing.id), *_asked(standing)
    if standing.result == "refused":
        heading = styled(f"Refused: {_feasible(standing)}", "bold red")
        return stack(heading, facts(*asked, ("limited by", standing.reason)))
    over = standing.state in OVER
    adapter = f"{standing.adapter}, now silent" if standing.adapter_silent else standing.adapter
    return stack(
        styled(standing.state.capitalize(), "bold") if over else styled("Accepted", "bold green"),
        facts(*asked, *_present(standing), ("adapter", adapter), *_judged(standing)),
    )


def render_preview(standing: "StandingLimitView") -> "RenderableType":
    style = "bold green" if standing.result == "accepted" else "bold red"
    return stack(
        styled(f"Would be {standing.result}: {_feasible(standing)}", style),
        facts(*_asked(standing), ("limited by", standing.reason)),
    )


def render_receipt(receipt: "LimitReceipt") -> "RenderableType":
    latest = receipt.latest
    heading = styled("Accepted", "bold green")
    if receipt.result == "superseded":
        heading = styled(f"Superseded: number {receipt.number} changed nothing", "bold red")
    elif latest.limit_mw is not None and latest.firm_mw != latest.limit_mw:
        heading = styled(order_sentence(latest.limit_mw, power(latest.firm_mw)), "bold yellow")
    return stack(heading, facts(("id", receipt.id), *_latest(latest)))


def _feasible(standing: "StandingLimitView") -> str:
    """Rounded up, so that the printed floor can be asked for."""
    if standing.feasible_floor_mw is None:
        return "no floor is feasible"
    return f"the lowest feasible floor is {power(standing.feasible_floor_mw, ROUND_UP)}"


def _verdict(standing: "StandingLimitView") -> "RenderableType":
    so_far = " so far" if standing.verdict == "kept" and not standing.final else ""
    return styled(standing.verdict + so_far, VERDICT_STYLE.get(standing.verdict, ""))


def _asked(standing: "StandingLimitView") -> Facts:
    request = standing.request
    yield (
        "obeys",
        f"any limit down to {power(request.floor_mw)} within {duration(request.deadline_s)}",
    )
    yield from place_facts(request) if place(request) else ()
    end = f" to {moment(standing.end)}" if standing.end else ", with no end"
    yield "period", moment(standing.start) + end
    default = (
        request.silence_s and f"{power(request.default_mw)} after {duration(request.silence_s)}"
    )
    yield "in silence", default or "the last limit stands"


def _latest(limit: "LimitView") -> Facts:
    number = "" if limit.number is None else f"number {limit.number}, "
    source = "from its sender's plan" if limit.by_plan else f"{number}from {limit.set_by}"
    source = "the default" if limit.by_default else source
    amount = (
        "lifted" if limit.limit_mw is None else f"{power(limit.limit_mw)} by {moment(limit.due)}"
    )
    yield "latest limit", f"{amount} ({source})"
    yield "promised", power(limit.firm_mw) if limit.firm_mw != limit.limit_mw else None


def _present(standing: "StandingLimitView") -> Facts:
    yield "state", standing.state
    yield "in force", power(standing.owed_mw)
    yield from _latest(standing.latest) if standing.latest else ()
    yield "default at", standing.default_at and moment(standing.default_at)
    yield "firm down to", power(standing.reach_mw, ROUND_UP)
    yield "submitted by", standing.submitted_by
    yield "cancelled by", standing.cancelled_by


def _judged(standing: "StandingLimitView") -> Facts:
    from wattlease.model.findings import MEANING

    late = f", of which {standing.late:,} arrived late" if standing.late else ""
    yield "limits taken", f"{standing.taken:,}{late}"
    yield "verdict", _verdict(standing)
    yield "because", "; ".join(dict.fromkeys(MEANING[x.reason] for x in standing.evidence)) or None
    if (total := standing.total) and total.limited_s:
        yield "limited for", duration(total.limited_s)
        for what, span_s in (
            ("missed", total.missed_s),
            ("unknown", total.unknown_s),
            ("short", total.short_s),
        ):
            yield f"{what} for", duration(span_s) if span_s else None
