"""Over plain HTTP, a preview of a schedule of over about 115 intervals is always answered 503.

Steps: 20 servers, idle and healthy. A day in steps of 5 minutes, 288 intervals, is posted to the
leader's /v1/schedule-previews with an expiry of a minute. It is sent three times, 5 s apart.

Expected: it is answered, as "400 intervals in 5 to 7 s" are (docs/schedules.md).

Got: each time, after 1.5 s, 503 "the leader has not answered: is a quorum of controllers up?". Only
a client that sends copies without a pause ever sees the answer. A submission gets the same 503.

Cause: `RequestRouter._sweep` (replication/router.py) fails each request after `PATIENCE_S`, even
while `ScheduleDesk` is judging it, and a preview's answer is not kept.

With `control` it has 48 intervals.
"""

import itertools
import time

import rig


def main():
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        time.sleep(5)
        rig.need(site.http("GET", "/v1/status")[0] == 200, "no status")
        edges = [
            rig.iso(int(site.zero) + 3600 + n * 300) for n in range(49 if rig.CONTROL else 289)
        ]
        day = [{"start": a, "end": b, "limit_mw": 0.11} for a, b in itertools.pairwise(edges)]
        for _ in range(3):
            sent = time.time()
            status, answer = site.http(
                "POST",
                "/v1/schedule-previews",
                {"id": "day", "intervals": day},
                headers={"Wattlease-Expires": str(sent + 60)},
            )
            site.say(f"{status} after {time.time() - sent:.1f} s", answer.get("message", ""))
            if status != 503:
                return False
            time.sleep(5)
        return True


rig.run(main)
