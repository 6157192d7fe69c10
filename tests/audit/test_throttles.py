"""Short audits of throttled jobs find nothing, and find each break planted in their records."""

import asyncio
import copy

import pytest

from tests.audit import (
    change_promises,
    plant,
    real_promises,
    real_run,
    throttle_promises,
    throttle_run,
)

pytestmark = pytest.mark.full


def _an_event(record):
    return next(iter(throttle_promises.last_views(record).values()))


def _a_job(record):
    return next(it for it in record.answered("job show") if it["reply"]["checkpoint"])


def timed_out(record):
    plant.of_type(record.lines, "instance_stop")[0]["why"] = "timeout"


def kept_though_over(record):
    _an_event(record)["verdict"] = "kept"
    for column in ("site_w", "hall1_w"):
        record.meter.columns[column][:] = 1e9


def missed_though_under(record):
    _an_event(record)["verdict"] = "missed"
    for column in ("site_w", "hall1_w"):
        record.meter.columns[column][:] = 0


def never_judged(record):
    _an_event(record)["verdict"] = "pending"


def failed_early(record):
    job = _a_job(record)["reply"]
    job["state"], job["spec"]["time_limit_s"] = "failed", 1000


def shown_then_lost(record):
    call = _a_job(record)
    call["reply"]["checkpoint"]["progress_s"] = 1e6
    start = plant.of_type(record.lines, "instance_start")[0]
    record.lines.append(start | {"job": call["id"], "t_s": call["t_s"] + 1})


def left_frozen(record):
    record.meter.columns["paused_servers"][:] = 1


def leader_failed(record):
    record.answered("status")[0]["reply"]["leader_fault"] = "it failed once"


BREAKS = (
    ("timeout", timed_out),
    ("verdict", kept_though_over),
    ("verdict", missed_though_under),
    ("verdict", never_judged),
    ("failed", failed_early),
    ("progress", shown_then_lost),
    ("released", left_frozen),
    ("errors", leader_failed),
)


def uncaught(folder):
    def found_after(spoil):
        spoil(record := change_promises.Record.read(folder))
        return {rule for check in throttle_promises.RULES for rule, _ in check(record)}

    return [spoil.__name__ for rule, spoil in BREAKS if rule not in found_after(spoil)]


def test_throttled_jobs_under_aimed_faults_break_no_promise(tmp_path):
    asyncio.run(throttle_run.record_run(1, 0.5, tmp_path, scale=4))
    assert throttle_promises.check(change_promises.Record.read(tmp_path)) == []
    assert uncaught(tmp_path) == []


def _longest(diaries):
    return max(diaries, key=lambda diary: len(diary.lines))


def _erase(diaries, what, silent):
    diary = _longest(diaries)
    first_s = diary.lines[0][0]
    diary.lines = [it for it in diary.lines if it[1] not in what or not silent(it[0] - first_s)]


def long_stall(diaries):
    _erase(diaries, ("beat",), lambda t_s: 3 < t_s < 5.1)


def thin_share(diaries):
    _erase(diaries, ("beat",), lambda t_s: t_s % 2.2 > 0.3)


def no_step(diaries):
    _erase(diaries, ("step", "save"), lambda t_s: 5 < t_s < 8.1)


def second_instance(diaries):
    diaries.append(copy.copy(_longest(diaries)))
    diaries[-1].token += 1


def started_from_nothing(diaries):
    diaries.append(real_promises.Diary(_longest(diaries).job, 10**6, 0, [(1e6, "start", 0)]))


def never_thawed(diaries):
    for diary in diaries:
        diary.lines = [line for line in diary.lines if line[1] != "step"]


REAL_BREAKS = (
    ("stall", long_stall),
    ("share", thin_share),
    ("timeout", no_step),
    ("instances", second_instance),
    ("progress", started_from_nothing),
    ("released", never_thawed),
)


def uncaught_in_diaries(record, folder):
    for rule, spoil in REAL_BREAKS:
        diaries = real_promises.read_diaries(folder / "diaries", record.site["zero"])
        spoil(diaries)
        if rule not in {each for each, _ in real_promises.check(record, diaries)}:
            yield rule, spoil.__name__


def test_real_programs_keep_running_while_their_agents_are_hit(tmp_path):
    asyncio.run(real_run.record_run(1, 0.6, tmp_path))
    record = change_promises.Record.read(tmp_path)
    diaries = real_promises.read_diaries(tmp_path / "diaries", record.site["zero"])
    assert any(it["reply"]["sliced"] for it in record.answered("job show"))
    assert real_promises.check(record, diaries) == []
    assert list(uncaught_in_diaries(record, tmp_path)) == []
