"""All the times for which a run's clients asked the site to be held down."""

from collections.abc import Iterator

from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.contract_buyers import ContractBuyers
from wattlease_lab.backends.simulated.footprint_oracle import AskedHold
from wattlease_lab.checks.firings import booked
from wattlease_lab.checks.limit_feeds import feeds
from wattlease_lab.promised import LEAD_S
from wattlease_lab.record import DrillRecord, EventSent


def claims_of(
    record: DrillRecord, commitments: list[Commitment], buyers: ContractBuyers
) -> Iterator[AskedHold]:
    yield from _of_events(record, commitments)
    yield from _of_contracts(buyers)
    for sent, answer in booked(record):
        if answer.result == "accepted":
            yield AskedHold(sent.t_s, sent.from_s, sent.until_s + sent.deadline_s + sent.hold_s)
    for feed in feeds(record):
        if feed.answer.result == "accepted":
            yield AskedHold(feed.sent.t_s, feed.sent.from_s, feed.sent.until_s)


def windows_of(commitments: list[Commitment]) -> Iterator[AskedHold]:
    """Each ends where its last amendment or its cancel put the end."""
    for each in commitments:
        due_s = min([each.due_s, *(fall.due_s for fall in each.falls)])
        yield AskedHold(each.sent.t_s, due_s, each.end_s)


def _of_events(record: DrillRecord, commitments: list[Commitment]) -> Iterator[AskedHold]:
    """An urgent request is shed for before it is answered, and an amendment may move a window."""
    for sent in record.lines(EventSent):
        if (due_s := sent.start_s + sent.deadline_s) < sent.t_s + 2 * LEAD_S:
            yield AskedHold(sent.t_s, due_s, due_s)
    for each in commitments:
        dues_s = [each.due_s, *(fall.due_s for fall in each.falls)]
        yield AskedHold(each.sent.t_s, min(dues_s), max(dues_s) + each.hold_s)


def _of_contracts(buyers: ContractBuyers) -> Iterator[AskedHold]:
    for sale in buyers.contracts.sales:
        yield AskedHold(sale.at_s, due_s := sale.at_s + sale.deadline_s, due_s + sale.hold_s)
    time_of = buyers.time.time_of
    for revision in (each for schedule in buyers.schedules for each in schedule.accepted):
        for asked in (answer.asked for answer in revision.view.intervals):
            yield AskedHold(revision.sent_s, time_of(asked.start), time_of(asked.end))
