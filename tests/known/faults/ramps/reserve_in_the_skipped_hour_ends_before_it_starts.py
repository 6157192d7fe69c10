"""On the day that clocks go forward, a repeating reserve from 02:45 to 03:15 runs backwards, and
any amount is accepted.

The site draws 131 kW, and 5 MW are asked for. With `control`, it is for the Sunday before.
"""

from datetime import date, datetime, timedelta, timezone

import rig

from wattlease.model.reserves import Repeat, ReserveRequest


def main():
    sundays = (
        date(y, 3, d) for y in (date.today().year, date.today().year + 1) for d in range(25, 32)
    )
    sunday = next(x for x in sundays if x.weekday() == 6 and x > date.today() + timedelta(days=9))
    eve = sunday - timedelta(days=1 + 7 * rig.CONTROL)
    start = datetime(eve.year, eve.month, eve.day, 2, 45, tzinfo=timezone(timedelta(hours=1)))
    repeat = Repeat(start + timedelta(days=3), days=("sun",), zone="Europe/Oslo")
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as s:
        wrong = False
        for name, mw in (("small", 0.02), ("huge", 5)):
            request = ReserveRequest(
                name, mw, start, start + timedelta(minutes=30), 2, 10, repeat=repeat
            )
            reserve = s.client.book_reserve(request)
            s.say(f"{mw} MW: {reserve.result}", *reserve.period or ())
            wrong |= reserve.result == "accepted" and (
                mw > 1 or reserve.period[1] <= reserve.period[0]
            )
        return wrong


rig.run(main)
