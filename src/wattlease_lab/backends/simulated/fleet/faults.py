"""Faults on the fleet's own controllers and links: a scenario's, and the simulator's mishaps."""

from collections import Counter
from collections.abc import Callable, Iterable
from math import inf
from random import Random

from wattlease.raft import Stored
from wattlease_lab.backends.simulated.fleet.controllers import FleetProcess, SimFleet
from wattlease_lab.backends.simulated.fleet.plan import FleetMishap
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.backends.simulated.sim_faults import draw_weather
from wattlease_lab.backends.simulated.tasks import SimTime
from wattlease_lab.driver.injector import FleetInjector
from wattlease_lab.scenario.fleets import FLEET_CONTROLLERS, site_name
from wattlease_lab.scenario.schema import FaultKind, ScenarioFault

_LOOK_S = 0.05
_MOST_EFFECTS = 40
"""A tripped leader dies within this many messages and writes, which a request takes about."""


class FleetFaults:
    """The driver's `ControllersView` and `Faultable`."""

    election_wait_s = inf

    def __init__(self, fleet: SimFleet) -> None:
        self._fleet, self._time = fleet, SimTime(fleet)
        self._rng = fleet.world.rng("faults")
        self._named = {each.name: each for each in fleet.controllers}
        self._at_zero = {each.name: each.disk.copy() for each in fleet.controllers}
        self._unrepaired: FleetProcess | None = None
        self._down: Counter[str] = Counter()
        self.injector = FleetInjector(self._time, self._time, self, self)

    def strike(self, kind: FaultKind, name: str, for_s: float) -> None:
        """A fault on a controller that the caller has picked."""
        fault = ScenarioFault(kind, "fleet_controller", at_s=self._time.now_s(), for_s=for_s)
        self._time.spawn(self.injector.hit(fault, [name]))

    def rng(self, number: int) -> Random:
        return self._rng

    async def leader(self) -> str | None:
        leader = self._fleet.leader()
        return leader.name if leader else None

    async def look_again(self) -> None:
        await self._time.sleep(_LOOK_S)

    def under_fault(self) -> Counter[str]:
        return self._down

    async def begin_fault(self, kind: FaultKind, names: list[str]) -> None:
        self._down.update(names)
        for name in names:
            if kind == "cut":
                self._fleet.network.cut[name] += 1
            elif kind == "pause":
                self._named[name].freeze()
            else:
                self._named[name].kill()

    async def end_fault(self, kind: FaultKind, names: list[str]) -> None:
        self._down -= Counter(names)
        for name in names:
            if kind == "cut":
                self._fleet.network.cut -= Counter([name])
            elif kind == "pause":
                self._named[name].thaw()
            else:
                self._restart(self._named[name], kind)

    def _restart(self, controller: FleetProcess, kind: FaultKind) -> None:
        """The promises assume one bad disk at a time, so a second one is left as it was."""
        other = self._unrepaired
        if kind != "kill" and (other is None or other is controller or other.caught_up):
            controller.disk = Stored() if kind == "wipe" else self._at_zero[controller.name].copy()
            self._unrepaired = controller
        controller.revive()

    def begin_loss(self, share: float) -> None:
        self._fleet.network.conditions.append(NetworkConditions(share))

    def end_loss(self, share: float) -> None:
        self._fleet.network.conditions.remove(NetworkConditions(share))


