"""Where a drill's time went, as a terminal shows it."""

from collections.abc import Iterator, Sequence

from rich.console import RenderableType

from wattlease.cli.terminal import styled, table
from wattlease.model.timeline_words import span, told
from wattlease_lab.backends.local.time_table import EventTime, RequestTimes, RoleTime, TimeTable
from wattlease_lab.checks.figures import EventFigures

Row = tuple[object, ...]

_ROLE_HEADINGS = "ROLE", "PROCESSES", "FROM", "UNTIL", "COMPUTING", "KERNEL", "DISK", "NO CORE"
_IDLE_FOR = {
    "leader": "the waits below",
    "follower": "the leader's entries",
    "relay": "tables and confirmations",
    "agent": "orders",
    "store": "checkpoints",
}


def render_times(times: TimeTable, figures: Sequence[EventFigures]) -> Iterator[RenderableType]:
    by_id = {each.id: each for each in figures}
    for event in times.events:
        words = told(event.timeline)
        yield from ("", styled(f"Where the time of {event.id} went. {words.summary}", "bold"))
        if event.timeline.logged_s is None:
            yield "Its leader, or the drill, ended before the later times were logged."
        tables: tuple[tuple[Sequence[str], Sequence[Row]], ...] = (
            (("STAGE", "TOOK", "LIMIT", "WHICH IS"), list(_stages(event, by_id[event.id]))),
            (("AFTER THE REQUEST", "HALF", "90%", "LAST"), _phases(event, by_id[event.id])),
            ((*_ROLE_HEADINGS, "IDLE", "WAITING FOR"), list(map(_role, event.roles))),
            (("THE ANSWER WAITED FOR", "TIME"), words.waits),
            (("LAST TO CONFIRM", "HALL", "RELAY", "AFTER ITS ORDER"), words.last),
        )
        yield from (part for names, rows in tables if rows for part in ("", table(names, rows)))
    kinds = ("events", times.answers), ("status reads", times.status_reads)
    if rows := [(name, *_requests(its)) for name, its in kinds if its]:
        yield from ("", table(("REQUESTS", "COUNT", "TYPICAL", "SLOWEST 1%"), rows))


def _span(span_s: float | None, otherwise: str = "not in this run") -> str:
    return otherwise if span_s is None else span(span_s)


def _stages(event: EventTime, figures: EventFigures) -> Iterator[Row]:
    limit = event.answer_limit
    how = f"{limit.round_trips} round trips of {span(limit.round_trip_s)}"
    how += f", a commit of {span(limit.commit_s)}"
    how += f", and {span(limit.sending_s)} in each relay's kernel" * bool(limit.sending_s)
    yield "answer", span(figures.answer_s), span(limit.total_s), how
    if event.reach_limit_s is not None:
        lever = "the quickest lever's rated time"
        yield "reach the target", _span(figures.time_to_target_s), span(event.reach_limit_s), lever
    if event.return_limit_s is not None:
        ramp = "95% of the drop, at the ramp limit"
        yield "come back", _span(figures.return_s), span(event.return_limit_s), ramp


def _phases(event: EventTime, figures: EventFigures) -> list[Row]:
    timeline, servers = event.timeline, event.timeline.servers

    def after(at_s: float | None) -> str:
        return _span(None if at_s is None else event.received_s + at_s, "never")

    marks = (
        ("a controller has it", 0.0),
        (f"the leader, {timeline.leader}, takes it up", timeline.taken_s),
        ("it is judged", timeline.judged_s),
        ("the orders have left", timeline.ordered_s),
        ("the leader sees that it is enough", timeline.confirmed_s),
        ("it is logged", timeline.logged_s),
        ("the client has the answer", figures.answer_s - event.received_s),
    )
    rows: list[tuple[float, Row]] = [
        (at_s, (name, "", "", after(at_s))) for name, at_s in marks if at_s is not None
    ]
    if servers:
        shares = map(after, (servers.half_s, servers.most_s, servers.all_s))
        at_s = servers.half_s or timeline.ordered_s or 0.0
        rows.append((at_s, (f"{servers.ordered:,} servers have confirmed", *shares)))
    return [row for _, row in sorted(rows, key=lambda each: each[0])]


def _role(role: RoleTime) -> Row:
    shares = (f"{x:.0%}" for x in (role.computing, role.kernel, role.disk, role.queued, role.idle))
    times = span(role.since_s), span(role.until_s)
    return role.role, f"{role.processes:,}", *times, *shares, _IDLE_FOR[role.role]


def _requests(times: RequestTimes) -> Row:
    return f"{times.count:,}", span(times.typical_s), span(times.slowest_s)
