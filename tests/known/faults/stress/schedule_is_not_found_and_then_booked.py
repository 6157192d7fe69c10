"""A schedule whose call has expired reads `not_found`, and is booked many seconds later.

Steps: 20 servers. Five weeks are submitted at once, each a schedule of 336 half-hours, with the
Python client and its default timeout of 10 s. For each that gets no answer, the sender does as the
command advises ("see `wattlease schedule show`"), 2 s after its call has expired. No fault is
injected.

Expected: the schedule is there, or is said to be undecided as an event would be, or is never
booked.

Got: `not_found`. The leader books it all the same, seconds after its sender gave it up.

Cause: `ScheduleDesk.submit` (control/events/schedule_desk.py) queues up to 8 requests with no
regard to their calls' expiry, and `RequestHandler._handle` (control/requests/handler.py) asks
`is_deciding` for a cancel, but not for a read.

With `control` they are sent one after another.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import rig

from wattlease.api import ApiError
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest


def main():
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        time.sleep(11)
        first = int(time.time()) + 3600

        def send(week):
            edges = [rig.at(first + (week * 336 + n) * 1800) for n in range(337)]
            intervals = tuple(
                ScheduleInterval(*x, limit_mw=0.11) for x in itertools.pairwise(edges)
            )
            try:
                return site.client.submit_schedule(ScheduleRequest(f"week{week}", intervals)).result
            except ApiError as error:
                if not error.undecided:
                    return error.code
            time.sleep(2)
            return site.http("GET", f"/v1/schedules/week{week}")[0]

        with ThreadPoolExecutor(1 if rig.CONTROL else 5) as pool:
            answers = list(pool.map(send, range(5)))
        site.say("the answers, or else the status of a read after the call's expiry:", answers)
        time.sleep(25)
        booked = {each.id for each in site.client.schedules().items if each.state == "booked"}
        site.say("booked:", sorted(booked))
        return any(answer == 404 and f"week{n}" in booked for n, answer in enumerate(answers))


rig.run(main)
