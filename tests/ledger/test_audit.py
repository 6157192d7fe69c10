from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from wattlease.ledger import entries
from wattlease.ledger.records import State
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.replication.access import EnrolmentOpened, NodeEnrolled
from wattlease.replication.audit import KEPT_LINES, SPARE_LINES

AT = datetime(2030, 1, 1, tzinfo=UTC)
NAMES = [f"n{number}" for number in range(KEPT_LINES + SPARE_LINES)]
OPENED = EnrolmentOpened("hash", tuple(NAMES), AT + timedelta(days=1))
ENROLMENTS = [NodeEnrolled("hash", name, "claim") for name in NAMES]
NOTES = [entries.Noted("checkpoint asked", name) for name in NAMES]


def after(changes, format=4, ledger=None):
    ledger = ledger or Ledger(State())
    for change in changes:
        ledger.apply(msgspec.msgpack.encode(entries.Record(format, AT, "operator", change)))
    return ledger


def subjects(ledger, action):
    return [line.subject for line in ledger.state.audit if line.action == action]


def test_enrolling_a_large_site_leaves_the_rest_of_the_audit_record():
    ledger = after([NOTES[0], OPENED, *ENROLMENTS])
    assert subjects(ledger, "checkpoint asked") == ["n0"]
    assert subjects(ledger, "node enrolled") == NAMES[-KEPT_LINES:]


def test_other_lines_are_bounded_too_and_leave_the_enrolments():
    ledger = after([OPENED, ENROLMENTS[0], *NOTES])
    assert subjects(ledger, "checkpoint asked")[-KEPT_LINES:] == NAMES[-KEPT_LINES:]
    assert len(ledger.state.audit) <= KEPT_LINES + 2
    assert subjects(ledger, "node enrolled") == ["n0"]


@pytest.mark.parametrize("format", [1, 4])
def test_a_controller_that_starts_from_a_snapshot_forgets_the_same_lines(format):
    ledger = after([OPENED, *ENROLMENTS[:50], *NOTES[:-10]], format)
    restarted = Ledger(decode(encode(ledger.state)))
    for each in (ledger, restarted):
        after(NOTES[: SPARE_LINES + 20], ledger=each)
    assert restarted.state.audit == ledger.state.audit
