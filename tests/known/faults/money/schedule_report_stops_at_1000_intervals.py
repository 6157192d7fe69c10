"""A schedule's report has only its last 1,000 intervals, booked ones included, and does not say so.

A day of five-minute limits that is replaced daily gets there on its fourth day. To be quick, this
cuts one long interval into 610 by replacing it, and then books 400 more. The control stops at 100.
"""

from datetime import UTC, datetime, timedelta
from itertools import count, pairwise

import rig

from wattlease.api import Client, Profile
from wattlease.model.schedules import ScheduleInterval, ScheduleRequest

PAST = 100 if rig.CONTROL else 610


def main():
    with rig.Cluster(servers=8, jobs=4, halls=1) as cluster:
        now, revisions = datetime.now(UTC), count()
        with Client(Profile.read(cluster.tokens / "grid.toml")) as client:

            def replace(edges):
                revision = next(revisions)
                limit_mw = 0.07 + revision / 1e5
                asked = tuple(ScheduleInterval(*x, limit_mw=limit_mw) for x in pairwise(edges))
                answer = client.submit_schedule(ScheduleRequest("day", asked, revision))
                if answer.result != "accepted" or datetime.now(UTC) > now + timedelta(seconds=190):
                    raise rig.SetupError(answer.reason or "the revisions took too long")
                return answer.booked

            while len(replace([now, now + rig.HOUR])) < PAST:
                pass
            replace([now + rig.HOUR + timedelta(minutes=5 * n) for n in range(401)])
        ran = rig.eventually(lambda: stated(cluster), 40, "an interval to run")
        done = cluster.cli("schedule", "report", "day", "--out", "proof")
        listed = {row["event"] for row in rig.table(cluster.dir / "proof/day-intervals.csv")}
    if not (lost := [name for name in ran if name not in listed]) or done.stderr.strip():
        return []
    return [
        f"the report has {len(listed)} rows and no warning. It lacks {len(lost)} that ran: {lost[:3]}"
    ]


def stated(cluster):
    folder = cluster.dir / f"s{next(rig.NUMBERS)}"
    cluster.cli("statement", f"{datetime.now(UTC):%Y-%m}", "--out", folder)
    return [row["id"] for row in rig.table(folder / "events.csv") if row["due"] < row["end"]]


rig.run(main)
