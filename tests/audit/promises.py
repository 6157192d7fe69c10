"""Checks what clients sent and got back, and the plant's truth, against each promise."""

import json
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate
from math import inf

from tests.audit import plant
from tests.audit.faults import AILMENTS

SELF_CAP_S = 9.25
RETRY_S = 2.5
MAY = {
    "read": {"status", "show", "job show", "ready", "throttled"},
    "grid": {"status", "show", "submit", "cancel"},
    "stranger": set(),
}
FINISHED = ("done", "cancelled")
"""A failed job keeps its checkpoint, and is final until a client restarts it."""
ANSWER = ("request", "result", "baseline_mw", "target_mw", "feasible_mw", "reason", "start", "due")


@dataclass
class Record:
    site: dict
    calls: list
    spells: list
    draws: list
    """Times, each with the servers that were drawing more than their safe cap."""
    lines: list
    meter: plant.Meter

    @classmethod
    def read(cls, folder):
        return cls(
            **json.loads((folder / "audit.json").read_text()),
            lines=plant.read_lines(folder / "plant.jsonl"),
            meter=plant.Meter.read(folder / "meter.csv"),
        )

    def answered(self, *whats):
        return [call for call in self.calls if call["what"] in whats and call["status"] == 200]

    def first_sent_s(self, what):
        """By id, counting only calls whose role may do it."""
        times_s = defaultdict(lambda: inf)
        for call in self.calls:
            if call["what"] == what and _may(call):
                times_s[call["id"]] = min(times_s[call["id"]], call["sent_s"])
        return times_s

    def views(self):
        for call in self.answered("submit", "show", "cancel", "status"):
            for view in call["reply"].get("events", [call["reply"]]):
                yield call, view

    def seconds(self, calendar):
        return datetime.fromisoformat(calendar).timestamp() - self.site["zero"]

    def wild(self, begin_s, end_s):
        return any(
            it["wild"] and it["asked_s"] < end_s and it["end_s"] > begin_s for it in self.spells
        )


def _may(call):
    return call["role"] == "operator" or call["what"] in MAY[call["role"]]


def _brief(call):
    return f"{call['what']} {call['id'] or ''} at {call['controller']}, {call['sent_s']:.3f} s"


def roles(record):
    for call in record.calls:
        denial = 401 if call["role"] == "stranger" else 403
        if call["status"] and (call["status"] == denial) == _may(call):
            yield "roles", f"{call['role']} got {call['status']} for {_brief(call)}"
        if call["status"] == 500 or (call["status"] == 400 and call["what"] == "submit"):
            yield "errors", f"{_brief(call)}: {call['reply']}"


def _is_body(request, body):
    def plain(fields):
        start = datetime.fromisoformat(fields["start"])
        return {key: value for key, value in fields.items() if value is not None} | {"start": start}

    return plain(request) == plain(body)


def same_answer(record):
    first = {}
    for call, view in record.views():
        if any(first.setdefault(view["id"], view)[key] != view[key] for key in ANSWER):
            yield "same answer", f"{_brief(call)} got {view}, and another got {first[view['id']]}"
    for call in record.calls:
        if call["what"] != "submit" or call["status"] not in (200, 409) or call["id"] not in first:
            continue
        if _is_body(first[call["id"]]["request"], call["body"]) != (call["status"] == 200):
            yield "same answer", f"{_brief(call)} got {call['status']}"
    specs = {}
    for call in record.answered("job submit"):
        if specs.setdefault(call["id"], call["body"]) != call["body"]:
            yield "same answer", f"{_brief(call)} was taken with two bodies"


def _sightings(record):
    """Each is a key, a level that may only grow, and the call that showed it."""
    accepted = {view["id"] for _, view in record.views() if view["result"] == "accepted"}
    restarted_s = record.first_sent_s("job restart")
    for call, view in record.views():
        yield ("event", view["id"]), 1, call
        yield ("cancelled", view["id"]), view["state"] == "cancelled", call
    for call in record.answered("status"):
        yield "term", call["reply"]["term"], call
        shown = set(call["reply"]["accepted_ids"])
        yield from ((("event", name), name in shown, call) for name in accepted | shown)
    for call in record.calls:
        kind = "job" if call["what"].startswith("job") else "event"
        if call["status"] in (404, 409):
            yield (kind, call["id"]), call["status"] == 409, call
        elif call["status"] == 200 and kind == "job":
            job, name = call["reply"], call["id"]
            yield ("job", name), 1, call
            yield ("finished", name), job["state"] in FINISHED, call
            if call["t_s"] < restarted_s[name]:
                yield ("over", name), job["state"] in (*FINISHED, "failed"), call
            yield ("token", name), job["token"], call
            if job["state"] not in FINISHED:
                saved = job["checkpoint"] or {"number": 0, "progress_s": 0}
                yield ("checkpoint", name), saved["number"], call
                yield ("progress", name), saved["progress_s"], call


