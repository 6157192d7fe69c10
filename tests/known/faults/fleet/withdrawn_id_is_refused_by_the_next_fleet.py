"""A fleet's log is lost during an event. It is made again, and the sites' operators end the old
holds with `share withdraw`, as docs/fleet.md says. The grid sends its event again, for a quarter of
the new offer. It is refused for good, with nothing feasible, since the sites remember that the
*old* log's event of that id was withdrawn.

control: the event is sent under another id.
"""

import time

from rig import CONTROL, ApiError, Fleet, fleet, need, run, say, scenario


def main():
    with fleet(east=scenario(20), west=scenario(20)) as (old, east, west):
        old.accepted("peak", drop_mw=0.03, deadline_s=10, hold_s=1800, start=time.time() + 7200)
        for name in old.NAMES:
            old.kill(name)
        with Fleet(old.folder.with_name("again")) as new:
            for site in (east, west):
                new.join(site)
                need(site.cli("share", "withdraw", "peak")[0] == 0, "nothing was withdrawn")
            time.sleep(8)
            offered = next(x.firm_mw for x in new.client.offer().firm if x.deadline_s == 10)
            try:
                event = new.submit(
                    "other" if CONTROL else "peak", drop_mw=offered / 4, deadline_s=10, hold_s=1800
                )
            except ApiError as error:
                need(error.code == "conflict", error.message)
                return say("the id is a conflict:", error.message)
            say(
                f"offered {offered * 1e3:.1f} kW; a quarter of it is {event.result}: feasible {event.feasible_mw}; {event.reason}"
            )
            return event.result == "refused"


run(main)
