"""Events and previews as text."""

from typing import TYPE_CHECKING

from wattlease.cli.terminal import facts, stack, styled
from wattlease.cli.wording import at_most, counts, duration, moment, power, wall_clock

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.api import EventRequest
    from wattlease.model.views import EventView, Preview

HEADINGS = ("ID", "STATE", "ASKED", "TARGET", "DUE", "HOLD", "VERDICT")

_VERDICT_STYLE = {"kept": "green", "missed": "bold red", "unknown": "yellow"}


def _asked(request: "EventRequest") -> str:
    scope = "" if request.hall is None else f" in {request.hall}"
    if request.drop_mw is not None:
        return f"drop {power(request.drop_mw)}{scope}"
    return f"limit {power(request.limit_mw)}{scope}"


def _verdict(event: "EventView") -> object:
    if event.verdict == "none":
        return None
    return styled(event.verdict, _VERDICT_STYLE.get(event.verdict, ""))


def event_row(event: "EventView") -> tuple[object, ...]:
    return (
        event.id,
        event.state,
        _asked(event.request),
        power(event.target_mw),
        wall_clock(event.due),
        duration(event.request.hold_s),
        _verdict(event),
    )


def render_event(event: "EventView") -> "RenderableType":
    request = event.request
    timing = f"within {duration(request.deadline_s)}, for {duration(request.hold_s)}"
    opening = (("id", event.id), ("asked", f"{_asked(request)} {timing}"))
    if event.result == "refused":
        refusal = _refusal(request.limit_mw is not None, event.baseline_mw, event.feasible_mw or 0)
        return stack(
            styled(f"Refused: {refusal}", "bold red"),
            facts(*opening, ("baseline", power(event.baseline_mw)), ("limited by", event.reason)),
        )
    window = f"{moment(event.due)} to {moment(event.end)}"
    return stack(
        styled("Cancelled" if event.state == "cancelled" else "Accepted", "bold green"),
        facts(
            *opening,
            ("baseline", power(event.baseline_mw)),
            ("target", power(event.target_mw)),
            ("window", window if event.end > event.due else "never opened"),
            ("state", event.state),
            ("verdict", _verdict(event)),
            ("submitted by", event.submitted_by),
            ("cancelled by", event.cancelled_by),
        ),
    )


def _refusal(as_limit: bool, baseline_mw: float, feasible_mw: float) -> str:
    if feasible_mw <= 0:
        return "no drop is feasible"
    lowest = f", which is a limit of {power(baseline_mw - feasible_mw, 'ROUND_UP')}"
    return f"the feasible drop is {at_most(feasible_mw)}{lowest if as_limit else ''}"


def render_preview(preview: "Preview") -> "RenderableType":
    amounts = (
        ("baseline", power(preview.baseline_mw)),
        ("target", power(preview.target_mw)),
        ("feasible drop", at_most(preview.feasible_mw)),
        ("limited by", preview.reason),
    )
    if not preview.accepted:
        return stack(styled("Would be refused", "bold red"), facts(*amounts))
    actions = {
        "capped": preview.jobs_capped,
        "paused": preview.jobs_paused,
        "parked": preview.jobs_parked,
        "moved": preview.jobs_moved,
    }
    cost = f"{preview.work_lost:.1%} of the site's, during the window"
    return stack(
        styled("Would be accepted", "bold green"),
        facts(*amounts, ("jobs", counts(actions)), ("work lost", cost)),
    )
