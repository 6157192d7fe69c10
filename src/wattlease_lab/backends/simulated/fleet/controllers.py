"""The fleet's own controllers, and the long links over which they reach the sites."""

from collections.abc import Callable, Mapping
from random import Random
from typing import Any

import msgspec

from wattlease import raft
from wattlease.fleet.replica import FleetReplica
from wattlease.fleet.state import first_snapshot
from wattlease.model.api import Caller, Outcome, Problem, Request, SetShare, SubmitEvent
from wattlease.replication.wire import BetweenReplicas
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.fleet.links import LinkWatch
from wattlease_lab.backends.simulated.replicas import ReplicaProcess, SimReplicas
from wattlease_lab.backends.simulated.world import World
from wattlease_lab.scenario.fleets import FleetScenario
from wattlease_lab.scenario.genesis import fleet_of

STRAY_SHARE = 0.1
"""Of requests: those that go to any of a site's controllers. A client mostly knows the leader."""

_FLEET = Caller("fleet", "fleet")
_decode = msgspec.msgpack.Decoder(BetweenReplicas).decode


class SimFleet(SimReplicas["FleetProcess"]):
    """On its network each whole site is one node, which has the site's name."""

    def __init__(
        self,
        world: World,
        scenario: FleetScenario,
        sites: Mapping[str, SimCluster],
        replica: type[FleetReplica],
    ) -> None:
        super().__init__(world, fleet_of(scenario))
        self.sites, self.replica, self._round_trips_s = sites, replica, scenario.round_trips_s
        self.links = {name: LinkWatch(cluster) for name, cluster in sites.items()}
        self.on_share_answered: Callable[[], None] = lambda: None
        """For the oracle, since a site may lose its controllers just after it has answered."""
        self.on_share_sent: Callable[[], None] = lambda: None
        self.shares_held_until = self.events_lost_until = 0.0
        """Until then shares stay on their way while polls get through, and events never arrive."""
        self.own_moves: dict[str, bool] = {}
        """By hold: whether it was first sent with no request undecided, and no target unmet."""
        members = [raft.Member(each.name, each.address) for each in self.site.controllers]
        disk = raft.genesis(members, first_snapshot(world.calendar()))
        self.controllers = [FleetProcess(self, each.name, disk.copy()) for each in members]
        self.network.processes = {each.name: each for each in self.controllers}
        for controller in self.controllers:
            world.after(controller.rng.random(), controller.revive)

    def carry(self, sender: str, receiver: str, arrive: Callable[..., None], *message: Any) -> None:
        """Over a link, either way. `arrive` is called for each copy that gets through."""
        one_way_s = self._round_trips_s[sender if sender in self.sites else receiver] / 2
        if self.network.open(sender, receiver):
            for delay_s in self.network.delays(sender, receiver):
                self.world.after(one_way_s + delay_s, arrive, *message)


class FleetProcess(ReplicaProcess[FleetReplica]):
    _cluster: SimFleet

    def make_core(self, stored: raft.Stored, rng: Random) -> FleetReplica:
        fleet = self._cluster
        return fleet.replica(fleet.site, self.name, stored, self, rng, self.clock.read())

    def decode(self, data: bytes) -> Any:
        return _decode(data)

    def ask_site(self, number: int, site: str, request: Request) -> None:
        self.effect()
        if site not in self._cluster.sites:  # Nothing listens at the addresses that it was given.
            return
        fleet, message = self._cluster, (self._reach_site, self.life, number, site, request)
        if isinstance(request, SetShare) and (leader := self.core.leader):
            needed = leader.answers.is_deciding(request.id) or request.id in leader.rebalancer.short
            for hold in request.holds:
                fleet.own_moves.setdefault(hold.id, not needed)
        if (
            isinstance(request, SetShare)
            and (held_s := fleet.shares_held_until - self.world.now) > 0
        ):
            self.world.after(held_s, fleet.carry, self.name, site, *message)
        else:
            fleet.carry(self.name, site, *message)
        if isinstance(request, SetShare):
            fleet.on_share_sent()

    def request(self, request: Request, *rest: Any, **named: Any) -> None:
        if not isinstance(request, SubmitEvent) or self.world.now > self._cluster.events_lost_until:
            super().request(request, *rest, **named)

    def _reach_site(self, life: int, number: int, site: str, request: Request) -> None:
        def reply(outcome: Outcome) -> None:
            if isinstance(request, SetShare):
                self._cluster.on_share_answered()
            link = self._cluster.links[site]
            report = link.report_in(request, outcome)

            def arrive() -> None:
                if not (isinstance(outcome, Problem) and outcome.code == "unavailable"):
                    link.answered(report)
                self.core.site_answered(number, outcome, self.clock.read())

            self._cluster.carry(site, self.name, self.call, life, arrive)

        cluster = self._cluster.sites[site]
        if not (listening := [each for each in cluster.controllers if each.alive]):
            reply(Problem("unavailable", "connection refused"))
            return
        leader, stray = cluster.leader(), self.rng.random() < STRAY_SHARE
        asked = self.rng.choice(listening) if stray or leader is None else leader
        asked.call(asked.life, asked.request, request, reply, _FLEET)
