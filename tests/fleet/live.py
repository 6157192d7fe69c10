"""A small simulated fleet of real sites, which a test drives one request at a time."""

import msgspec
import numpy as np

from tests.warm import WARM_SITES
from wattlease.api.routes import ROUTE_OF
from wattlease.fleet.replica import FleetReplica
from wattlease.model import api
from wattlease.model.shares import HOLD_PREFIX
from wattlease_lab.backends.simulated.fleet.plan import FleetPlan
from wattlease_lab.backends.simulated.fleet.run import FleetRun
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.scenario.fleets import FleetScenario, ScenarioSite
from wattlease_lab.scenario.schema import JobGroup, JobProfile, Scenario, ServerGroup, SiteLayout

SERVERS = 10
LOAD_MW, PEAK_MW = SERVERS * 6500 / 1e6, SERVERS * 7400 / 1e6


def site(weight, servers, mw_per_min=None, byte_scale=1e-12, idle=0, **more):
    return Scenario(
        name="site",
        seed=1,
        duration_s=1,
        server_types=(ServerGroup("gpu", servers, idle_w=1150, min_cap_w=4650, peak_w=7400),),
        site=SiteLayout(
            halls=1,
            controllers=3,
            stores=3,
            ramp_mw_per_s=0.1,
            ramp_mw_per_min=mw_per_min,
            byte_scale=byte_scale,
        ),
        workloads=(JobProfile("work", "gpu", 6500, slowdown=0.5),),
        jobs=(JobGroup("work", servers - idle, weight=weight, **more),),
    )


class LiveFleet:
    @WARM_SITES.once
    def __init__(
        self,
        weights=(1, 1, 1),
        parts=PRODUCTION,
        replica=FleetReplica,
        sizes=None,
        mw_per_min=None,
        **more,
    ):
        sizes = sizes or [SERVERS] * len(weights)
        terms = zip(weights, sizes, mw_per_min or [None] * len(weights), strict=True)
        sites = tuple(ScenarioSite(site(*each, **more), 80) for each in terms)
        plan = FleetPlan(FleetScenario("test", 1, 1, sites))
        self.run = run = FleetRun(plan, parts, replica=replica)
        self.world, self.fleet, self.sites = run.world, run.fleet, run.sites
        run._warm_up()
        self.wait(12)  # For a baseline of steady seconds.

    def wait(self, seconds):
        self.world.run_for(seconds)

    def send(self, request, site=None, role="operator", call=None):
        """To the leader. Returns a list, to which the outcome is added when it comes."""
        cluster, outcomes = self.fleet if site is None else self.sites[site], []
        while (to := cluster.leader()) is None:
            self.wait(0.05)
        to.call(to.life, to.request, request, outcomes.append, api.Caller(role, role, call=call))
        return outcomes

    def ask(self, request, site=None, role="operator"):
        """The view that answers it, or the problem. As a client would, it asks again."""
        for _ in range(20):
            outcomes = self.send(request, site, role)
            while not outcomes:
                self.wait(0.005)
            if isinstance(outcomes[0], bytes):
                return msgspec.json.decode(outcomes[0], type=ROUTE_OF[type(request)].view)
            if outcomes[0].code != "unavailable":
                break
            self.wait(0.05)
        return outcomes[0]

    def request(self, name="e", deadline_s=10, hold_s=15, notice_s=0, **terms):
        start = self.world.calendar(notice_s)
        return api.SubmitEvent(api.EventRequest(name, deadline_s, hold_s, start=start, **terms))

    def event(self, *given, **terms):
        return self.ask(self.request(*given, **terms))

    def accepted(self, *given, **terms):
        answer = self.event(*given, **terms)
        assert answer.result == "accepted", answer.reason
        return answer

    def deepest_mw(self, **terms):
        """The largest drop that previews accept. An offer is less, since it allows for a loss."""
        low_mw, high_mw = 0.0, self.ask(api.GetStatus()).baseline_mw
        while high_mw - low_mw > 2e-4:
            drop_mw = (low_mw + high_mw) / 2
            fits = self.ask(api.PreviewEvent(self.request(drop_mw=drop_mw, **terms).event)).accepted
            low_mw, high_mw = (drop_mw, high_mw) if fits else (low_mw, drop_mw)
        return low_mw * 0.995

    def limits_mw(self, name="e"):
        return [share.limit_mw for share in self.ask(api.GetSplit(name))]

    def holds(self, site):
        """Those that the site's own log still has to run."""
        events = self.sites[site].leader().core.ledger.open_events
        holds = (event for name, event in events.items() if name.startswith(HOLD_PREFIX))
        return [hold for hold in holds if self.world.calendar() < hold.end]

    def held_mw(self, at):
        """The most that the sites' own logs let them draw together at that time."""
        sites = map(self.holds, range(len(self.sites)))
        limits = ([x.target_w / 1e6 for x in holds if x.due <= at <= x.end] for holds in sites)
        return sum(min(limits_mw, default=PEAK_MW) for limits_mw in limits)

    def cut(self, site):
        self.fleet.network.cut[f"site-{site}"] += 1

    def heal(self):
        self.fleet.network.cut.clear()

    def set_calendars(self, site, ahead_s):
        for controller in self.sites[site].controllers:
            controller.calendar_ahead_s = ahead_s

    def seconds(self, at):
        return (at - self.world.calendar()).total_seconds() + self.world.t_s

    def power_mw(self, since, until):
        """By the plants, which no controller can see."""
        since_s, until_s = self.seconds(since), self.seconds(until)
        rows = zip(*(cluster.samples for cluster in self.sites), strict=False)
        inside = (row for row in rows if since_s <= row[0].t_s <= until_s)
        return np.array([sum(sample.site_w for sample in row) for row in inside]) / 1e6

    def assert_met(self, name="e"):
        """Wait for the end of its window, and hold the true power to each of its targets."""
        view = self.ask(api.GetEvent(name))
        self.wait(max(self.seconds(view.end) - self.world.t_s, 0))
        for target in view.targets:
            power_mw = self.power_mw(target.since, target.until)
            assert power_mw.max() <= 1.03 * target.target_mw
            assert power_mw.mean() <= target.target_mw

    def assert_kept(self, name="e"):
        self.assert_met(name)
        self.wait(12)
        assert self.ask(api.GetEvent(name)).verdict == "kept"
