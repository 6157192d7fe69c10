"""The adapter's logic without its transport, and the grid's events in short."""

import asyncio

from tests.adapters.openadr.book import Book
from tests.adapters.openadr.grid import seconds
from tests.adapters.openadr.messages import baseline, event, interval, read, signal
from tests.api.fakes import NOON
from wattlease.adapters.openadr.tracker import EventTracker
from wattlease.system.logs import Log


def version(number, *drops_mw, begin_s=0, each_s=600, issued_s=0, baseline_mw=None, **more):
    begin, length = NOON + seconds(begin_s), f"PT{each_s * len(drops_mw)}S"
    streams = [signal(*(interval(mw * 1000, f"PT{each_s}S") for mw in drops_mw))]
    if baseline_mw:
        streams.append(baseline(begin, length, interval(baseline_mw * 1000)))
    issued = NOON + seconds(issued_s)
    return read(event(begin, length, *streams, modification=number, issued=issued, **more))


POLL_S = 60
"""No test's answers take so long."""


class Ven:
    """The adapter's logic on a calendar that the test moves."""

    def __init__(self, **settings):
        self.at_s = 0
        self.book = Book(lambda: NOON + seconds(self.at_s))
        self.restart(**settings)

    def restart(self, implied_cancel=True):
        self.tracker = EventTracker(
            self.book, Log("test"), implied_cancel=implied_cancel, poll_s=POLL_S
        )

    def hears(self, *dispatches, at_s=None):
        self.at_s = self.at_s if at_s is None else at_s
        self.tracker.receive("r", dispatches, self.book.calendar())
        return self.works()

    def works(self, at_s=None):
        """Returns whether it opted in, for each event that it answered."""
        self.at_s, self.said = self.at_s if at_s is None else at_s, {}

        async def answer(_, dispatch, decision):
            self.said[dispatch.id] = decision

        asyncio.run(self.tracker.work(answer, self.book.calendar))
        return {id: decision.opt_in for id, decision in self.said.items()}

    @property
    def owes(self):
        """Each live part's opening and end, in seconds, and its target."""
        return {
            id.removeprefix("openadr/"): (
                (part.due - NOON).total_seconds(),
                (part.end - NOON).total_seconds(),
                part.target_mw,
            )
            for id, part in self.book.parts.items()
            if part.state in ("booked", "holding")
        }
