"""Servers that are cut off in one hall make a fully metered hall count as estimated.

One server of 24 is cut off, which is inside the fault budget. Another hall is then far over its DSX
target, and no breach alert comes. A third hall's power loses its ONLINE flag in DNP3. With
`control`, no server is cut off.
"""

import time

from rig import (
    CONTROL,
    ONLINE,
    Bus,
    Master,
    Station,
    book,
    need,
    note,
    run,
    site,
    target,
    until,
)


def main():
    with site(servers=24, halls=3) as box:
        first, second, third = box.cluster.site.halls
        book(box, "feed", "32kW", "4s", "--hall", second)
        book(box, "scada", "24kW", "4s", "--hall", third)
        with Bus(box) as bus, Station(box, ("scada",)) as station:
            bus.up()
            station.start()
            master = Master(station.port)
            need(master.set(24) == 0, "the setpoint was refused")
            if not CONTROL:
                box.begin_fault(
                    "cut", next(x.name for x in box.cluster.site.servers if x.hall == first)
                )
                until(lambda: box.client.status().servers.silent == 1)
            bus.send(target(5))
            time.sleep(25)
            status = box.client.status()
            need(
                not any(x.servers.silent for x in status.halls if x.name != first),
                "servers are silent in the other halls",
            )
            note(f"estimated: {status.estimated_mw * 1e3:.1f} kW, all of it in {first}")
            _, flags = master.inputs()["analog", 0]
            alerts = [(x["status"], x["severity"]) for _, x in bus.alerts]
            return not alerts or flags != ONLINE, (
                f"{second} has drawn {box.kw(second):.1f} kW against a target of 5 kW for 20 s, and the "
                f"alerts are {alerts}; the flags of {third}'s power are {flags}"
            )


run(main)
