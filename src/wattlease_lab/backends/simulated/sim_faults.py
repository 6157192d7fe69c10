"""The faults that only the simulator can inject."""

from collections import Counter
from collections.abc import Callable, Sequence
from itertools import product
from random import Random

import msgspec

from wattlease.ledger import entries
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.controllers import ControllerProcess
from wattlease_lab.backends.simulated.disks import DiskFaults
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.backends.simulated.maintenance import Maintenance
from wattlease_lab.backends.simulated.network import NetworkConditions
from wattlease_lab.backends.simulated.plan import SimFault, SimFaultKind
from wattlease_lab.backends.simulated.server_faults import ServerFaults
from wattlease_lab.backends.simulated.storage import StoreProcess
from wattlease_lab.backends.simulated.world import SimProcess
from wattlease_lab.backends.simulated.zombies import Zombies
from wattlease_lab.scenario.schema import Target

_RESTART_S = 0.05
_decode = msgspec.msgpack.Decoder(entries.Record).decode


def draw_weather(rng: Random, node: str | None) -> NetworkConditions:
    return NetworkConditions(
        loss=rng.choice((0, 0.02, 0.1, 0.3, 0.6)),
        delay_s=rng.choice((0, 0.01, 0.05, 0.3, 2)),
        repeat=rng.choice((0, 0.05, 0.5)),
        straggle=rng.choice((0, 0.02, 0.2)),
        straggle_s=rng.choice((0.5, 3, 12)),
        node=node,
    )