def linearizable(record):
    """All of this state only grows, so no call may see less than one that ended before it began."""
    by_key = defaultdict(list)
    for key, level, call in _sightings(record):
        by_key[key].append((call, level))
    for key, seen in by_key.items():
        seen.sort(key=lambda it: it[0]["t_s"])
        ends_s = [call["t_s"] for call, _ in seen]
        highest = list(accumulate((level for _, level in seen), max))
        for call, level in seen:
            if (before := bisect_left(ends_s, call["sent_s"])) and level < highest[before - 1]:
                yield "stale", f"{_brief(call)} saw {key} at {level}, after {highest[before - 1]}"


def caused(record):
    submitted_s, cancelled_s = record.first_sent_s("submit"), record.first_sent_s("cancel")
    for call, view in record.views():
        if call["t_s"] < submitted_s[view["id"]]:
            yield "uncaused", f"{_brief(call)} saw {view['id']}, which nobody who may had sent"
        if view["state"] == "cancelled" and call["t_s"] < cancelled_s[view["id"]]:
            yield "uncaused", f"{_brief(call)} saw {view['id']} cancelled by nobody who may"
        if call["what"] == "cancel" and view["state"] not in ("cancelled", "ended", "refused"):
            yield "stale", f"{_brief(call)} left it {view['state']}"


def _down(record, name, begin_s, end_s):
    return any(
        name in it["names"] and it["begin_s"] <= begin_s and end_s <= it["end_s"]
        for it in record.spells
    )


def _no_quorum(record, begin_s, end_s):
    names = record.site["controllers"]
    return sum(_down(record, name, begin_s, end_s) for name in names) > len(names) / 2


def quorum(record):
    for call in record.answered("status", "show", "submit", "cancel", "job show"):
        span_s = call["sent_s"], call["t_s"]
        if _down(record, call["controller"], *span_s) or _no_quorum(record, *span_s):
            yield "quorum", f"{_brief(call)} was answered without a quorum"


def targets(record):
    """Once a target is reached it must hold through anything, so only its approach is excused."""
    sent_s, cancelled_s = record.first_sent_s("submit"), record.first_sent_s("cancel")
    for name, view in {view["id"]: view for _, view in record.views()}.items():
        request, due_s = view["request"], record.seconds(view["due"])
        if record.wild(sent_s[name.removesuffix("-offer")], due_s):
            continue
        if view["result"] == "refused":
            if name.endswith("-offer"):
                yield "offer", f"{name} at {sent_s[name]:.2f} s was refused: {view}"
            continue
        span_s = due_s, min(due_s + request["hold_s"], cancelled_s[name])
        target_w = view["target_mw"] * 1e6
        if len(late_s := plant.over_target(record.meter, request["hall"], target_w, *span_s)):
            yield "target", f"{name}, due at {due_s:.2f}, is over from {late_s[[0, -1]]} s"
        inside_w = record.meter.watts(request["hall"])[record.meter.between(*span_s)]
        if len(inside_w) and inside_w.mean() > target_w:
            yield "delivery", f"{name}: mean {inside_w.mean():.0f} W, target {target_w:.0f} W"


def leaseless(record, t_s, for_s):
    span_s, site = (t_s - for_s, t_s), record.site
    if _no_quorum(record, *span_s) or all(_down(record, it, *span_s) for it in site["relays"]):
        return set(site["servers"])
    throughout = (it for it in record.spells if it["begin_s"] <= span_s[0] and t_s <= it["end_s"])
    down = {name for it in throughout if it["kind"] not in AILMENTS for name in it["names"]}
    return down.intersection(site["servers"])


def self_capping(record):
    """Two ignored caps in a row hit 1 server in 1,100, and four hit 1 in a million."""
    for t_s, above in record.draws:
        for for_s, allowed in ((SELF_CAP_S, 2), (SELF_CAP_S + 2 * RETRY_S, 0)):
            if len(late := leaseless(record, t_s, for_s) & set(above)) > allowed:
                yield "lease", f"at {t_s:.2f} s, {sorted(late)[:5]} are uncapped after {for_s} s"


def kept_copies(record):
    """The plant cannot know of a job that was cancelled between two instances."""
    changes = plant.of_type(record.lines, "instance_start", "instance_stop")
    last = {line["job"]: line for line in sorted(changes, key=lambda line: line["t_s"])}
    between = {job for job, line in last.items() if line.get("why", "done") != "done"}
    cancelled = between & set(record.first_sent_s("job cancel"))
    if record.site["lost"] > len(cancelled):
        yield "copies", f"{record.site['lost']} checkpoints are on no disk; cancelled: {cancelled}"
    for call in record.answered("status"):
        if call["reply"]["lost_copies"]:
            yield "copies", f"{_brief(call)} reports a lost checkpoint"


def check(record):
    crashes = [
        {"type": "fault", "kind": it["kind"], "phase": "end", "t_s": it["end_s"]}
        for it in record.spells
    ]
    rules = (roles, same_answer, linearizable, caused, quorum, targets, self_capping, kept_copies)
    return [
        *(finding for rule in rules for finding in rule(record)),
        *plant.ramp(record.meter, crashes, record.site["ramp_mw_per_s"]),
        *plant.jobs(record.meter, sorted(record.lines, key=lambda line: line["t_s"])),
        *(("process", problem) for problem in record.site["problems"]),
    ]
