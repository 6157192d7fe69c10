"""Checks the record of tokens, enrolments, amendments and inventories against the manual."""

from collections import defaultdict
from math import inf

from tests.audit import plant, promises

CALENDAR_S = 0.05
"""Allowed between the record's clock and the controllers' calendar."""


class Record(promises.Record):
    """An amended event has many answers, so the rules for the others leave it out."""

    @property
    def changes(self):
        return self.site["changes"]

    def views(self):
        return (it for it in super().views() if not it[1]["id"].startswith("amended"))

    def of(self, *whats, status=None):
        found = (call for call in self.changes if call["what"] in whats)
        return [call for call in found if status in (None, call["status"])]

    def earliest(self, key, *whats, status=None):
        times_s = defaultdict(lambda: inf)
        for call in self.of(*whats, status=status):
            times_s[call["id"]] = min(times_s[call["id"]], call[key])
        return times_s


def _brief(call):
    where = f"{call['controller']}, {call['sent_s']:.3f} s"
    return f"{call['what']} {call['id']} {call['path']} at {where} got {call['status']}"


def errors(record):
    for call in record.changes:
        if call["status"] == 500 or (call["status"] == 503 and "a fault" in str(call["reply"])):
            yield "errors", f"{_brief(call)}: {call['reply']}"
    for call in record.of("create", "revoke", "apply", "amend", "enrol", "site", status=200):
        if promises._no_quorum(record, call["sent_s"], call["t_s"]):
            yield "quorum", _brief(call)


def tokens(record):
    made_s = record.earliest("t_s", "create", status=200)
    asked_s = record.earliest("sent_s", "revoke")
    revoked_s = record.earliest("t_s", "revoke", status=200)
    for call in record.of("use", "create"):
        name, served = call["id"], call["status"] == 200 and call["reply"].get("shown", True)
        if served and call["sent_s"] > revoked_s[name]:
            yield "revoked", f"{_brief(call)}, though revoked by {revoked_s[name]:.3f} s"
        if call["status"] == 401 and made_s[name] < call["sent_s"] < call["t_s"] < asked_s[name]:
            yield "token", f"{_brief(call)}, though it was good"


def enrolments(record):
    opened = {call["id"]: call for call in record.of("open", status=200)}
    closed_s = record.earliest("t_s", "close", status=200)
    revoked_s = record.earliest("t_s", "revoke", status=200)
    claims, tried_s = {}, {}
    for call in record.of("enrol"):
        token, name, claim = call["id"], call["body"]["name"], call["body"]["claim"]
        first_s, opening = tried_s.setdefault((token, name, claim), call["sent_s"]), opened[token]
        if call["status"] != 200:
            continue
        if claims.setdefault((token, name), claim) != claim:
            yield "one-time", f"{_brief(call)}: a second claimant has {name}"
        if name not in opening["body"]["names"] or call["reply"]["name"] != name:
            yield "scope", f"{_brief(call)}: the keys of {call['reply']['name']}, for {name}"
        if call["sent_s"] > min(closed_s[token], revoked_s[opening["maker"]]):
            yield "revoked", _brief(call)
        if first_s > record.seconds(opening["reply"]["expires_at"]) + CALENDAR_S:
            yield "expired", _brief(call)
    for call in record.of("enrol", status=409):
        if claims.get((call["id"], call["body"]["name"])) == call["body"]["claim"]:
            yield "one-time", f"{_brief(call)}, though it is the claimant"


def _never_back(what, seen):
    for call, level in seen:
        if any(other["t_s"] < call["sent_s"] and higher > level for other, higher in seen):
            yield "stale", f"{_brief(call)}, and {what} at {level}"


