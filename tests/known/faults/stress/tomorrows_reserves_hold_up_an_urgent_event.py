"""An urgent event waits behind its token's bookings of reserves for tomorrow, and is refused.

Steps: 60 servers. One `AsyncClient` with the grid's token books tomorrow's 192 short reserves at
once. That is inside the lane's burst of 2,000 and its 500 at once, and inside the 200 reserves.
Once 20 are answered, another client with the same token sends an event that is due in 5 s, and that
caps can meet. No fault is injected.

Expected: "Of one token's events, the one that is due first goes first" (docs/api.md, Limits), so
the event is accepted in a fraction of a second.

Got: it gets no turn until half a second before its deadline, and is then refused for lack of time.

Cause: `RequestRouter._due` (replication/router.py) gives a `SubmitEvent` its real deadline, and
every other request its arrival plus 1.5 s. So `_line` puts bookings of reserves and of standing
limits, and amendments of far events, in the urgent line, and they all go before any event that is
due in over 1.5 s.

With `control` the same periods are booked as events.
"""

import asyncio
import threading
import time
from contextlib import suppress

import rig

from wattlease.api import ApiError, AsyncClient, Client
from wattlease.model.api import EventRequest
from wattlease.model.reserves import ReserveRequest

COUNT, EACH_S = 192, 450
UNDER_WAY = threading.Event()


async def book(profile, first):
    async with AsyncClient(profile) as client:

        def one(n):
            since, until = (rig.at(first + edge * EACH_S) for edge in (n, n + 1))
            if rig.CONTROL:
                return client.submit_event(EventRequest(f"b{n}", 10, EACH_S, 0.02, start=since))
            return client.book_reserve(ReserveRequest(f"b{n}", 0.02, since, until, 2.5, 30))

        for done, answer in enumerate(asyncio.as_completed([*map(one, range(COUNT))])):
            with suppress(ApiError):
                await answer
            if done == 20:
                UNDER_WAY.set()


def main():
    with rig.site(rig.scenario(60, [{"count": 60, "pausable": False}], ramp=0.2)) as site:
        profile = site.sandbox.cluster.profile("grid")
        time.sleep(12)
        rig.need(site.preview(deadline_s=4, hold_s=5, drop_mw=0.04).accepted, "it is infeasible")
        with Client(profile) as grid:
            grid.warm()
            booking = threading.Thread(
                target=asyncio.run, args=[book(profile, time.time() + 86400)]
            )
            booking.start()
            UNDER_WAY.wait(4)
            sent = time.time()
            try:
                event = grid.submit_event(EventRequest("now", 5, 5, 0.04, start=rig.at(sent)))
                answer = f"{event.result} {event.reason or ''}"
            except ApiError as error:
                answer = f"{error.code}: {error.message.splitlines()[-1]}"
            took_s = time.time() - sent
            booking.join()
        print(f"after {took_s:.2f} s: {answer}")
        return took_s > 3


rig.run(main)
