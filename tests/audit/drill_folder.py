"""Check a drill's record from its definitions, with none of the drill's own checks.

    python -m tests.audit.drill_folder DIR SCENARIO

A finding whose rule is `note` marks a place where another reading of the wording would differ.
"""

import sys
from dataclasses import dataclass
from math import floor, inf
from pathlib import Path

import numpy as np

from tests.audit import plant
from tests.audit.plant import Meter, of_type
from wattlease_lab.scenario.files import read_tables

COLUMNS = "t_s,site_w,work_rate,work_full,paused_servers,paused_unpausable,off_servers"
FIELDS = {
    "event_sent": "id start_s deadline_s hold_s hall",
    "event_answer": "id result baseline_mw",
    "event_cancelled": "id",
    "status_read": "sent_s event_ids",
    "fault": "kind target names phase",
    "instance_start": "job instance progress_s pausable",
    "instance_stop": "job instance progress_s why",
    "checkpoint_ack": "job instance progress_s stores",
    "checkpoint_rejected": "job instance",
    "copies_audit": "lost single",
}
LATE_S = 0.5
"""How long after its time in the scenario a request or a fault may come."""


@dataclass
class Event:
    sent: dict
    answer: dict
    cancelled_s: float

    @property
    def accepted(self):
        return self.answer["result"] == "accepted"

    @property
    def due_s(self):
        return self.sent["start_s"] + self.sent["deadline_s"]

    @property
    def end_s(self):
        return min(self.due_s + self.sent["hold_s"], self.cancelled_s)


def events_of(lines):
    answers = {line["id"]: line for line in of_type(lines, "event_answer")}
    cancels = {line["id"]: line["t_s"] for line in of_type(lines, "event_cancelled")}
    return {
        line["id"]: Event(line, answers[line["id"]], cancels.get(line["id"], inf))
        for line in of_type(lines, "event_sent")
        if line["id"] in answers
    }


def servers_of(scenario):
    return sum(kind["count"] for kind in scenario["server_types"])


def meter_form(meter, scenario):
    halls = [f"hall{hall}_w" for hall in range(scenario["site"].get("halls", 3))]
    wanted, t_s = [*COLUMNS.split(","), *halls], meter.t_s
    if list(meter.columns)[: len(wanted)] != wanted:
        yield "record", f"the meter's columns are {list(meter.columns)}"
    if t_s[0] > 0.05 or t_s[-1] < scenario["duration_s"] - 0.05:
        yield "record", f"the meter runs from {t_s[0]} to {t_s[-1]} s"
    gaps_s = np.diff(t_s)
    if gaps_s.mean() > 0.05 or gaps_s.min() < 0:
        yield "record", "the meter's samples are too few, or out of order"
    if gaps_s.max() > 0.1 or gaps_s.min() == 0:
        yield "note", f"the meter's gaps are from {gaps_s.min():.4f} to {gaps_s.max():.3f} s"
    if not np.allclose(sum(meter.columns[hall] for hall in halls), meter.watts(), rtol=1e-4):
        yield "record", "the halls do not add up to the site"


def history_form(lines, scenario):
    for line in lines:
        wanted = FIELDS.get(line["type"], "").split()
        if line["type"] == "event_answer":
            wanted += ["target_mw"] if line["result"] == "accepted" else ["feasible_mw", "reason"]
        if any(key not in line or (line[key] is None and key != "hall") for key in wanted):
            yield "record", f"{line} lacks a field"
        if line["type"] == "event_sent" and ("drop_mw" in line) == ("limit_mw" in line):
            yield "record", f"{line} needs one of drop_mw and limit_mw"
    if lines[-1]["type"] != "copies_audit":
        yield "record", "the last line is not the audit of copies"
    if (np.diff([line["t_s"] for line in lines]) < 0).any():
        yield "note", "the history is not in order of time"
    running = sum(job["count"] for job in scenario.get("jobs", []) if "arrive_s" not in job)
    listed = sum(line["t_s"] == 0 for line in of_type(lines, "instance_start"))
    if listed != running:
        yield "record", f"{listed} of {running} running jobs are listed at 0"
    if (reads := len(of_type(lines, "status_read"))) < 5 * scenario["duration_s"]:
        yield "note", f"only {reads / scenario['duration_s']:.1f} status reads a second succeeded"


def requests(events, scenario):
    for asked in scenario.get("events", []):
        if (event := events.get(asked["id"])) is None:
            yield "record", f"{asked['id']} has no answer"
            continue
        start_s = asked["at_s"] + asked.get("notice_s", 0)
        if abs(event.sent["t_s"] - asked["at_s"]) > LATE_S:
            yield "record", f"{asked['id']} was sent at {event.sent['t_s']} s"
        if abs(event.sent["start_s"] - start_s) > 0.05:
            yield "record", f"{asked['id']} starts at {event.sent['start_s']}, not {start_s} s"
        if asked.get("expect") == ("refuse" if event.accepted else "accept"):
            yield "expect", str(event.answer)
        if not event.accepted and asked.get("take_offer") and event.answer["feasible_mw"] > 0:
            offer = events.get(f"{asked['id']}-offer")
            if not (offer and offer.accepted):
                yield "offer", f"{event.answer} and then {offer and offer.answer}"
            event = offer or event
        if event.accepted and "cancel_s" in asked and event.cancelled_s == inf:
            yield "record", f"{event.sent['id']} was never cancelled"


