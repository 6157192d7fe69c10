"""A day's schedule, sent beside many repeating reserves, stalls one leader after another.

Steps: 60 servers. A reserve is booked for each quarter of an hour of the day, each repeating for a
year: 96 of the 200 that are allowed. A standing limit with a deadline of 4 s is booked, and is sent
a new limit every 6 s. A schedule of 48 half-hours is then submitted once. No fault is injected.

Expected: the schedule is answered "in about a second", and the limits are kept. Or some of the
reserves are refused.

Got: each step of the judging takes the leader seconds, so it is deposed. The client's retry does
the same to the next. The schedule is never answered.

Cause: `rooms` (control/power/standby.py) evaluates every claim at the start of every period of
every claim, which is 96 times 35,000 points. `ScheduleDesk._judge` judges four intervals in one
step, each with several such agendas, and yields to nothing meanwhile.

With `control` the reserves do not repeat.
"""

import itertools
import threading
import time

import rig

from wattlease.api import ApiError
from wattlease.model.reserves import Repeat, ReserveRequest
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest

RESERVES, DAY_S = 96, 86_400


def main():
    with rig.site(rig.scenario(60, [{"count": 60}], ramp=0.2)) as site:
        client = site.client
        time.sleep(12)
        feed = site.book_limit("feed", 250, deadline_s=4)
        rig.need(feed.result == "accepted", "the standing limit was refused")
        first, each_s = time.time() + 3600, DAY_S / RESERVES
        repeat = None if rig.CONTROL else Repeat(rig.at(first + 364 * DAY_S))
        for n in range(RESERVES):
            period = rig.at(first + n * each_s), rig.at(first + (n + 1) * each_s)
            try:
                client.book_reserve(ReserveRequest(f"r{n}", 0.02, *period, 2.5, 30, repeat=repeat))
            except ApiError as error:
                rig.need(error.code in ("over_limit", "invalid"), str(error))
        time.sleep(3)
        before = client.status()
        site.say(f"{len(before.reserves)} reserves are booked; term {before.term}")

        answers = []

        def submit():
            edges = [rig.at(first + n * 1800) for n in range(49)]
            day = tuple(ScheduleInterval(*x, limit_mw=0.3) for x in itertools.pairwise(edges))
            try:
                answers.append(client.submit_schedule(ScheduleRequest("day", day)).result)
            except ApiError as error:
                site.say("the schedule:", str(error).splitlines()[0])

        (sender := threading.Thread(target=submit)).start()
        time.sleep(0.5)
        sent = time.time()
        try:
            due = client.set_limit("feed", 0.25, sent_at=rig.at(sent)).latest.due.timestamp()
            site.say(
                f"the limit was answered after {time.time() - sent:.1f} s, due {due - sent:.1f} s"
            )
        except ApiError as error:
            site.say("the limit:", str(error).splitlines()[0])
        sender.join()
        site.sleep_until(sent + 16)
        met_s = max(t for t, kw in site.kw(sent - 1, sent + 16) if kw > 250 * 1.03) - sent
        after = client.status()
        print(
            f"schedule {answers or 'unanswered'}; {after.term - before.term} new terms; "
            f"{after.lapses - before.lapses} leases lapsed; the 4 s limit was met after {met_s:.1f} s"
        )
        return after.term > before.term + 1 or not answers or met_s > 4


rig.run(main)
