"""What is promised of throttles, verdicts, failures and time limits, against the plant's truth."""

from math import inf

from tests.audit import change_promises, plant

FINAL = ("kept", "missed", "unknown")
FREE_SPEED = 0.9
"""A job that runs freely still loses a little to its checkpoints and to a cap at its usual peak."""


def last_views(record):
    return {call["id"]: call["reply"] for call in record.of("outcome", status=200)}


def _stops(record):
    return plant.of_type(record.lines, "instance_stop")


def timeouts(record):
    for line in _stops(record):
        if line["why"] == "timeout":
            yield "timeout", f"{line}"


def truth(record, view):
    """Whether any sample was over the limit, and whether the mean was over what was owed."""
    hall, over, excess_w = view["request"]["hall"], False, 0.0
    for part in view["targets"]:
        since_s = record.seconds(part["since"])
        span_s = since_s, record.seconds(part["until"]) - change_promises.CALENDAR_S
        target_w = part["target_mw"] * 1e6
        over |= len(plant.over_target(record.meter, hall, target_w, *span_s)) > 0
        excess_w += (record.meter.watts(hall)[record.meter.between(*span_s)] - target_w).sum()
    return over, excess_w > 0


def verdicts(record):
    last = last_views(record)
    for name, view in last.items():
        over, short = truth(record, view)
        if view["verdict"] not in FINAL:
            yield "verdict", f"{name} is still {view['verdict']}"
        elif view["verdict"] == ("kept" if over or short else "missed"):
            yield "verdict", f"{name} is called {view['verdict']}: {over=}, {short=}"
    for call, view in record.views():
        if view["verdict"] in FINAL and view["verdict"] != last.get(view["id"], view)["verdict"]:
            yield "verdict", f"{view['id']} was {view['verdict']} at {call['t_s']:.2f} s"


def _job_views(record):
    for call in record.calls:
        if call["what"].startswith("job") and call["status"] == 200:
            yield call, call["reply"]
    for call in record.of("jobs", status=200):
        yield from ((call, job) for job in call["reply"]["items"])


def failures(record):
    jobs = (job for _, job in _job_views(record) if job["state"] == "failed")
    return {(job["id"], job["token"]): job for job in jobs}


def failed_jobs(record):
    """No program here fails by itself, so only a time limit that it has had in full may fail it."""
    began = {
        (it["job"], it["instance"]): it for it in plant.of_type(record.lines, "instance_start")
    }
    ended = {(it["job"], it["instance"]): it for it in _stops(record)}
    for key, job in failures(record).items():
        limit_s = job["spec"].get("time_limit_s", inf)
        worked_s = ended[key]["progress_s"] - began[key]["progress_s"] if key in ended else 0
        if worked_s < FREE_SPEED * limit_s:
            yield "failed", f"{key} failed after {worked_s:.1f} s of {limit_s}: {job['why']}"


def shown_checkpoints(record):
    return behind_what_was_shown(record, plant.of_type(record.lines, "instance_start"))


def behind_what_was_shown(record, lines):
    """What a client was shown counts as acknowledged, though the job may never have heard."""
    starts = {}
    for line in lines:
        starts.setdefault(line["job"], []).append(line)
    for call, job in _job_views(record):
        saved_s = (job["checkpoint"] or {"progress_s": 0})["progress_s"]
        for line in starts.get(job["id"], ()):
            if line["t_s"] > call["t_s"] and line["progress_s"] < saved_s - plant.ROUNDING_S:
                yield "progress", f"{line} is behind {saved_s}, shown at {call['t_s']:.2f} s"


def released(record):
    """Status said at the end that no server was paused."""
    last_s = record.meter.t_s[-1]
    stopped = record.meter.columns["paused_servers"][record.meter.between(last_s - 0.3, last_s)]
    if stopped.all():
        yield "released", f"{stopped.min():.0f} servers are still stopped at the end"


def governed(record):
    for call in record.answered("status"):
        if fault := call["reply"]["leader_fault"]:
            yield "errors", f"the leader could not govern at {call['t_s']:.2f} s: {fault}"


RULES = (timeouts, verdicts, failed_jobs, shown_checkpoints, released, governed)


def check(record):
    return [*change_promises.check(record), *(found for rule in RULES for found in rule(record))]
