"""Once the record of schedules is full, a schedule that must be refused is never answered.

Steps: 64 schedules of 400 intervals are accepted and run to their end. That is 15 months of weekly
schedules, or 3 months of daily ones in steps of 5 minutes. To save time, 399 intervals of each have
passed already, as when a whole day is sent at its end. Then a schedule of 400 is sent, one of whose
intervals is too deep. No fault is injected.

Expected: `refused`, with the amount that is feasible in each interval. The command exits 3.

Got: `unavailable` until the client gives up, however often it is sent, and `show` says `not_found`.
The audit record gains a line `schedule refused` for each try.

Cause: `ScheduleBook.apply` (ledger/schedule_book.py) calls `_forget_oldest` just after it has
stored the answer. Refusals go first, so it forgets that very answer. `ScheduleDesk._answer` then
finds none in the log, and says that the site has changed and that the request must be sent again.

With `control` there are only 32 earlier schedules.
"""

import time

import rig

from wattlease.api import ApiError, Client
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest


def interval(since, length_s, limit_mw):
    return ScheduleInterval(rig.at(since), rig.at(since + length_s), limit_mw=limit_mw)


def main():
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        time.sleep(11)
        first = int(time.time()) - 400 * 300
        passed = [interval(first + n * 300, 300, 0.2) for n in range(399)]
        for n in range(32 if rig.CONTROL else 64):
            request = ScheduleRequest(f"old{n}", (*passed, interval(time.time() + 26, 2, 0.2)))
            rig.need(site.client.submit_schedule(request).result == "accepted", "one was refused")
        time.sleep(75)  # Until the last has run, and its record is closed.
        states = {each.state for each in site.client.schedules().items}
        rig.need(states == {"ended"}, f"the earlier schedules are {states}")

        first = int(time.time()) + 3600
        day = tuple(interval(first + n * 300, 300, 0.12 if n != 200 else 1e-6) for n in range(400))
        with Client(site.sandbox.cluster.profile("grid"), timeout_s=30) as grid:
            try:
                answer = grid.submit_schedule(ScheduleRequest("new", day)).result
            except ApiError as error:
                answer = error.code
        status, _ = site.http("GET", "/v1/schedules/new")
        lines = sum(x.action == "schedule refused" for x in site.client.audit().items)
        print(f"within 30 s the answer was {answer}; GET gives {status}; {lines} refusals audited")
        rig.need(answer != "accepted", "it was not too deep")
        return answer != "refused"


rig.run(main)
