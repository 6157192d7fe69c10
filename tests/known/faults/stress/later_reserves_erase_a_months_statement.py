"""A reserve that was sold this month vanishes from the month's statement after 2,000 later ones.

Steps: a reserve stands for 20 s, is called once, and ends. The statement lists it. 2,010 more
reserves are then booked and end. To save time they end by being cancelled. A site that sells each
quarter of an hour as a reserve books as many in 21 days, and one that sells each hour in 12 weeks.
No fault is injected, and never more than 4 are booked at once.

Expected: the statement still lists the first, with its hours sold and its firing: "Reserves'
availability is kept for 13 months, so settle a month before then" (docs/settlement.md). No page
gives a limit on the reserves that are kept. Or the later bookings are refused.

Got: the reserve is in no statement, so it is never settled, and `reserve show` says `not_found`.
The statement gives no warning.

Cause: `Ledger._answer_reserve` (ledger/state.py) deletes all but `KEPT_OVER` of those that are over
(ledger/bookings.py, `too_old`), whatever their age, and `statement` (ledger/statements.py) lists
only those in `state.reserves`.

With `control` only 1,000 more are booked.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import rig

from wattlease.api import ApiError, Client, Profile, new_token
from wattlease.model.reserves import ReserveRequest

SENDERS, LATER = 4, 1000 if rig.CONTROL else 2010


def main():
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        client, profile = site.client, site.sandbox.cluster.profile()
        time.sleep(12)
        began = time.time()
        month = f"{rig.at(began):%Y-%m}"
        sold = site.book_reserve("sold", 20, began, began + 20, deadline_s=2.5, hold_s=3)
        rig.need(sold.result == "accepted", "the reserve was refused")
        time.sleep(3)
        site.call("sold")
        site.sleep_until(began + 25)

        def stated():
            return [each for each in client.statement(month).reserves if each.id == "sold"]

        site.say("the statement has", stated())
        rig.need(stated(), "the statement never had it")

        def send(sender):
            client.create_token(f"sender{sender}", "grid", secret := new_token())
            with Client(Profile(profile.controllers, profile.ca_file, secret)) as grid:
                for n in range(sender, LATER, SENDERS):
                    rig.need(time.time() < began + 185, "this machine is too slow")
                    period = (rig.at(began + 3600 + 900 * edge) for edge in (n, n + 1))
                    with suppress(ApiError):
                        grid.book_reserve(ReserveRequest(f"q{n}", 0.02, *period, 2.5, 30))
                        grid.cancel_reserve(f"q{n}")

        with ThreadPoolExecutor(SENDERS) as pool:
            list(pool.map(send, range(SENDERS)))
        site.say(f"after {LATER} more, the statement has", stated())
        site.say("GET /v1/reserves/sold gives", site.http("GET", "/v1/reserves/sold")[0])
        return not stated()


rig.run(main)
