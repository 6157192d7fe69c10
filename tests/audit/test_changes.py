"""An audit with changes finds nothing, and finds each break planted in its record."""

import asyncio

import pytest

from tests.audit import change_promises
from tests.audit.change_run import record_run

pytestmark = pytest.mark.full
LATER = {"sent_s": 1e6, "t_s": 1e6 + 1}


def first(record, what):
    return record.of(what, status=200)[0]


def revoked_token_served(record):
    record.changes.append(first(record, "use") | LATER | {"id": "grid", "reply": {"shown": True}})


def good_token_refused(record):
    record.changes.append(first(record, "use") | LATER | {"id": "second-grid", "status": 401})


def second_claimant(record):
    call = first(record, "enrol")
    record.changes.append(call | {"body": call["body"] | {"claim": "another"}})


def keys_of_another(record):
    first(record, "enrol")["reply"]["name"] = "another"


def enrolled_too_late(record):
    record.changes.append(first(record, "enrol") | LATER)


def older_inventory(record):
    record.changes.append(first(record, "site") | LATER | {"reply": {"number": -1}})


def two_inventories(record):
    record.changes.append(first(record, "site") | {"mark": 0})


def two_terms(record):
    first(record, "book")["reply"]["request"]["hold_s"] += 1


def amended_target_missed(record):
    record.spells.clear()
    record.meter.watts()[:] = record.meter.watts(2)[:] = 1e9


BREAKS = (
    (change_promises.tokens, revoked_token_served),
    (change_promises.tokens, good_token_refused),
    (change_promises.enrolments, second_claimant),
    (change_promises.enrolments, keys_of_another),
    (change_promises.enrolments, enrolled_too_late),
    (change_promises.inventories, older_inventory),
    (change_promises.inventories, two_inventories),
    (change_promises.revisions, two_terms),
    (change_promises.windows, amended_target_missed),
)


def uncaught(folder):
    for rule, spoil in BREAKS:
        spoil(record := change_promises.Record.read(folder))
        if not list(rule(record)):
            yield spoil.__name__


def test_a_minute_of_changes_and_faults_breaks_no_promise(tmp_path):
    asyncio.run(record_run(1, 1, tmp_path))
    record = change_promises.Record.read(tmp_path)
    assert record.meter.t_s.tolist() == sorted(record.meter.t_s)
    assert change_promises.check(record) == []
    assert list(uncaught(tmp_path)) == []
