"""What the ledger forgets, and what it must not."""

from msgspec import to_builtins

from tests.ledger.test_ledger import NOON, accepted, apply
from wattlease.ledger import entries as e
from wattlease.ledger.event_book import KEPT_REFUSALS
from wattlease.ledger.job_book import KEPT_FINISHED_JOBS, KEPT_FINISHED_SPEC_BYTES
from wattlease.ledger.records import FORMAT, EventRecord, State
from wattlease.ledger.state import (
    Ledger,
    decode,
    encode,
)
from wattlease.model.api import EventRequest
from wattlease.model.jobs import JobSpec


def refused(name, by="grid"):
    request = EventRequest(name, deadline_s=10, hold_s=20, drop_mw=99)
    return e.EventAnswered(EventRecord(request, NOON, 200.0, by, feasible_w=5.0))


def closed(name):
    return e.EventWatched(name, [], {}, 1.0, False, True)


def restored(ledger):
    return Ledger(decode(encode(ledger.state)))


def test_a_flood_of_refusals_is_bounded_and_pushes_out_no_other_answer():
    ledger = apply(Ledger(State()), refused("theirs", by="operator"), accepted("a"), closed("a"))
    apply(ledger, *(refused(str(number)) for number in range(KEPT_REFUSALS + 5)))
    copy = restored(ledger)
    for each in (ledger, copy):
        apply(each, refused("last"), e.EventCancelled("0"))
    assert list(ledger.state.events)[:3] == ["theirs", "a", "6"]
    assert len(ledger.state.events) == KEPT_REFUSALS + 2
    assert copy.state == ledger.state


def test_the_newest_answers_are_the_same_after_a_snapshot():
    ledger = apply(Ledger(State()), *map(accepted, "abcd"), refused("no"), *map(closed, "dab"))
    for each in (ledger, restored(ledger)):
        assert [event.request.id for event in each.events.newest_closed(3)] == ["no", "d", "b"]
        assert each.events.accepted_ids(2) == ["c", "d", "b"]


def outlive_short_jobs(entry_format):
    """Job 1 ends just as the ledger has to forget some."""
    ledger, short = Ledger(State()), range(2, 2 + int(1.1 * KEPT_FINISHED_JOBS))
    changes = [e.JobSubmitted(str(number), JobSpec("training")) for number in (1, *short)]
    for change in (*changes, *map(e.JobCancelled, (*short, 1))):
        if change == e.JobCancelled(1):
            ledger = restored(ledger)
        ledger.apply(encode(e.Record(entry_format, NOON, "", change)))
    assert len(ledger.state.jobs) == ledger.job_counts["cancelled"] == KEPT_FINISHED_JOBS
    return ledger


def test_a_long_job_is_not_forgotten_as_it_ends():
    ledger = outlive_short_jobs(FORMAT)
    assert ledger.job_named["1"].state == "cancelled"
    assert "2" not in ledger.job_named


def test_entries_of_format_1_forget_the_jobs_that_their_writer_forgot():
    ledger = apply(outlive_short_jobs(1), e.JobSubmitted("1", JobSpec("training")))
    assert ledger.job_named["1"].number == ledger.state.last_job


def test_large_descriptions_are_counted_while_live_and_bounded_once_finished():
    ledger, spec = Ledger(State()), JobSpec("training", ("x" * 16_000,))
    apply(ledger, *(e.JobSubmitted(str(number), spec) for number in range(2000)))
    apply(ledger, *map(e.JobCancelled, range(1, 1999)))
    assert ledger.spec_bytes == restored(ledger).spec_bytes == 2 * len(encode(to_builtins(spec)))
    assert 0.99 < len(encode(ledger.state)) / KEPT_FINISHED_SPEC_BYTES < 1.2
    assert "1997" in ledger.job_named


def test_a_job_that_is_never_paused_counts_as_many_bytes_as_format_2_gave_it():
    ledger = apply(Ledger(State()), e.JobSubmitted("j", JobSpec("w", pause="never")))
    assert ledger.spec_bytes == len(encode({"workload": "w"}))