def inventories(record):
    seen = [(call, call["reply"]["number"]) for call in record.of("site", status=200)]
    answers = record.of("apply", status=200)
    refused = {call["mark"] for call in answers if call["reply"]["refusals"]}
    seen += [(call, call["reply"]["revision"]) for call in answers if call["mark"] not in refused]
    yield from _never_back("the inventory", seen)
    marks, over = {}, {call["mark"]: call["body"]["revision"] for call in record.of("apply")}
    for call, number in seen:
        if marks.setdefault(number, call["mark"]) != call["mark"]:
            yield "inventory", f"{_brief(call)}: revision {number} has two contents"
        if number and over.get(call["mark"]) != number - 1:
            yield "inventory", f"{_brief(call)}: revision {number} was not proposed as that"
        if call["mark"] in refused:
            yield "inventory", f"{_brief(call)}: revision {number} had been refused"


def _amended_views(record):
    by_id = defaultdict(list)
    for call in record.of("book", "read", "amend", status=200):
        by_id[call["id"]].append((call, call["reply"].get("event", call["reply"])))
    return by_id


def revisions(record):
    for name, seen in _amended_views(record).items():
        yield from _never_back(name, [(call, view["revision"]) for call, view in seen])
        terms = {}
        for call, view in seen:
            if terms.setdefault(view["revision"], view["request"]) != view["request"]:
                yield "amendment", f"{_brief(call)}: revision {view['revision']} has two terms"
        for call, _ in seen:
            body = call["body"]
            if call["what"] != "amend" or not (after := terms.get(body["revision"])):
                continue
            amounts = [key for key in ("drop_mw", "limit_mw") if key in body]
            taken = all(after[key] == body[key] for key in amounts)
            if amounts and taken != call["reply"]["accepted"]:
                yield "amendment", f"{_brief(call)}: {body} got {call['reply']}, and is {after}"


def _asked_spans(record, name, seen):
    """From the requests alone: each target, from when it is surely owed until it may not be."""
    views = {}
    for call, view in sorted(seen, key=lambda it: it[0]["t_s"]):
        views.setdefault(view["revision"], (call["t_s"], view))
    amendments = [call for call in record.of("amend") if call["id"] == name]
    for revision, (known_s, view) in views.items():
        request, due_s = view["request"], record.seconds(view["due"])
        own = [it["body"] for it in amendments if it["body"]["revision"] == revision]
        within_s = max((it.get("within_s", request["deadline_s"]) for it in own), default=0)
        later_s = [it["sent_s"] for it in amendments if it["body"]["revision"] > revision]
        end_s = min([due_s + request["hold_s"], *(later_s if revision + 1 in views else ())])
        target_mw = request["limit_mw"] or view["baseline_mw"] - request["drop_mw"]
        yield due_s if known_s < due_s else known_s + within_s, end_s, target_mw


def windows(record):
    """What was asked, and what the last answer says was owed, unless faults passed the budget."""
    for name, seen in _amended_views(record).items():
        last = max(seen, key=lambda it: it[0]["sent_s"])[1]
        if last["result"] == "refused":
            continue
        stated = [
            (record.seconds(it["since"]), record.seconds(it["until"]), it["target_mw"])
            for it in last["targets"]
        ]
        if last["state"] != "ended":
            stated = []
        for since_s, until_s, target_mw in (*stated, *_asked_spans(record, name, seen)):
            hall = last["request"]["hall"]
            span_s = since_s, min(until_s - CALENDAR_S, record.site["end_s"])
            late_s = plant.over_target(record.meter, hall, target_mw * 1e6, *span_s)
            if len(late_s) and last["verdict"] == "kept":
                yield "verdict", f"{name} is called kept, but is over from {late_s[[0, -1]]} s"
            if len(late_s) and not record.wild(since_s - 15, since_s):
                yield "target", f"{name}, owed from {since_s:.2f}, is over {late_s[[0, -1]]} s"


def check(record):
    rules = (errors, tokens, enrolments, inventories, revisions, windows)
    return [*promises.check(record), *(finding for rule in rules for finding in rule(record))]
