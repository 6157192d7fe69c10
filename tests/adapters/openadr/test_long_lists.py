"""Answering a long list must not keep the adapter from its next poll."""

import asyncio
from dataclasses import replace

from tests.adapters.openadr.ven import Ven, version
from wattlease.adapters.openadr.tracker import EventTracker
from wattlease.system.logs import Log

POLL_S = 0.01


def test_a_slow_server_is_polled_between_answers_and_gets_news_before_repeats():
    book, said = Ven().book, []
    tracker = EventTracker(book, Log("test"), implied_cancel=True, poll_s=POLL_S)
    *old, urgent = (replace(version(0, 1), id=name) for name in ("a", "b", "c", "urgent"))

    async def answer(_, dispatch, __):
        await asyncio.sleep(2 * POLL_S)
        said.append(dispatch.id)

    def rounds(count, *listed):
        said.clear()
        if listed:
            tracker.receive("r", listed, book.calendar())
        for _ in range(count):
            asyncio.run(tracker.work(answer, book.calendar))
        return said

    assert sorted(rounds(9, *old)) == ["a", "b", "c"]
    assert rounds(1, *old, urgent) == ["urgent"]
    assert sorted(rounds(9)) == ["a", "b", "c"]
