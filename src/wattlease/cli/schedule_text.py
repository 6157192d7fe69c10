"""Schedules, and the answers to them, as text."""

from typing import TYPE_CHECKING

from wattlease.cli.event_text import VERDICT_STYLE
from wattlease.cli.terminal import facts, stack, styled, table
from wattlease.cli.wording import at_most, duration, place_facts, power, wall_clock

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.schedule_views import BookedInterval, IntervalAnswer, ScheduleView

HEADINGS = ("ID", "STATE", "REVISION", "FROM", "UNTIL", "VERDICT")


def _verdict(verdict: str) -> object:
    return None if verdict == "none" else styled(verdict, VERDICT_STYLE.get(verdict, ""))


def schedule_row(view: "ScheduleView") -> tuple[object, ...]:
    span = (at and wall_clock(at) for at in (view.since, view.until))
    return view.id, view.state, view.revision_in_force, *span, _verdict(view.verdict)


def _facts(view: "ScheduleView") -> "RenderableType":
    return facts(
        ("id", view.id),
        *place_facts(view),
        ("programme", view.programme),
        ("state", view.state),
        ("revision in force", view.revision_in_force),
        ("verdict", _verdict(view.verdict)),
        ("submitted by", view.submitted_by),
        ("cancelled by", view.cancelled_by),
    )


def render_answer(view: "ScheduleView", booked: bool = True) -> "RenderableType":
    result = view.result.capitalize() if booked else f"Would be {view.result}"
    heading = styled(f"{result} whole", "bold green")
    if view.reason:
        heading = styled(f"{result} whole: {view.reason}", "bold red")
    rows = table(("FROM", "FOR", "ASKED", "FEASIBLE", "OUTCOME"), map(_answer_row, view.intervals))
    return stack(heading, *([_facts(view)] if booked else []), "", rows)


def _answer_row(answer: "IntervalAnswer") -> tuple[object, ...]:
    asked = answer.asked
    if asked.drop_mw is None:
        amounts = f"limit {power(asked.limit_mw)}", power(answer.feasible_limit_mw, "ROUND_UP")
    else:
        feasible = None if answer.feasible_mw is None else at_most(answer.feasible_mw)
        amounts = f"drop {power(asked.drop_mw)}", feasible
    outcome = styled(answer.outcome, "bold red" if answer.reason else "")
    since = answer.since or asked.start
    return wall_clock(since), duration((asked.end - since).total_seconds()), *amounts, outcome


def render_schedule(view: "ScheduleView") -> "RenderableType":
    if view.state == "refused":
        return render_answer(view)
    refusal = [styled(f"Revision {view.revision} was refused: {view.reason}", "yellow")]
    rows = table(
        ("EVENT", "FROM", "FOR", "TARGET", "STATE", "VERDICT"), map(_booked_row, view.booked)
    )
    earlier = [f"{view.earlier:,} earlier intervals are in `wattlease schedule report`."]
    facts = _facts(view), *(refusal if view.reason else [])
    return stack(*facts, *(earlier if view.earlier else []), "", rows)


def _booked_row(booked: "BookedInterval") -> tuple[object, ...]:
    span = wall_clock(booked.since), duration((booked.until - booked.since).total_seconds())
    return booked.event, *span, power(booked.target_mw), booked.state, _verdict(booked.verdict)
