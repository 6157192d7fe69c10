"""A repeating reserve that starts in the hour that comes twice is booked for the other of the two.

Steps: a reserve is booked from 02:15+01:00 to 02:45+01:00 on the night when Oslo's clocks next go
back, and repeats daily by that zone.

Expected: its first period is the one that was asked for, whose offset leaves no doubt. Or it is
refused.

Got: it is accepted, and its first period is an hour earlier. So it is not armed at the time that
was sold.

Cause: `ReserveRequest.periods` (model/reserves.py) adds a `timedelta` of 0 days, which resets
`fold`.

With `control` it starts a day later.
"""

import time
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import rig

from wattlease.api import ApiError
from wattlease.model.reserves import Repeat, ReserveRequest

ZONE = "Europe/Oslo"


def main():
    today = datetime.now(UTC).replace(hour=1, minute=15, second=0, microsecond=0)
    days = (today + timedelta(days=n) for n in range(1, 365))
    start = next(day for day in days if day.astimezone(ZoneInfo(ZONE)).fold)
    start += timedelta(days=rig.CONTROL)
    period, repeat = (start, start + timedelta(minutes=30)), Repeat(start + timedelta(5), zone=ZONE)
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        time.sleep(11)
        try:
            booked = site.client.book_reserve(
                ReserveRequest("r", 0.02, *period, 2.5, 30, repeat=repeat)
            )
        except ApiError as error:
            rig.need(error.code == "invalid", str(error))
            return False
        print(f"asked from {start}; {booked.result} from {booked.period and booked.period[0]}")
        return booked.result == "accepted" and tuple(booked.period) != period


rig.run(main)
