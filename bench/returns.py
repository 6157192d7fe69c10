"""How soon power comes back after an event and after a cold start, beside what the limit needs.

python bench/returns.py [--scenario calm rated] [--servers 12000]

One real controller runs on a virtual clock, with the arrays of `bench/leader.py` for its servers.
It starts cold, and then takes its scenario's first event, or the offer if that is refused, with no
fault. On another number of servers the jobs shrink with the site and its ramp limit, and rounds are
still spaced as at full size.
"""

import msgspec
import numpy as np
import shared
from leader import LONGEST_START_S, Rig
from msgspec.structs import replace

from wattlease.control import leader
from wattlease.model import api

SAMPLES = 10
"""In each second."""
REST_S, HOLD_S = 20, 25
RETURNED = 0.95
S_PER_SERVER = leader.S_PER_SERVER


class Meter:
    def __init__(self, rig):
        self._rig, self.power_w = rig, []

    def run(self, seconds):
        for _ in range(round(seconds * SAMPLES)):
            self._rig.run("return", 0.999 / SAMPLES)
            self.power_w.append(self._rig.agents.power_w(self._rig.now))

    def run_until_steady(self):
        until = self._rig.now + LONGEST_START_S
        self.run(5)
        while not self._rig.is_steady() and self._rig.now < until:
            self.run(1)

    def mean_w(self, seconds):
        return float(np.mean(self.power_w[-seconds * SAMPLES :]))

    def return_s(self, since, from_w, to_w):
        """From that sample, until the mean of a second has come nearly all of the way."""
        means_w = np.convolve(self.power_w, np.ones(SAMPLES) / SAMPLES)[since : len(self.power_w)]
        back = np.flatnonzero(means_w >= from_w + RETURNED * (to_w - from_w))
        return (back[0] + 1) / SAMPLES if len(back) else None

    def steepest_w(self):
        power_w = np.array(self.power_w)
        return float((power_w[SAMPLES:] - power_w[:-SAMPLES]).max())


def take_event(rig, event):
    """Its first event or the offer. Returns when the window ends, or None if both are refused."""
    drop_mw = event.drop_mw
    for name in ("asked", "offered"):
        request, start = api.EventRequest(name, event.deadline_s, HOLD_S, drop_mw=drop_mw), rig.now
        rig.run("answer", event.deadline_s, answers := rig.ask(api.SubmitEvent(request)))
        if (answer := msgspec.json.decode(answers[0]))["result"] == "accepted":
            return start + event.deadline_s + HOLD_S
        drop_mw = answer["feasible_mw"]
    return None


def measure(job):
    scenario, full_size = job
    leader.S_PER_SERVER = S_PER_SERVER * full_size / scenario.servers
    meter, limit_w = Meter(rig := Rig(scenario, cold=True)), scenario.site.ramp_mw_per_s * 1e6
    meter.run_until_steady()
    steady_s, cold_w = rig.now, meter.power_w[0]
    meter.run(REST_S)
    free_w = meter.mean_w(10)
    figures = {
        "cold start, until steady": (steady_s, "s"),
        "  until the power is there": (meter.return_s(0, cold_w, free_w), "s"),
        "  what the limit needs to rise": (RETURNED * (free_w - cold_w) / limit_w, "s"),
    }
    if (end := take_event(rig, scenario.events[0])) is None:
        return False, figures
    meter.run(end - rig.now)
    since, low_w = len(meter.power_w), meter.mean_w(1)
    meter.run_until_steady()
    return meter.steepest_w() <= limit_w, figures | {
        "return": (meter.return_s(since, low_w, free_w), "s"),
        "  what the limit needs to return": (RETURNED * (free_w - low_w) / limit_w, "s"),
        "steepest second, of the limit": (meter.steepest_w() / limit_w, "%"),
    }


def in_proportion(scenario, servers):
    """Large jobs keep their share of the site, and small ones become fewer."""
    factor = servers / scenario.servers

    def shrunk(group):
        nodes = int(group.nodes * factor)
        if nodes < 2:
            return replace(group, count=max(1, int(group.count * factor)))
        return replace(group, nodes=nodes - nodes % scenario.site.halls * group.spread)

    return replace(shared.scaled(scenario, factor), jobs=tuple(map(shrunk, scenario.jobs)))


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--scenario", nargs="+", default=["calm", "rated", "giant", "timed"])
    parser.add_argument("--servers", type=shared.positive, default=12_000, help="at most")
    given = parser.parse_args()
    table, jobs = shared.Table(given), []
    for name in given.scenario:
        for seed in shared.seeds(given):
            whole = shared.scenario_named(name, seed=seed)
            fits = whole.servers <= given.servers
            jobs.append((whole if fits else in_proportion(whole, given.servers), whole.servers))
    for job in jobs:
        name, (kept, figures) = job[0].name, measure(job)
        table.require(kept, f"{name}, seed {job[0].seed}: refused, or over the ramp limit")
        for label, figure in figures.items():
            table.add(f"{name}: {label}", *figure)
    table.finish()


if __name__ == "__main__":
    main()
