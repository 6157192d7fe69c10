# Enrolments pushed everything else out of the audit record

**Found by.** An independent model tester of the operator's tools.

**How it showed.** One rotation of keys at 7,000 servers enrols 21,000 times. No older line was left, so the rotation after a theft erased
what the thief had done.

**Cause.** All lines shared one bound of 20,000.

**Fix.** From format 4, enrolments and all other lines each keep their newest 20,000. Old ones go a thousand at a time, since finding them
reads the whole record.

**Test.** `tests/ledger/test_audit.py`.

**Cost.** The record can reach 42,000 lines, in every snapshot.

**Tried.** An earlier attempt stopped because lines that go from the middle move the pages of a listing. The commands now read pages that
overlap. One line for each enrolment token would be smaller, but would not say when a node took its keys. A token that makes 20,000 changes
still pushes out older lines.
