"""Power that does not fit 16 bits is sent as a good 32767 when variation 4 is asked for.

A variation without flags means "online, and nothing else", so the outstation must answer with
variation 2 and OVER_RANGE, as it does for every other flag. Here 96 kW is counted in watts, which
is like 96 MW with the default `count_w`. With `control`, the master asks for variation 2.
"""

import struct

from rig import (
    CONTROL,
    ONLINE,
    Master,
    Station,
    book,
    run,
    site,
)

OVER_RANGE = 0x20


def main():
    with site() as box, Station(box, lines='count_w = "1W"') as station:
        book(box)
        station.start()
        with Master(station.port) as master:
            body = master.ask(1, bytes([30, 2 if CONTROL else 4, 0, 0, 0]))
        if not body:
            return False, "the read was refused"
        layout = {1: "<Bi", 2: "<Bh", 3: "<i", 4: "<h"}[body[1]]
        *_, flags, value = ONLINE, *struct.unpack(layout, body[5:])
        return (
            flags == ONLINE and value < 90_000,
            f"the site draws {box.kw() * 1e3:.0f} W, and the master reads {value} with flags {flags:#04x}",
        )


run(main)
