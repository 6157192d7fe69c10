"""The frequency meters, and the relays' polling of them."""

from typing import TYPE_CHECKING

from wattlease.devices.factory import sensors_of
from wattlease.model.frequency import SensorReading
from wattlease.model.leases import Digest
from wattlease.relay.frequency import IDLE_POLL_S, FrequencyReader
from wattlease_lab.backends.simulated.relays import RelayProcess
from wattlease_lab.plant.frequency import SENSORS, VOLTS, Frequency, FrequencyMeter

if TYPE_CHECKING:
    from wattlease_lab.backends.simulated.cluster import SimCluster

RETRANSMIT_S = 0.05


class SimSensors:
    def __init__(self, cluster: "SimCluster") -> None:
        self._cluster, self._world, scenario = cluster, cluster.world, cluster.genesis.scenario
        frequency = Frequency(scenario.corners)
        self.meters = {name: FrequencyMeter(name, frequency, scenario.seed) for name in SENSORS}
        self._sensors = sensors_of(cluster.site)
        self._readers: dict[str, tuple[int, FrequencyReader]] = {}
        """By relay, with the life in which it was made."""
        for relay in cluster.relays:
            for sensor in self._sensors:
                if relay.name in sensor.readers:
                    self._world.after(IDLE_POLL_S, self._poll, relay, sensor.name)

    def describe(self, relay: RelayProcess, digest: Digest) -> None:
        """Add what this relay reads to its digest, as the daemon does."""
        if views := self._reader(relay).views():
            others = (each for each in self._cluster.relays if each.alive and each is not relay)
            digest.sensors, is_open = views, self._cluster.network.open
            digest.reaches = [each.name for each in others if is_open(relay.name, each.name)]

    def _poll(self, relay: RelayProcess, name: str) -> None:
        pause_s = IDLE_POLL_S
        if relay.responsive:
            now = relay.clock.read()
            soon = [*relay.core.arms(now), *relay.core.arms(now + 2 * IDLE_POLL_S)]
            pause_s = self._reader(relay).poll_s(name, soon)
            if (delay_s := self._round_trip_s(relay, name)) is None:
                pause_s = RETRANSMIT_S
            else:
                self._world.after(delay_s, relay.call, relay.life, self._read, relay, name)
                pause_s = max(pause_s, delay_s)
        self._world.after(pause_s, self._poll, relay, name)

    def _reader(self, relay: RelayProcess) -> FrequencyReader:
        if self._readers.get(relay.name, (None,))[0] != relay.life:
            self._readers[relay.name] = relay.life, FrequencyReader(relay.name, self._sensors)
        return self._readers[relay.name][1]

    def _round_trip_s(self, relay: RelayProcess, name: str) -> float | None:
        network, ways = self._cluster.network, ((relay.name, name), (name, relay.name))
        delays_s = [network.delays(*way) if network.open(*way) else [] for way in ways]
        return sum(map(min, delays_s)) if all(delays_s) else None

    def _read(self, relay: RelayProcess, name: str) -> None:
        world, meter, reader = self._world, self.meters[name], self._reader(relay)
        meter.zero = world.zero or meter.zero
        if (hz := meter.read_hz(world.now)) is None:
            reader.gauges[name].fail("no answer")
            return
        now, calendar_s = relay.clock.read(), world.calendar().timestamp()
        reading = SensorReading(hz, VOLTS)
        for trigger in reader.take(name, reading, relay.core.arms(now), now, calendar_s):
            relay.core.receive(relay.name, trigger, now)
            for other in self._cluster.relays:
                if other is not relay:
                    self._cluster.network.send(relay, other.name, trigger)
