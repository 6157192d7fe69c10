"""Lease length and election timeout, against needless self-capping and firm power.

python bench/lease_length.py [--timings 4.5/0.3 3.3/0.3] [--site calm] [--runs 1] [--at-once 4]

A timing is a lease and an election timeout, in seconds. Those that a site file would refuse run
too. Each meets the same troubles on the simulator, on a small site with no event, so every lapse
is needless. The firm offer is worked out for the whole site, from one snapshot of it.
"""

import dataclasses
from functools import partial

import random_sites
import shared
from msgspec.structs import replace

from wattlease.control.limits import Limit
from wattlease.control.power.admission import Admission
from wattlease.control.scopes import WHOLE_SITE
from wattlease.control.servers.inventory import Inventory
from wattlease.model.timing import Ratings, Timing
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import LOSS_DELAY_S, ScenarioFaults
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.backends.simulated.world import World
from wattlease_lab.scenario.genesis import Genesis

TIMINGS = [f"{lease_s}/0.3" for lease_s in (2, 2.5, 3.3, 4.2, 4.5, 5.2, 7, 10)]
TIMINGS += [f"4.5/{election_s}" for election_s in (0.08, 0.15, 0.45, 1)]
SERVERS = 120
RAMP_FACTOR = 5
"""So few servers' swings would fill the scaled ramp limit, and recovery would take minutes."""
DEADLINES_S = 1, 2, 5, 8, 10
REPEATS = 4
DOWN_S = 4.0
LOSS_S = 30.0
PATIENCE_S = 120.0


class Unchecked(Timing, frozen=True):
    def check(self, ratings):
        """Lets a timing run that a site file would refuse."""


def timing(text):
    lease_s, election_s = map(float, text.split("/"))
    return Unchecked(lease_s=lease_s, election_s=election_s)


def label(chosen):
    name = f"lease {chosen.lease_s:g} s, election {chosen.election_s:g} s"
    try:
        Timing.check(chosen, Ratings())
    except ValueError:
        return f"{name} (refused)"
    return name


class Site:
    """A simulated site that is up and at full speed."""

    def __init__(self, scenario, chosen, ramp_factor):
        ramp_mw_per_s = scenario.site.ramp_mw_per_s * ramp_factor
        genesis = Genesis(scenario)
        genesis.site = replace(genesis.site, timing=chosen, ramp_mw_per_s=ramp_mw_per_s)
        self.world = World(scenario.seed)
        self.cluster = SimCluster(self.world, genesis, PRODUCTION, forgiving=False)
        self.clients = Clients(self.cluster, lambda _: None)
        self.clients.read_status(0.45)
        self.faults = ScenarioFaults(self.cluster, DiskFaults(self.cluster, careful=False))
        self.rng = self.world.rng("troubles")
        self.failovers_s = []
        self.recover()

    def recover(self):
        self.clients.status, give_up_at = None, self.world.now + PATIENCE_S
        while not self._whole() and self.world.now < give_up_at:
            self.world.run_for(0.5 + self.rng.random())

    def _whole(self):
        status = self.clients.status
        leased = all(server.oracle.leased for server in self.cluster.servers)
        return leased and status and status.steady and not self.faults.in_force

    def leader(self, after_term=0):
        """Wait for one that its servers have answered."""
        while True:
            process = self.cluster.leader()
            leader = process and process.core.leader
            if leader and leader.ready and leader.term > after_term:
                return process
            self.world.run_for(0.005)

    def reports_per_s(self, for_s=10):
        """For each server. One whose lease is short asks again without waiting a period."""
        readings = self.leader().core.leader.server_table.readings
        before = readings["counter"].mean()
        self.world.run_for(for_s)
        return (readings["counter"].mean() - before) / for_s

    def lose_leaders(self, kind, count=1):
        """Each further one is lost the moment that it is elected."""
        self.leader()
        began = self.world.now
        for _ in range(count):
            while (process := self.cluster.leader()) is None:
                self.world.run_for(0.0002)
            term = process.health.term
            self.faults.strike(kind, "leader", [process.name], DOWN_S)
        self.leader(term)
        self.failovers_s.append(self.world.now - began)
        self.world.run_for(DOWN_S)

    def stall_leader(self, for_s):
        self.faults.strike("pause", "leader", [self.leader().name], for_s)
        self.world.run_for(for_s + 2)

    def stall_network(self, for_s):
        self._brew(NetworkConditions(held_until=self.world.now + for_s), for_s)

    def lose_packets(self, share):
        self._brew(NetworkConditions(loss=share, delay_s=LOSS_DELAY_S), LOSS_S)

    def _brew(self, conditions, for_s):
        self.cluster.network.conditions.append(conditions)
        self.world.run_for(for_s)
        self.cluster.network.conditions.remove(conditions)
        self.world.run_for(2)


