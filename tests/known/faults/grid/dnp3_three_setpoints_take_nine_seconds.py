"""One request with a setpoint for each of three halls is answered after 9 s, where the manual says
up to 3.

Two controllers are frozen. A master with the usual 5 s has given up before the third setpoint is
even sent to the cluster. With `control`, the request has one setpoint.
"""

import time

from rig import (
    CONTROL,
    Master,
    Station,
    book,
    run,
    site,
)


def main():
    with site(servers=24, halls=3) as box, Station(box, ("a", "b", "c")) as station:
        for id, hall in zip("abc", box.cluster.site.halls, strict=False):
            book(box, id, "32kW", "4s", "--hall", hall)
        station.start()
        with Master(station.port, timeout_s=20) as master:
            box.begin_fault("pause", *(each.name for each in box.cluster.site.controllers[:2]))
            began = time.monotonic()
            statuses = master.set_all(dict.fromkeys(range(1 if CONTROL else 3), 35))
            took_s = time.monotonic() - began
        return took_s > 5, f"the statuses {statuses} came after {took_s:.1f} s"


run(main)
