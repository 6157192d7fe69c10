"""What `ride_through_s` costs the offers, and what paths cost the leader.

python bench/ride_through.py [--servers 12000]

It uses the rig of bench/leader.py. The CPU is with one booking, an hour ahead.
"""

from datetime import timedelta

import msgspec
import shared
from leader import LONGEST_START_S, Rig, sized
from msgspec.structs import replace

from wattlease.model import api

RIDES_S = 0, 60, 600
WATCHED_S = 30


def answer(rig, request):
    answers = rig.ask(request)
    rig.run("ask", 5, answers)
    return msgspec.json.decode(answers[0])


def measure(scenario):
    rig = Rig(scenario)
    rig.run("start", 25)
    while not rig.is_steady() and rig.now < LONGEST_START_S:
        rig.run("start", 1)
    offer = answer(rig, api.GetOffer())
    start = rig.calendar() + timedelta(hours=1)
    booking = api.EventRequest("e", 10, 60, start=start, drop_mw=offer["baseline_mw"] * 0.4)
    accepted = answer(rig, api.SubmitEvent(booking))["result"] == "accepted"
    rig.run("booked", WATCHED_S)
    return accepted, {
        **{f"offer in {x['deadline_s']:g} s": (x["firm_mw"], "MW") for x in offer["firm"]},
        "CPU": (sum(rig.steps_s["booked"]) / WATCHED_S, "cores"),
    }


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--servers", type=shared.positive, default=12_000)
    given = parser.parse_args()
    table, sites = (
        shared.Table(given),
        [sized("rated", given.servers, x) for x in shared.seeds(given)],
    )
    scenarios = [replace(x, site=replace(x.site, ride_through_s=s)) for x in sites for s in RIDES_S]
    for scenario, (accepted, figures) in shared.side_by_side(table, measure, scenarios, 1):
        label = f"{scenario.site.ride_through_s} s"
        table.require(accepted, f"{label}, seed {scenario.seed}: the booking was refused")
        for name, (value, unit) in figures.items():
            table.add(f"{label}: {name}", value, unit, min if unit == "MW" else max)
    table.finish()


if __name__ == "__main__":
    main()