TROUBLES = {
    "30 quiet seconds": (lambda site: site.world.run_for(30), 1),
    "leader killed": (lambda site: site.lose_leaders("kill"), REPEATS),
    "leader frozen": (lambda site: site.lose_leaders("pause"), REPEATS),
    "two leaders frozen in a row": (lambda site: site.lose_leaders("pause", 2), REPEATS),
    "leader stalls 0.2 s": (lambda site: site.stall_leader(0.2), REPEATS),
    "leader stalls 0.4 s": (lambda site: site.stall_leader(0.4), REPEATS),
    "network stalls 1 s": (lambda site: site.stall_network(1), 2),
    "network stalls 2 s": (lambda site: site.stall_network(2), 2),
    "network stalls 3 s": (lambda site: site.stall_network(3), 2),
    "5% loss for 30 s": (lambda site: site.lose_packets(0.05), 1),
    "20% loss for 30 s": (lambda site: site.lose_packets(0.2), 1),
    "40% loss for 30 s": (lambda site: site.lose_packets(0.4), 1),
}


def suffer(scenario, chosen):
    """Rows for the table. Each figure is for one occurrence of its trouble."""
    small = shared.scaled(scenario, SERVERS / scenario.servers)
    # A routine checkpoint would count as throughput lost.
    jobs = tuple(replace(group, checkpoint_every_s=1e8) for group in small.jobs)
    site = Site(replace(small, jobs=jobs), chosen, RAMP_FACTOR)
    rows = [(f"{label(chosen)}: reports", site.reports_per_s(), "a server a second")]
    samples = site.cluster.samples
    for name, (trouble, repeats) in TROUBLES.items():
        before, first, began = site.clients.status, len(samples), site.world.now
        for _ in range(repeats):
            trouble(site)
            site.recover()
        after, seen = site.clients.status, samples[first:]
        lost = 1 - sum(each.work_rate for each in seen) / sum(each.work_full for each in seen)
        figures = [
            ("lapses", (after.lapses - before.lapses) / repeats / SERVERS * 100, "a 100 servers"),
            ("elections", (after.term - before.term) / repeats, ""),
            (
                "throughput lost",
                round(lost * (site.world.now - began) / repeats, 6) + 0,
                "site-seconds",
            ),
            *(("failover", taken_s, "s") for taken_s in site.failovers_s),
        ]
        site.failovers_s.clear()
        rows += [(f"{label(chosen)}: {name}: {what}", *rest) for what, *rest in figures]
    return rows


def offers(scenario, timings):
    site, rows = Site(scenario, Timing(), ramp_factor=100), []
    site.world.run_for(10)
    process = site.leader()
    leader = process.core.leader
    snapshot = leader.observe(process.clock.read())
    agenda, baseline_w = leader.agendas.current(snapshot), leader.history.baseline_w(WHOLE_SITE)
    for chosen in timings:
        inventory = Inventory(replace(site.cluster.site, timing=chosen), has_switches=True)
        retimed = dataclasses.replace(snapshot, inventory=inventory)
        floor_cache = dataclasses.replace(agenda.floor_cache, snapshot=retimed)
        for deadline_s in DEADLINES_S:
            due = snapshot.now + deadline_s
            asked = Limit("", 0, WHOLE_SITE, 0.0, baseline_w, snapshot.now, due, due + 60)
            firm_w, _ = Admission(agenda.under(floor_cache), asked).offer()
            rows.append((f"{label(chosen)}: firm in {deadline_s} s", firm_w / 1e6, "MW", min))
    return rows


def main():
    parser = shared.options(__doc__)
    parser.add_argument("--timings", type=timing, nargs="+", default=list(map(timing, TIMINGS)))
    parser.add_argument("--site", choices=("calm", *random_sites.KINDS), default="calm")
    parser.add_argument("--only", choices=("troubles", "offers"))
    parser.add_argument("--at-once", type=shared.positive, default=4)
    given = parser.parse_args()
    table, works = shared.Table(given), []
    scenarios = [
        shared.scenario_named("calm", seed=seed)
        if given.site == "calm"
        else random_sites.draw(given.site, seed)
        for seed in shared.seeds(given)
    ]
    if given.only != "offers":
        works += [partial(suffer, chosen=chosen) for chosen in given.timings]
    if given.only != "troubles":
        works.append(partial(offers, timings=given.timings))
    for work in works:
        for _, rows in shared.side_by_side(table, work, scenarios, given.at_once):
            for row in rows:
                table.add(*row)
    table.finish()


if __name__ == "__main__":
    main()
