"""What the ledger forgets, and what it must not."""

from tests.ledger.test_ledger import NOON, accepted, apply
from wattlease.ledger import entries as e
from wattlease.ledger.records import Event, State
from wattlease.ledger.state import KEPT_REFUSALS, Ledger, decode, encode
from wattlease.model.api import EventRequest


def refused(name, by="grid"):
    request = EventRequest(name, deadline_s=10, hold_s=20, drop_mw=99)
    return e.EventAnswered(Event(request, NOON, 200.0, by, feasible_w=5.0))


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
        assert [event.request.id for event in each.newest_closed(3)] == ["no", "d", "b"]
        assert each.accepted_ids(2) == ["c", "d", "b"]
