"""A site has `share bound --longest 20m`. The fleet's offer says that it stands for holds of up to
an hour, and counts that site in full. A request for 90% of it, for 30 minutes, is refused at once.

control: no bound.
"""

import time

from rig import CONTROL, fleet, need, run, say, scenario


def main():
    with fleet(east=scenario(20), west=scenario(20)) as (whole, east, _west):
        if not CONTROL:
            need(east.cli("share", "bound", "--longest", "20m")[0] == 0, "the bound was not set")
        time.sleep(8)
        offer, asked = whole.client.offer(), time.time()
        drop = next(x.firm_mw for x in offer.firm if x.deadline_s == 10)
        need(drop > 0.01, "nothing is on offer")
        hold_s = min(offer.hold_s, 1800)
        event = whole.submit("peak", drop_mw=0.9 * drop, deadline_s=10, hold_s=hold_s)
        say(f"offered {drop * 1e3:.1f} kW within 10 s, for up to {offer.hold_s:.0f} s")
        say(
            f"{0.9e3 * drop:.1f} kW for {hold_s:.0f} s was {event.result} {time.time() - asked:.2f} s later: feasible {event.feasible_mw}; {event.reason}"
        )
        return event.result == "refused"


run(main)
