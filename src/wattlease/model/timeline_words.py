"""A timeline in English, for the terminal, the report and the page alike."""

from typing import NamedTuple

from wattlease.model.spoken import spoken
from wattlease.model.timeline import WATCH_S, Confirmations, Timeline, Wait

WAITED_FOR: dict[Wait, str] = {
    "route": "the request to reach the leader",
    "election": "a new leader to take over",
    "quorum": "a quorum to confirm the leader",
    "turn": "the leader to finish other work",
    "judging": "the leader to judge the request",
    "roll_call": "the servers to answer a roll call",
    "planning": "the leader to plan and send orders",
    "servers": "the servers to confirm their orders",
    "stragglers": "a few servers that confirmed late or never",
    "relays": "a slow relay",
    "scheduler": "the scheduler's adapter to close its gate",
    "rounds": "the leader to look again, or to give more orders",
    "busy": "the leader, which was too busy to take its messages",
    "disk": "the leader's disk",
    "followers": "the other controllers to store the answer",
}
NAMED_RELAYS = 3
EXACT_S = 10.0
"""Shorter times are given in milliseconds."""


class ToldStep(NamedTuple):
    name: str
    time: str
    note: str = ""


class ToldTimeline(NamedTuple):
    """Each part is a list of rows, and may be empty."""

    summary: str
    steps: list[ToldStep]
    waits: list[tuple[str, str]]
    last: list[tuple[str, str, str, str]]
    """Each server's name, hall and relay, and how long it took."""


def told(timeline: Timeline) -> ToldTimeline:
    waits = sorted((timeline.waits_s or {}).items(), key=lambda wait: -wait[1])
    last = timeline.servers.last if timeline.servers else ()
    return ToldTimeline(
        summary(timeline),
        steps(timeline),
        [(waited_for(timeline, cause), span(span_s)) for cause, span_s in waits],
        [(x.name, x.hall, x.relay, "never" if x.took_s is None else span(x.took_s)) for x in last],
    )


def span(span_s: float) -> str:
    if span_s >= EXACT_S:
        return spoken(span_s)
    return f"{1e3 * span_s:,.{int(span_s < 0.01)}f} ms"


def summary(timeline: Timeline) -> str:
    answered = "Answered"
    if timeline.logged_s is not None:
        answered += f" in {span(timeline.logged_s)}"
    if not (timeline.longest and timeline.waits_s):
        return f"{answered}."
    longest, what = span(timeline.waits_s[timeline.longest]), waited_for(timeline, timeline.longest)
    return f"{answered}. It waited longest, {longest}, for {what}."


def waited_for(timeline: Timeline, cause: Wait) -> str:
    servers = timeline.servers
    if cause == "stragglers" and servers:
        how = "confirmed late" + " or never" * bool(servers.unanswered)
        never = servers.unanswered == servers.late
        return f"{_counted(servers.late)} that {'never confirmed' if never else how}"
    if cause == "relays" and servers:
        named, more = servers.slow_relays[:NAMED_RELAYS], servers.slow_relays[NAMED_RELAYS:]
        names = ", ".join(named) + f" and {len(more)} more" * bool(more)
        return f"the slow relay{'s' * (len(named) > 1)} {names}"
    if cause == "disk":
        return f"the disk of the leader, {timeline.leader}"
    return WAITED_FOR[cause]


def steps(timeline: Timeline) -> list[ToldStep]:
    """In order of time. Those that never came are last."""
    servers, logged_s = timeline.servers, timeline.logged_s
    sampled = "by samples a second apart"
    times = [
        ("taken up", timeline.taken_s, f"by {timeline.leader}"),
        ("judged", timeline.judged_s, ""),
        ("ordered", timeline.ordered_s, _counted(servers.ordered) if servers else ""),
        *(_confirmations(servers) if servers else ()),
        ("enough confirmed", timeline.confirmed_s, "the leader saw that the target will be met"),
        ("on the leader's disk", timeline.stored_s, ""),
        ("logged", logged_s, "the answer left"),
        ("at the target", timeline.reached_s, sampled),
        ("power back", timeline.back_s, sampled),
    ]
    come = [(name, at_s, note) for name, at_s, note in times if at_s is not None]
    rows = [
        ToldStep(name, span(at_s), note) for name, at_s, note in sorted(come, key=lambda x: x[1])
    ]
    if servers and servers.unanswered:
        silent = f"{_counted(servers.unanswered)} had not, {WATCH_S:g} s after the answer"
        rows.append(ToldStep("all confirmed", "never", silent))
    if logged_s is not None and timeline.stored_s is None:
        rows.append(
            ToldStep("on the leader's disk", "late", f"over {WATCH_S:g} s after the answer")
        )
    return rows


def _confirmations(servers: Confirmations) -> list[tuple[str, float | None, str]]:
    shares = ("half", servers.half_s), ("90%", servers.most_s), ("all", servers.all_s)
    return [(f"{share} confirmed", at_s, "") for share, at_s in shares]


def _counted(servers: int) -> str:
    return f"{servers:,} server{'s' * (servers != 1)}"
