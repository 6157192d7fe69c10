"""A short audit of a real cluster finds nothing, and finds each break planted in its record."""

import asyncio
import copy

import pytest

from tests.audit import plant, promises
from tests.audit.run import record_run

pytestmark = pytest.mark.full


def stale_status(record):
    record.answered("status")[-1]["reply"]["accepted_ids"] = []


def forgotten_event(record):
    shown = record.answered("submit")[0]
    record.calls.append(shown | {"what": "show", "status": 404, "sent_s": 1e6, "t_s": 1e6 + 1})


def second_answer(record):
    again = copy.deepcopy(record.answered("submit")[0])
    again["reply"]["baseline_mw"] += 1e-6
    record.calls.append(again)


def conflict_taken(record):
    record.answered("submit")[0]["body"]["hold_s"] += 1


def reader_submits(record):
    record.answered("submit")[0]["role"] = "read"


def older_checkpoint(record):
    call = next(it for it in record.answered("job show") if it["reply"]["state"] == "running")
    later = call | {"sent_s": 1e6, "t_s": 1e6 + 1}
    record.calls.append(later | {"reply": call["reply"] | {"token": 0, "checkpoint": None}})


def missed_target(record):
    record.spells.clear()
    record.meter.watts()[:] = 1e9
    record.meter.watts(0)[:] = record.meter.watts(1)[:] = 1e9


def steep_rise(record):
    record.spells.clear()
    record.meter.watts()[-1] += record.site["ramp_mw_per_s"] * 2e6


def everything_cut(record):
    spell = {"kind": "cut", "names": record.site["controllers"], "wild": True}
    record.spells.append(spell | {"asked_s": -20, "begin_s": -20, "end_s": 5})


def two_instances(record):
    first = plant.of_type(record.lines, "instance_start")[0]
    record.lines.append(first | {"instance": 10**6})


def one_copy(record):
    del plant.of_type(record.lines, "checkpoint_ack")[0]["stores"][1:]


BREAKS = (
    ("stale", stale_status),
    ("stale", forgotten_event),
    ("stale", older_checkpoint),
    ("same answer", second_answer),
    ("same answer", conflict_taken),
    ("roles", reader_submits),
    ("target", missed_target),
    ("ramp", steep_rise),
    ("lease", everything_cut),
    ("quorum", everything_cut),
    ("instances", two_instances),
    ("copies", one_copy),
)


def uncaught(folder):
    for rule, spoil in BREAKS:
        record = promises.Record.read(folder)
        spoil(record)
        if rule not in {each for each, _ in promises.check(record)}:
            yield rule, spoil.__name__


def test_a_minute_of_clients_and_faults_breaks_no_promise(tmp_path):
    asyncio.run(record_run(1, 1, tmp_path))
    assert promises.check(promises.Record.read(tmp_path)) == []
    assert list(uncaught(tmp_path)) == []
