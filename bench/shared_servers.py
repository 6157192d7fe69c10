"""The one-second offer of a Slurm site, with one job on every server and with four.

    python bench/shared_servers.py [exclusive shared chained] [--runs 3] [--scale 0.125]

The site is `rated`, scaled down and simulated. The Slurm adapter's own registry tells it of
the jobs. `shared` adds three one-node jobs to every server, which come and go. In `chained` each
gang also reaches into the next one's first server, which ties whole halls together. At the end the
whole offer is taken, and must be kept while the jobs go on changing.
"""

from itertools import count, pairwise
from random import Random
from statistics import fmean

import msgspec
import shared
from msgspec.structs import replace

from wattlease.adapters.slurm.parts import RunningJobs
from wattlease.adapters.slurm.ports import QueueEntry
from wattlease.adapters.slurm.registration import SlurmRegistry
from wattlease.adapters.slurm.rules import JobRules, SlurmSettings
from wattlease.api.routes import ROUTE_OF
from wattlease.model import api
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.genesis import Genesis

LAYOUTS = "exclusive", "shared", "chained"
MORE_TENANTS = 3
TENANT_LIFE_S = 1800
WARM_S, WATCHED_S = 90, 60
"""Caps and throttles have been timed by the end of the first."""
HOLD_S = 20


def miniature(scenario, factor):
    """The gangs shrink with the site, so that each is the same share of the ramp limit."""

    def jobs(group):
        nodes = max(1, round(group.nodes * factor))
        count = max(1, int(group.count * group.nodes * factor / nodes))
        gigabytes = group.checkpoint_gb * nodes / group.nodes
        return replace(group, count=count, nodes=nodes, checkpoint_gb=gigabytes)

    small = shared.scaled(scenario, factor)
    site = replace(small.site, rack_size=max(2, round(small.site.rack_size * factor)))
    return replace(small, site=site, jobs=tuple(map(jobs, scenario.jobs)))


class SimulatedCluster:
    """What the registry needs of a client."""

    def __init__(self, run):
        self._world, self._clients = run.world, Clients(run.cluster)

    def ask(self, request):
        answers = []
        self._clients.ask(request, answers.append)
        while not answers:
            self._world.run_for(0.005)
        return msgspec.json.decode(answers[0], type=ROUTE_OF[type(request)].view)

    def jobs(self, *, state, affected, offset, limit):
        return self.ask(api.ListJobs(offset, limit, state, affected))

    def submit_job(self, id, spec, servers, team=None):
        self._clients.ask(api.SubmitJob(id, spec, servers, team))

    def amend_job(self, id, spec, team=None):
        self._clients.ask(api.AmendJob(id, spec, team))

    def finish_job(self, id, servers=()):
        self._clients.ask(api.FinishJob(id, servers))


def slurm_jobs(scenario, layout, ids):
    """The scenario's own jobs, and the tenants beside them."""
    genesis = Genesis(scenario)
    servers, jobs, tenants = genesis.site.servers, [], []
    placed = sorted(genesis.running, key=lambda job: job.servers[0])
    for job, following in pairwise([*placed, placed[0]]):
        spec, nodes = job.spec, [servers[each] for each in job.servers]
        comment = f"wattlease:workload={spec.workload},weight={spec.weight},pause={spec.pause}"
        entry = QueueEntry("", "", "RUNNING", comment=comment)
        for node in nodes * MORE_TENANTS * (layout != "exclusive"):
            tenants.append(replace(entry, id=str(next(ids)), nodes=(node.name,)))
        neighbour = servers[following.servers[0]]
        alike = (neighbour.hall, neighbour.type) == (nodes[0].hall, nodes[0].type)
        reaches = layout == "chained" and alike and len(nodes) > 1 and spec.pause != "never"
        names = tuple(node.name for node in nodes + [neighbour] * reaches)
        jobs.append(replace(entry, id=str(next(ids)), nodes=names, cpus=len(names)))
    return jobs, tenants


def measure(scenario):
    rng, ids = Random(scenario.seed), count(1)
    jobs, tenants = slurm_jobs(scenario, scenario.name, ids)
    run = Run(SimPlan(replace(scenario, jobs=(), events=(), faults=())))
    site, world, cluster = run.cluster.site, run.world, SimulatedCluster(run)
    rules = JobRules(site, SlurmSettings(max_comment_weight=1e9))
    registry = SlurmRegistry(site, rules, cluster, lambda *_, **__: None)

    def pass_a_second(holding=False):
        for at in (at for at in range(len(tenants)) if rng.random() < 1 / TENANT_LIFE_S):
            tenants[at] = replace(tenants[at], id=str(next(ids)))
        running = RunningJobs(jobs + tenants, [], (), holding)
        registry.follow(running, (), (), float("inf"), world.now)
        world.run_for(1)

    world.run_for(10)
    run.cluster.begin()
    offers_mw = []
    for second in range(WARM_S + WATCHED_S):
        pass_a_second()
        if second >= WARM_S:
            offers_mw.append(cluster.ask(api.GetOffer()).firm[0].firm_mw)
    event = cluster.ask(api.SubmitEvent(api.EventRequest("all", 1, HOLD_S, drop_mw=offers_mw[-1])))
    world.run_for(1)
    due = len(run.cluster.samples)
    for _ in range(HOLD_S - 2):
        pass_a_second(holding=True)
    peak_mw = max(sample.site_w for sample in run.cluster.samples[due:]) / 1e6
    timeouts = sum(getattr(line, "why", "") == "timeout" for line in run.cluster.history)
    kept = event.result == "accepted" and peak_mw <= 1.03 * event.target_mw and not timeouts
    return offers_mw, kept


def main():
    parser = shared.options(__doc__, runs=3)
    parser.add_argument("layouts", nargs="*", default=LAYOUTS)
    parser.add_argument("--scale", type=float, default=1 / 8)
    parser.add_argument("--at-once", type=shared.positive, default=3)
    given = parser.parse_args()
    scenarios = [
        miniature(shared.scenario_named("rated", name=layout, seed=seed), given.scale)
        for seed in shared.seeds(given)
        for layout in given.layouts
    ]
    table = shared.Table(given)
    results = shared.side_by_side(table, measure, scenarios, given.at_once)
    for scenario, (offers_mw, kept) in results:
        table.require(kept, f"{scenario.name}, seed {scenario.seed}: the offer was not kept")
        table.add(f"{scenario.name}: mean offer", fmean(offers_mw) / given.scale, "MW", min)
        table.add(f"{scenario.name}: least offer", min(offers_mw) / given.scale, "MW", min)
    table.finish()


if __name__ == "__main__":
    main()
