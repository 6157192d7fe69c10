"""The schedules in a ledger: how entries change them, and how they are kept within bounds."""

from datetime import timedelta

from msgspec.structs import replace

from wattlease.ledger import entries
from wattlease.ledger.bookings import BY_AGE_FROM_FORMAT
from wattlease.ledger.event_book import EventBook
from wattlease.ledger.migrations.forgetting import forget_oldest_schedules
from wattlease.ledger.schedules import ScheduleRecord
from wattlease.replication.audit import Audit, Stamp

KEPT_ANSWERS = 2
KEPT_ASKED = 25_000
"""The intervals in the answers of schedules that have run, and again of those that never did."""
UNTOUCHED = timedelta(minutes=1)
"""An interval that is further off than this, and has no trace, has had nothing done for it."""


class ScheduleBook:
    def __init__(
        self, schedules: dict[str, ScheduleRecord], events: EventBook, audit: Audit
    ) -> None:
        self._every, self._events, self._audit = schedules, events, audit

    def apply(self, change: entries.ScheduleChange, record: Stamp) -> None:
        if isinstance(change, entries.ScheduleAnswered):
            self._answer(change, record)
            if record.format < BY_AGE_FROM_FORMAT:
                forget_oldest_schedules(self._every, self._events)
            else:
                self._forget_old_answers(change.answer.id)
        elif (schedule := self._every.get(change.id)) and schedule.cancelled_at is None:
            schedule.cancelled_at, schedule.cancelled_by = record.at, record.actor
            self._drop(schedule, schedule.events, record)
            self._audit(record, "schedule cancelled", change.id)

    def _answer(self, change: entries.ScheduleAnswered, record: Stamp) -> None:
        answer = change.answer
        schedule = self._every.get(answer.id) or ScheduleRecord([])
        expected = schedule.answers[-1].revision + 1 if schedule.answers else 0
        taken = any(event.request.id in self._events.every for event in change.booked)
        if answer.revision != expected or schedule.cancelled_at or taken:
            return
        self._every[answer.id] = schedule
        schedule.answers = [*schedule.answers, answer][-KEPT_ANSWERS:]
        self._audit(record, f"schedule {'refused' if answer.reason else 'accepted'}", answer.id)
        if answer.reason is None:
            schedule.revision_in_force = answer.revision
            self._drop(schedule, change.dropped, record)
            self._events.apply_unaudited(change.cut_short, record)
            self._events.apply_unaudited(map(entries.EventAnswered, change.booked), record)
            schedule.events += [event.request.id for event in change.booked]

    def _drop(self, schedule: ScheduleRecord, names: list[str], record: Stamp) -> None:
        """Intervals that never began leave no record, or each revision would leave hundreds."""
        live = [event for name in names if (event := self._events.open.get(name))]
        untouched = (x for x in live if not x.has_trace and record.at + UNTOUCHED < x.start)
        self._events.forget({event.request.id for event in untouched})
        self._events.apply_unaudited((entries.EventCancelled(x.request.id) for x in live), record)
        schedule.events = [name for name in schedule.events if name in self._events.every]

    def _forget_old_answers(self, just_answered: str) -> None:
        """A schedule that ran loses only the list of what it asked. Its intervals go by age."""
        asked = {True: 0, False: 0}
        for name, schedule in reversed([*self._every.items()]):
            if not (schedule.asked and self._events.open.keys().isdisjoint(schedule.events)):
                continue
            asked[ran := bool(schedule.events)] += schedule.asked
            if asked[ran] > KEPT_ASKED and ran:
                schedule.answers = [replace(schedule.answers[-1], intervals=[])]
            elif asked[ran] > KEPT_ASKED and name != just_answered:
                del self._every[name]
