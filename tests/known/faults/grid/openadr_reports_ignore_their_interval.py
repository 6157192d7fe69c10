"""A periodic report request's `reportInterval` is ignored: reports begin at once, and never end.

The server asks for power every 2 s, for 10 s, from 20 s ahead. With `control`, it names no
interval.
"""

from datetime import timedelta

from rig import (
    CONTROL,
    Grid,
    later,
    length,
    need,
    report_request,
    run,
    site,
    sleep_until,
    stamp,
    tag,
)


def main():
    with site() as box:
        grid, start = Grid.of(box), later(20).replace(microsecond=0)
        interval = tag(
            "ei:reportInterval",
            tag(
                "xcal:properties",
                tag("xcal:dtstart", tag("xcal:date-time", stamp(start))),
                length(10),
            ),
        )
        grid.requests = report_request("r1", 2, "power")
        if not CONTROL:
            grid.requests = grid.requests.replace(
                "<ei:specifierPayload>", interval + "<ei:specifierPayload>"
            )
        with grid:
            sleep_until(start + timedelta(seconds=25))
        times_s = [round(at - start.timestamp()) for at, *_ in grid.readings]
        need(times_s or not CONTROL, "no report came")
        return not CONTROL and any(
            not -1 <= at <= 14 for at in times_s
        ), f"reports came at {times_s} s"


run(main)
