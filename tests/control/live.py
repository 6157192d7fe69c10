"""A small simulated site that a test drives one request at a time, and can look inside."""

import msgspec
import numpy as np
from msgspec.structs import replace

from tests.control.settling import settle
from tests.lab.backends.simulated.sites import site
from tests.warm import WARM_SITES
from wattlease.api.routes import ROUTE_OF
from wattlease.cli.site import proposal
from wattlease.model import api, packing
from wattlease.model.jobs import JobSpec
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.genesis import WORK_VARIABLE
from wattlease_lab.scenario.growth import addressed

DAY_S = 86_400


class LiveSite:
    @WARM_SITES.once
    def __init__(
        self,
        servers=20,
        sections=None,
        parts=PRODUCTION,
        changeable=False,
        control=None,
        scopes=(),
        **tables,
    ):
        run = Run(SimPlan(site(servers, **tables), scopes=scopes), parts)
        self.world, self.cluster = run.world, run.cluster
        if changeable:
            self.cluster.site = replace(addressed(self.cluster.site), control=control)
            self.cluster.log_oracle.shadow_asked = control is not None
        if sections or changeable:
            self.cluster.site = replace(self.cluster.site, sections=sections or {})
            for controller in self.cluster.controllers:
                controller.kill()
                controller.revive()
        self._clients = Clients(self.cluster, lambda _: None)
        self.settle(at_least_s=25)
        self.cluster.begin()

    @property
    def leader(self):
        return self.cluster.leader().core.leader

    def snapshot(self):
        return self.leader.observe(self.cluster.leader().clock.read())

    def agenda(self):
        return self.leader.agendas.current(self.snapshot())

    def wait(self, seconds):
        self.world.run_for(seconds)

    def settle(self, at_least_s=0):
        settle(self.world, self.cluster, at_least_s)

    def send(self, request):
        self._clients.ask(request)

    def ask(self, request):
        """The view that answers it, or the problem."""
        return self.ask_together([request])[0]

    def ask_together(self, requests):
        outcomes = [[] for _ in requests]
        for request, its in zip(requests, outcomes, strict=True):
            self._clients.ask(request, its.append)
        for _ in range(3000):
            if all(outcomes):
                break
            self.wait(0.005)
        return [
            outcome
            if isinstance(outcome, api.Problem)
            else msgspec.json.decode(outcome, type=ROUTE_OF[type(request)].view)
            for request, [outcome] in zip(requests, outcomes, strict=True)
        ]

    def event(self, name, deadline_s, hold_s=30, notice_s=0, **terms):
        start = self.world.calendar(notice_s)
        request = api.EventRequest(name, deadline_s, hold_s, start=start, **terms)
        return self.ask(api.SubmitEvent(request))

    def take_offer(self, name, deadline_s, **terms):
        refusal = self.event(f"{name}?", deadline_s, drop_mw=99, **terms)
        taken = self.event(name, deadline_s, drop_mw=refusal.feasible_mw, **terms)
        assert taken.result == "accepted", taken.reason
        return taken

    def fixed(self, hall=None):
        """The terms of a drop from the grid's own baseline, which is here the same as ours."""
        return {"hall": hall, "baseline_mw": self.ask(api.GetOffer(hall)).baseline_mw}

    def take_floor(self, name, deadline_s, hall=None, **terms):
        return self.take_offer(name, deadline_s, **self.fixed(hall), **terms)

    def fallen_mw(self, hall=None):
        """The load that a drop which is booked now finds to have ended since its baseline."""
        name = f"probe-{self.world.t_s}"
        return self.event(name, 10, notice_s=DAY_S, hall=hall, drop_mw=0.001).fallen_mw

    def load_w(self, scope=-1):
        """Its baseline, less the load that the leader knows to have gone since."""
        return self.leader.baselines.load_w(self.snapshot(), scope)

    def seconds(self, at):
        return (at - self.world.calendar(0)).total_seconds() + self.world.t_s

    def window_mw(self, since, until, hall=None):
        """The true power between two calendar times."""
        since_s, until_s = self.seconds(since), self.seconds(until)
        inside = (x for x in self.cluster.samples if since_s <= x.t_s <= until_s)
        return np.array([x.site_w if hall is None else x.halls_w[int(hall)] for x in inside]) / 1e6

    def assert_kept(self, answer):
        """Wait for its verdict. The truth is held to the answer, and the answer has not moved."""
        assert answer.result == "accepted", answer.reason
        self.wait(max(self.seconds(answer.end) - self.world.t_s, 0) + 6)
        view, owed_mw = self.ask(api.GetEvent(answer.id)), answer.target_mw - answer.fallen_mw
        power_mw = self.window_mw(answer.due, answer.end, answer.request.hall)
        assert view.targets == answer.targets
        assert power_mw.max() <= 1.03 * owed_mw and power_mw.mean() <= owed_mw
        assert view.verdict == "kept"

    def submit(self, name, work_s=None, **spec):
        env = {WORK_VARIABLE: str(work_s)} if work_s else {}
        return self.ask(api.SubmitJob(name, JobSpec("work", env=env, **spec)))

    def site_in_force(self):
        return packing.unpack(self.ask(api.GetSite()).packed, self.cluster.site)

    def apply(self, **changes):
        """Needs `changeable`."""
        changed = replace(self.site_in_force(), **changes)
        return self.ask(proposal(changed, self.ask(api.GetSite()))[1])

    def state(self, name):
        return self.ask(api.GetJob(name)).state

    def status(self):
        return self.ask(api.GetStatus())

    def power_mw(self):
        """By the plant, which the controller cannot see."""
        return self.cluster.samples[-1].site_w / 1e6

    def end_jobs(self, count):
        for job in self.cluster.genesis.running[:count]:
            self.ask(api.CancelJob(job.id))

    def foreseen_and_true_losses(self, deadline_s, hold_s, share):
        """By team, for an event that takes this share of the offer. The truth is the plant's."""

        def progress_s(at):
            self.wait(self.seconds(at) - self.world.t_s)
            instances = self.cluster.plant._instances
            return {x.launch.job: instances.progress_s[row] for row, x in instances._by_row.items()}

        request = api.EventRequest("e", deadline_s, hold_s, drop_mw=999)
        request = replace(request, drop_mw=share * self.ask(api.PreviewEvent(request)).feasible_mw)
        preview, event = self.ask(api.PreviewEvent(request)), self.ask(api.SubmitEvent(request))
        assert event.result == "accepted", event.reason
        before, after, lost = progress_s(event.due), progress_s(event.end), {}
        for number, job in self.leader.ledger.state.jobs.items():
            own = 1 - (after[number] - before[number]) / hold_s
            lost.setdefault(job.team, []).extend([own] * job.spec.servers)
        true = {team: float(np.mean(each)) for team, each in lost.items()}
        return {each.team: each.work_lost for each in preview.teams}, true