class SimFaults:
    """Each method begins one kind, and sees to its end `for_s` later."""

    def __init__(
        self, cluster: SimCluster, faults: ScenarioFaults, disks: DiskFaults, clients: Clients
    ) -> None:
        self._cluster, self._world, self._network = cluster, cluster.world, cluster.network
        self._faults, self._disks = faults, disks
        self._rng = cluster.world.rng("mishaps")
        self._operator = Maintenance(cluster, faults, disks, clients)
        self._servers = ServerFaults(cluster, faults, clients)
        self.zombies = Zombies(cluster, faults, clients)

    def begin(self, sim_fault: SimFault) -> None:
        kinds: dict[SimFaultKind, Callable[[float], None]] = {
            "weather": self._conditions,
            "bad_link": self._bad_link,
            "stall": self._stall,
            "flap": self._flap,
            "doze": self._doze,
            "amnesia": self._amnesia,
            "partition": self._partition,
            "one_way": self._one_way,
            "links": self._links,
            "trip": self._trip,
            "ambush": self._ambush,
            "blackout": self._blackout,
            "calendar": self._calendar,
            "slow_disk": self._slow_disk,
            "full_disk": self._full_disk,
            "old_disk": self._old_disk,
            "corrupt": self._corrupt,
            "zombie": self.zombies.make,
            "reseat": self._operator.reseat,
            "rolling": self._operator.restart_everything,
            "failed_save": self._servers.failed_save,
            "full_server": self._servers.full_server,
            "bad_server": self._servers.bad_server,
            "agent_disk": self._servers.agent_disk,
        }
        self._world.note("mishap", sim_fault.kind, for_s=round(sim_fault.for_s, 3))
        kinds[sim_fault.kind](sim_fault.for_s)

    def _some_controller(self) -> ControllerProcess:
        leader, other = self._cluster.leader(), self._rng.choice(self._cluster.controllers)
        return leader if leader and self._rng.random() < 0.6 else other

    def _some_node(self) -> tuple[Target, SimProcess]:
        cluster, choice = self._cluster, self._rng.choice
        nodes: list[tuple[Target, SimProcess]] = [
            ("controller", self._some_controller()),
            ("relay", choice(cluster.relays)),
            ("store", choice(cluster.stores)),
            ("agent", choice(cluster.agents)),
        ]
        return choice(nodes)

    def _conditions(self, for_s: float, node: str | None = None) -> None:
        conditions = draw_weather(self._rng, node)
        self._world.note("mishap", repr(conditions))
        self._brew(conditions, for_s)

    def _brew(self, conditions: NetworkConditions, for_s: float) -> None:
        self._network.conditions.append(conditions)
        self._world.after(for_s, self._network.conditions.remove, conditions)

    def _bad_link(self, for_s: float) -> None:
        self._conditions(for_s, self._some_node()[1].name)

    def _stall(self, for_s: float) -> None:
        share = self._rng.choice((0.1, 0.3, 1))
        names = frozenset(name for name in self._network.processes if self._rng.random() < share)
        self._world.note("mishap", "held back from", names=sorted(names))
        self._brew(NetworkConditions(receivers=names, held_until=self._world.now + for_s), for_s)

    def _flap(self, for_s: float) -> None:
        """Agents restart over and over, faster than the leader can learn of it."""
        for agent in self._rng.sample(self._cluster.agents, 3) * 8:
            strike = self._faults.strike, "kill", "agent", [agent.name], self._rng.random() * 0.05
            self._world.after(self._rng.random() * for_s, *strike)

    def _doze(self, for_s: float) -> None:
        """The leader wakes to find requests waiting, and may not see its successor first."""
        if leader := self._cluster.leader():
            self._faults.strike("pause", "leader", [leader.name], for_s)
            late = [(each.name, leader.name) for each in self._cluster.controllers]
            self._block(late, for_s + 0.05)

    def _amnesia(self, for_s: float) -> None:
        """A bare quorum commits. One of it loses that, and meets only those who never had it."""
        leader, controllers = self._cluster.leader(), self._cluster.controllers
        if leader is None:
            return
        followers = [each for each in controllers if each is not leader]
        forgetful, *others = self._rng.sample(followers, len(followers))
        names, behind = [each.name for each in others], len(controllers) // 2
        image = self._disks.image(forgetful)

        def turn() -> None:
            self._faults.strike("cut", "controller", [leader.name, *names[behind:]], for_s / 2)
            self._faults.strike("kill", "controller", [forgetful.name], _RESTART_S)
            self._disks.replace(forgetful, image)

        self._faults.strike("cut", "controller", names[:behind], for_s / 2)
        self._world.after(for_s / 2, turn)

    def _block(self, pairs: Sequence[tuple[str, str]], for_s: float) -> None:
        def clear() -> None:
            self._network.blocked -= Counter(pairs)

        self._network.blocked.update(pairs)
        self._world.after(for_s, clear)

    def _sides(self) -> tuple[list[str], list[str]]:
        """A controller, often the leader, and some share of the rest; and the others."""
        first, share = self._some_controller().name, self._rng.choice((0, 0.15, 0.5))
        names = list(self._network.processes)
        side = [name for name in names if name == first or self._rng.random() < share]
        self._world.note("mishap", "one side", names=side)
        return side, [name for name in names if name not in side]

    def _partition(self, for_s: float) -> None:
        one, other = self._sides()
        self._block([*product(one, other), *product(other, one)], for_s)

    def _one_way(self, for_s: float) -> None:
        mute, deaf = self._rng.sample(self._sides(), 2)
        self._block(list(product(mute, deaf)), for_s)

    def _links(self, for_s: float) -> None:
        """A partial partition: links fail one by one, and some in one direction only."""
        names, share = list(self._network.processes), self._rng.choice((0.1, 0.3))
        self._block([pair for pair in product(names, names) if self._rng.random() < share], for_s)

    def _trip(self, for_s: float) -> None:
        target, process = self._some_node()
        self._arm(target, process, self._rng.randrange(40), for_s)

    def _arm(self, target: Target, process: SimProcess, effects: int, for_s: float) -> None:
        """Kill it between two effects, if it has that many in the next few seconds."""
        process.arm(effects, lambda: self._faults.strike("kill", target, [process.name], for_s))
        self._world.after(for_s, process.disarm)

    def _ambush(self, for_s: float) -> None:
        """Kill or freeze the leader at a step of a job's life, or as it answers an event."""
        leader, passed = self._cluster.leader(), self._rng.randrange(4)
        if leader is None:
            return

        def on_entry(data: bytes) -> None:
            nonlocal passed
            change = _decode(data).change
            routine = isinstance(change, entries.JobCheckpointed) and not change.held
            passed -= not (routine or isinstance(change, entries.EventWatched))
            if passed >= 0:
                return
            leader.on_entry = None
            if self._rng.random() < 0.5:
                self._arm("leader", leader, self._rng.randrange(12), for_s / 2)
            else:
                strike = self._faults.strike, "pause", "leader", [leader.name], for_s / 2
                self._world.after(self._rng.random() * 0.02, *strike)

        leader.on_entry = on_entry
        self._world.after(for_s / 2, setattr, leader, "on_entry", None)

    def _blackout(self, for_s: float) -> None:
        """Every controller loses power, and they come back one by one."""
        for each in self._cluster.controllers:
            self._faults.strike("kill", "controller", [each.name], self._rng.uniform(0, for_s))

    def _calendar(self, for_s: float) -> None:
        def step(by_s: float) -> None:
            controller.calendar_ahead_s += by_s
            self._world.note(controller.name, "its calendar stepped", by_s=by_s)

        controller = self._some_controller()
        by_s = self._rng.choice((-1, 1)) * self._rng.choice((0.5, 5, 60, 3600))
        step(by_s)
        self._world.after(for_s, step, -by_s)

    def _slow_disk(self, for_s: float) -> None:
        controller = self._some_controller()
        controller.slow_disk_s = self._rng.choice((0.05, 0.5, 3))
        self._world.after(for_s, setattr, controller, "slow_disk_s", 0.0)

    def _full_disk(self, for_s: float) -> None:
        store = self._rng.choice(self._cluster.stores)
        store.disk.full = True
        self._world.after(for_s, lambda: setattr(store.disk, "full", False))

    def _old_disk(self, for_s: float) -> None:
        """A quick restart on the disk as it was a moment ago: the hardest kind to notice."""
        process: ControllerProcess | StoreProcess = self._some_controller()
        if self._rng.random() < 0.3:
            process = self._rng.choice(self._cluster.stores)
        image, down_s = self._disks.image(process), self._rng.uniform(0.01, 1)

        def restart() -> None:
            target: Target = "store" if isinstance(process, StoreProcess) else "controller"
            self._faults.strike("kill", target, [process.name], down_s)
            self._disks.replace(process, image)

        self._world.after(for_s, restart)

    def _corrupt(self, for_s: float) -> None:
        self._disks.corrupt(self._rng.choice(self._cluster.stores), self._rng.choice((0.1, 1)))