class FleetMishaps:
    """Each method begins one kind, and sees to its end."""

    def __init__(
        self, fleet: SimFleet, faults: FleetFaults, restore: Callable[[FleetMishap], None]
    ) -> None:
        self._fleet, self._world, self._network = fleet, fleet.world, fleet.network
        self._faults, self._restore, self._rng = faults, restore, fleet.world.rng("mishaps")

    def begin(self, mishap: FleetMishap) -> None:
        self._world.note("mishap", mishap.kind, site=mishap.site, for_s=round(mishap.for_s, 3))
        getattr(self, f"_{mishap.kind}")(mishap)

    def _weather(self, mishap: FleetMishap) -> None:
        """Messages are lost, late, repeated and reordered."""
        link = None if mishap.site is None else site_name(mishap.site)
        self._brew(draw_weather(self._rng, link), mishap.for_s)

    def _stall(self, mishap: FleetMishap) -> None:
        """What the leader sends in one moment reaches the sites long after what it sends next."""
        held = NetworkConditions(
            node=self._leader().name,
            receivers=frozenset(self._sites(mishap)),
            held_until=self._world.now + mishap.for_s,
        )
        self._brew(held, mishap.for_s * self._rng.choice((0.1, 0.3, 1)))

    def _one_way(self, mishap: FleetMishap) -> None:
        """Sites hear the fleet, and their answers are lost."""
        pairs = ((site, name) for site in self._sites(mishap) for name in FLEET_CONTROLLERS)
        self._block(pairs, mishap.for_s)

    def _depose(self, mishap: FleetMishap) -> None:
        """The leader still reaches sites and clients, and hears no follower.

        Half of the time they still hear it, so that its last entries commit under its successor.
        """
        leader = self._leader().name
        self._block(((name, leader) for name in FLEET_CONTROLLERS), mishap.for_s)
        if self._rng.random() < 0.5:
            self._block(((leader, name) for name in FLEET_CONTROLLERS), mishap.for_s)

    def _doze(self, mishap: FleetMishap) -> None:
        """The leader wakes from a freeze, and acts for a while before it hears of its successor."""
        leader, deaf_s = self._leader().name, mishap.for_s + self._rng.random()
        self._faults.strike("pause", leader, mishap.for_s)
        self._block(((name, leader) for name in FLEET_CONTROLLERS), deaf_s)

    def _trip(self, mishap: FleetMishap) -> None:
        """The leader dies between two of its effects, such as the holds at two sites."""
        leader, effects = self._leader(), self._rng.randrange(_MOST_EFFECTS)
        leader.arm(effects, lambda: self._faults.strike("kill", leader.name, mishap.for_s / 2))
        self._world.after(mishap.for_s / 2, leader.disarm)

    def _strand(self, mishap: FleetMishap) -> None:
        """The leader dies with holds undecided, and its client takes seconds to ask again.

        The successor releases those holds meanwhile, but the sites hear of that only afterwards.
        """
        fleet, world = self._fleet, self._world

        def fall() -> None:
            self._faults.strike("kill", self._leader().name, mishap.for_s)
            fleet.events_lost_until = world.now + self._rng.uniform(3, 6)
            fleet.shares_held_until = fleet.events_lost_until + self._rng.uniform(0, 2)

        def fall_once() -> None:
            fleet.on_share_sent = lambda: None
            world.after(0, fall)

        fleet.on_share_sent = fall_once
        world.after(mishap.for_s, setattr, fleet, "on_share_sent", lambda: None)

    def _slow_disk(self, mishap: FleetMishap) -> None:
        """Entries commit late."""
        slow_s = self._rng.choice((0.1, 0.5, 3))
        for each in self._fleet.controllers:
            each.slow_disk_s = slow_s
            self._world.after(mishap.for_s, setattr, each, "slow_disk_s", 0.0)

    def _leader(self) -> FleetProcess:
        return self._fleet.leader() or self._rng.choice(self._fleet.controllers)

    def _sites(self, mishap: FleetMishap) -> list[str]:
        return list(self._fleet.sites) if mishap.site is None else [site_name(mishap.site)]

    def _brew(self, conditions: NetworkConditions, for_s: float) -> None:
        self._world.note("mishap", repr(conditions))
        self._network.conditions.append(conditions)
        self._world.after(for_s, self._network.conditions.remove, conditions)

    def _block(self, pairs: Iterable[tuple[str, str]], for_s: float) -> None:
        def heal() -> None:
            self._network.blocked -= blocked

        self._network.blocked += (blocked := Counter(pairs))
        self._world.after(for_s, heal)
