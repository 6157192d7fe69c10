"""The simulator's own machinery does to a process what it says it does."""

from math import inf

import msgspec
import pytest

from wattlease_lab.backends.simulated.network import Network, NetworkConditions
from wattlease_lab.backends.simulated.world import DriftingClock, SimProcess, ViolationError, World


class Echo(SimProcess):
    wake_at = inf

    def __init__(self, world, network, name):
        rng = world.rng(name)
        super().__init__(world, name, DriftingClock(world, 0.001, rng), rng)
        self.heard = []
        network.processes[name] = self
        self.revive()

    def start(self):
        self.heard = []

    def tick(self):
        self.heard.append("tick")

    def receive(self, sender, data):
        self.heard.append(msgspec.msgpack.decode(data))


class Pair:
    def __init__(self):
        self.world = World(1)
        self.network = Network(self.world)
        self.a, self.b = (Echo(self.world, self.network, name) for name in "ab")

    def say(self, sender, receiver, count):
        def speak():
            for number in range(count):
                self.network.send(sender, receiver.name, number)

        sender.call(sender.life, speak)
        self.world.run_for(20)


def test_bad_weather_loses_repeats_and_reorders():
    pair = Pair()
    pair.network.conditions.append(
        NetworkConditions(loss=0.2, repeat=0.5, straggle=0.2, straggle_s=5)
    )
    pair.say(pair.a, pair.b, 200)
    heard = pair.b.heard
    assert len(set(heard)) < 200 < len(heard)
    assert heard != sorted(heard)


def test_a_link_can_fail_in_one_direction():
    pair = Pair()
    pair.network.blocked["a", "b"] += 1
    pair.say(pair.a, pair.b, 1)
    pair.say(pair.b, pair.a, 1)
    assert (pair.a.heard, pair.b.heard) == ([0], [])


def test_a_process_can_die_between_two_effects():
    pair = Pair()
    pair.a.arm(2, pair.a.kill)
    pair.say(pair.a, pair.b, 5)
    assert (sorted(pair.b.heard), pair.a.alive) == ([0, 1], False)


def test_a_frozen_process_finds_its_messages_waiting_and_a_killed_one_does_not():
    pair = Pair()
    for process, other in ((pair.a, pair.b), (pair.b, pair.a)):
        process.freeze()
        pair.say(other, process, 1)
        assert process.heard == []
        if process is pair.b:
            process.kill()
            process.revive()
        process.thaw()
    assert (pair.a.heard, pair.b.heard) == ([0], [])


def test_a_timer_that_is_always_due_is_a_violation():
    pair = Pair()
    pair.a.wake_at = 0.0
    with pytest.raises(ViolationError, match="a spins"):
        pair.say(pair.a, pair.b, 1)


def test_clocks_use_the_whole_drift_allowance_and_no_more():
    world = World(1)
    clocks = [DriftingClock(world, 0.001, world.rng(str(number))) for number in range(50)]
    before = [clock.read() for clock in clocks]
    world.run_for(1000)
    passed_s = [clock.read() - began for clock, began in zip(clocks, before, strict=True)]
    assert max(passed_s) - min(passed_s) == pytest.approx(1)
