"""The cores that a simulation runs. Tests swap one for a broken one, to see it caught."""

from msgspec import Struct

from wattlease.agent.core import Agent
from wattlease.agent.guard import Guard
from wattlease.control.replica import Replica
from wattlease.relay.core import RelayCore
from wattlease.store.core import StoreCore
from wattlease_lab.backends.simulated.shipper import SimShipper


class Parts(Struct, frozen=True):
    replica: type[Replica] = Replica
    relay: type[RelayCore] = RelayCore
    agent: type[Agent] = Agent
    guard: type[Guard] = Guard
    store: type[StoreCore] = StoreCore
    shipper: type[SimShipper] = SimShipper


PRODUCTION = Parts()