def faults(lines, events, scenario):
    begun = [line for line in of_type(lines, "fault") if line["phase"] == "begin"]
    for fault in scenario.get("faults", []):
        name = fault.get("on_accept")
        causes = [events[key] for key in (name, f"{name}-offer") if key in events]
        times_s = [event.answer["t_s"] for event in causes if event.accepted]
        for at_s in times_s if name else [fault["at_s"]]:
            yield from _fault_fired(fault, at_s, begun, scenario)


def _fault_fired(fault, at_s, begun, scenario):
    alike = [
        line
        for line in begun
        if (line["kind"], line["target"]) == (fault["kind"], fault["target"])
        and abs(line["t_s"] - at_s) <= LATE_S
    ]
    count = fault.get("count", 1)
    if "share" in fault:
        count = floor(fault["share"] * servers_of(scenario) + 1e-9)
    if not alike:
        yield "record", f"{fault} did not fire at {at_s:.2f} s"
    elif fault["target"] == "agent" and all(len(line["names"]) != count for line in alike):
        yield "record", f"{fault} did not hit {count} servers"


def windows(meter, events):
    for name, event in events.items():
        if not event.accepted:
            continue
        sent, hall = event.sent, event.sent["hall"]
        baseline_w, target_w = event.answer["baseline_mw"] * 1e6, event.answer["target_mw"] * 1e6
        asked_w = (
            baseline_w - sent["drop_mw"] * 1e6 if "drop_mw" in sent else sent["limit_mw"] * 1e6
        )
        if abs(asked_w - target_w) > 1:
            yield "target", f"{name} asked for {asked_w:.0f} W and was promised {target_w:.0f}"
        late_s = plant.over_target(meter, hall, target_w, event.due_s, event.end_s)
        if len(late_s):
            yield "deadline", f"{name}, due at {event.due_s:.2f}, is over from {late_s[[0, -1]]} s"
        inside_w = meter.watts(hall)[meter.between(event.due_s, event.end_s)]
        if len(inside_w) and inside_w.mean() > target_w:
            yield "delivery", f"{name}: mean {inside_w.mean():.0f} W, target {target_w:.0f} W"
        elif len(inside_w) and baseline_w > target_w and len(events) == 1:
            delivery = (baseline_w - inside_w.mean()) / (baseline_w - target_w)
            if delivery > 1.25:
                yield "note", f"{name} delivers {delivery:.0%}"


def _recovered_s(meter, after_s):
    back = meter.columns["work_rate"] >= 0.99 * meter.columns["work_full"]
    return meter.t_s[back & (meter.t_s >= after_s)].min(initial=inf)


def _true_baseline_w(meter, event, earlier, begins, tail_s):
    free = meter.t_s < event.sent["t_s"]
    for other in earlier:
        free &= ~meter.between(begins(other), _recovered_s(meter, other.end_s) + tail_s)
    spans_s = np.gradient(meter.t_s)[free][::-1]
    last = np.cumsum(spans_s) <= 10
    watts = meter.watts(event.sent["hall"])[free][::-1]
    return np.average(watts[last], weights=spans_s[last]) if last.any() else inf


def baselines(meter, events, scenario):
    """The plainest reading holds a scope from an event's start until its recovery."""
    allowed = 0.005 if servers_of(scenario) >= 1000 else 0.01
    beginnings = (lambda it: it.sent["start_s"], lambda it: it.sent["t_s"])
    for name, event in events.items():
        earlier = [
            other
            for other in events.values()
            if other.accepted
            and other.sent["t_s"] < event.sent["t_s"]
            and len({other.sent["hall"], event.sent["hall"]} - {None}) < 2
        ]
        stated_w = event.answer["baseline_mw"] * 1e6
        errors = [
            stated_w / _true_baseline_w(meter, event, earlier, begins, tail_s) - 1
            for begins in beginnings
            for tail_s in (0, 3)
        ]
        if abs(errors[0]) > allowed:
            rule = "baseline" if min(map(abs, errors)) > allowed else "note"
            yield rule, f"{name}'s baseline is off by {[f'{each:.2%}' for each in errors]}"


def reads(lines, events):
    known_s = {name: event.answer["t_s"] for name, event in events.items() if event.accepted}
    for read in sorted(of_type(lines, "status_read"), key=lambda line: line["t_s"]):
        shown = set(read["event_ids"])
        for name in {name for name, t_s in known_s.items() if t_s < read["sent_s"]} - shown:
            yield "reads", f"a read sent at {read['sent_s']:.3f} s lacks {name}"
        for name in shown:
            if name in events and not events[name].accepted:
                yield "reads", f"a read at {read['t_s']:.3f} s shows {name}, which was refused"
            known_s[name] = min(known_s.get(name, inf), read["t_s"])


def check(folder, scenario_file):
    scenario = {"site": {}} | read_tables(Path(scenario_file))
    meter = Meter.read(Path(folder, "meter.csv"))
    lines = plant.read_lines(Path(folder, "history.jsonl"))
    events = events_of(lines)
    return [
        *meter_form(meter, scenario),
        *history_form(lines, scenario),
        *requests(events, scenario),
        *faults(lines, events, scenario),
        *windows(meter, events),
        *baselines(meter, events, scenario),
        *reads(lines, events),
        *plant.ramp(meter, lines, scenario["site"].get("ramp_mw_per_s", 1.0)),
        *plant.jobs(meter, lines),
    ]


def broken(findings):
    return [finding for finding in findings if finding[0] != "note"]


def main(folder, scenario_file):
    findings = check(folder, scenario_file)
    for rule, message in findings[:30]:
        print(f"{rule}: {message}")
    print(f"{folder}: {len(broken(findings))} broken")
    return 1 if broken(findings) else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
