"""Up to format 5, schedules were forgotten by count alone, whatever their age."""

from heapq import nsmallest

from wattlease.ledger.event_book import EventBook
from wattlease.ledger.schedules import ScheduleRecord

KEPT_INTERVALS, KEPT_ASKED = 20_000, 25_000


def forget_oldest_schedules(schedules: dict[str, ScheduleRecord], book: EventBook) -> None:
    events = book.every
    over = [events[x] for it in schedules.values() for x in it.events if events[x].closed]
    if oldest := nsmallest(len(over) - KEPT_INTERVALS, over, key=lambda event: event.start):
        book.forget({event.request.id for event in oldest})
        for schedule in schedules.values():
            schedule.events = [name for name in schedule.events if name in events]
    finished = [x for x in schedules.values() if book.open.keys().isdisjoint(x.events)]
    excess = sum(schedule.asked for schedule in finished) - KEPT_ASKED
    for schedule in sorted(finished, key=lambda each: bool(each.events)):
        if excess <= 0:
            return
        excess -= schedule.asked
        book.forget(set(schedule.events))
        del schedules[schedule.answers[-1].id]
