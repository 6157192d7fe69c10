"""Each new target in an open window makes every later amendment of that event dearer, by its
square.

Steps: 20 servers. One event is accepted, and its limit is then amended again and again, as a
dispatcher's set points would be. 1,000 amendments are allowed. After each 50, the leader is left
idle for 4 s, and one amendment is timed. No fault is injected.

Expected: an amendment takes about as long as the first, and causes no election.

Got: the 350th takes about 0.3 s and the 500th nearly 1 s. Elections begin between the 330th and
420th.

Cause: `Commitments.parts` (control/power/commitments.py) calls `_as_amended` for each part of the
window, past ones included, and that calls `event.spans()` again. One amendment calls `parts`
several times.

It stops after 170 s, and exits 1 if one amendment has held an idle leader for over 0.25 s by then.
With `full` it goes on to the 1,000th, or to the third election, which takes far longer. With
`control` the amendments change the hold and not the target.
"""

import sys
import time

import rig

from wattlease.api import ApiError

FULL = "full" in sys.argv[1:]


def main():
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        time.sleep(11)
        event = site.submit("feed", deadline_s=5, hold_s=7200, limit_mw=0.09)
        rig.need(event.result == "accepted", "the event was refused")
        time.sleep(6)
        began, before, worst_s = time.time(), site.client.status(), 0.0
        for revision in range(1, 1001):
            terms = {"limit_mw": 0.09 + revision * 1e-5}
            if timed := revision % 50 == 1:
                time.sleep(4)
            sent = time.time()
            try:
                site.amend(
                    "feed", revision, **({"hold_s": 7200 + revision} if rig.CONTROL else terms)
                )
            except ApiError as error:
                site.say(f"amendment {revision}: {error.code}")
                return error.code == "unavailable"
            took_s = time.time() - sent
            if timed or took_s > 1:
                status = site.client.status()
                terms, lapses = status.term - before.term, status.lapses - before.lapses
                if timed or terms:
                    worst_s = max(worst_s, took_s)
                    site.say(
                        f"amendment {revision}: {took_s:.2f} s, {terms} elections, {lapses} lapses"
                    )
                if terms >= 3 or (worst_s > 0.25 and not FULL):
                    return True
            if time.time() > began + 170 and not FULL:
                break
        return worst_s > 0.25


rig.run(main)
