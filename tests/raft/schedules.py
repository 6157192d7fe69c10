"""Random schedules of faults. For a sweep: python -m tests.raft.schedules KIND COUNT [FIRST]."""

import os
import sys
from collections import Counter
from contextlib import suppress
from multiprocessing import Pool

from tests.raft.cluster import Cluster, Machine, Violation, member
from wattlease.raft import BusyError, DivergedError, Message, Node, RaftLimits, Stored

# Small enough that every schedule splits its entries and snapshots over several messages.
TINY = RaftLimits(
    message_bytes=16, window_bytes=150, uncommitted_bytes=900, trailing_bytes=40, join_s=4.0
)


class PlainRaft(Node):
    def must_recover(self) -> bool:
        return False


class NoCrashVectors(Node):
    """Three answers of four will do, and only those who hear of a restart directly know it."""

    def boots_told(self, sender: str, boots: dict[str, int]) -> dict[str, int]:
        return {name: boot for name, boot in boots.items() if name in (sender, self.name)}


class LocalReads(Node):
    def read_confirmed(self, needed_serial: int, quorum_serial: int) -> bool:
        return True


class WaitForAll(Node):
    def answers_needed(self, voters: int, others: int) -> int:
        return others


class FewestAnswers(Node):
    """Just enough answers to meet every quorum of the same members: two of three, among four."""

    def answers_needed(self, voters: int, others: int) -> int:
        return min(others, voters - voters // 2)


KINDS = {
    kind.__name__: kind
    for kind in (Node, PlainRaft, NoCrashVectors, LocalReads, WaitForAll, FewestAnswers)
}


class Schedule:
    """Keeps to the assumption: one bad disk at a time, and three members or more."""

    def __init__(self, seed: int, kind: type[Node] = Node) -> None:
        names, spares = [("abc", "de"), ("abcde", ""), ("abcde", "f"), ("abc", "")][seed % 4]
        self.cluster = cluster = Cluster(names, seed, spares, kind, TINY)
        self.rng = rng = cluster.rng
        self.copies = {name: [machine.disk.copy()] for name, machine in cluster.machines.items()}
        self.bad: Machine | None = None
        self.loss, self.late = rng.choice([0, 0, 0.05, 0.25]), rng.choice([0, 0.02, 0.2])
        self.lags: dict[tuple[str, str], float] = {}
        self.proposals = 0
        self.spares = spares
        cluster.delays = self.delays
        faults = [self.crash, self.restart, self.spoil_disk, self.cut_link, self.cut_off]
        faults += [self.power_loss, self.freeze, self.slow_disk, self.lag_link, self.split]
        faults += [self.ambush, self.ambush]
        faults += [self.compact, self.copy_disk, self.read, self.change_members]
        # Leaving some out lets the others go deeper.
        self.actions = [fault for fault in faults for _ in range(rng.choice([0, 1, 1, 3]))]
        self.actions += [self.propose, self.propose, self.restart, self.restart, self.heal] * 2

    def run(self) -> None:
        self.cluster.run(1.2)
        pace_s = self.rng.choice([0.03, 0.1, 0.25])
        for _ in range(80):
            with suppress(BusyError):
                self.rng.choice(self.actions)()
            self.cluster.run(self.rng.expovariate(1 / pace_s))
        self.require_progress()

    def delays(self, sender: str, to: str, message: Message) -> list[float]:
        rng = self.rng
        copies = 0 if rng.random() < self.loss else 1 + (rng.random() < self.late)
        lag_s = self.lags.get((sender, to), 0.0)
        return [
            lag_s + rng.random() * (2.0 if rng.random() < self.late else 0.01)
            for _ in range(copies)
        ]

    def anyone(self) -> str:
        return self.rng.choice(list(self.cluster.machines))

    def awake(self) -> list[Node]:
        cluster = self.cluster
        return [n for n in cluster.running if cluster.machines[n.name].frozen_until <= cluster.now]

    def leaders(self) -> list[Node]:
        return [node for node in self.awake() if node.role == "leader"]

    def propose(self) -> None:
        for node in self.leaders():
            for _ in range(self.rng.randint(1, 3)):
                self.proposals += 1
                self.cluster.propose(node.name, b"%d" % self.proposals)

    def read(self) -> None:
        for node in self.leaders():
            self.cluster.read(node.name)

    def compact(self) -> None:
        for node in self.awake():
            if self.rng.random() < 0.5:
                self.cluster.compact(node.name)

    def change_members(self) -> None:
        name, now = self.anyone(), self.cluster.now
        for node in self.leaders() if self.spares else ():
            if member(name) not in node.members:
                self.cluster.call(node.name, lambda n: n.add_member(member(name), now))
            elif len(node.members) > 3:
                self.cluster.call(node.name, lambda n: n.remove_member(name, now))

    def crash(self) -> None:
        self.cluster.crash(self.anyone())

    def restart(self) -> None:
        down = [name for name, machine in self.cluster.machines.items() if not machine.node]
        if down:
            self.cluster.start(self.rng.choice(down))

    def power_loss(self) -> None:
        self.cluster.crash(*self.cluster.machines)
        for name in self.cluster.machines:
            if self.rng.random() < 0.9:
                self.cluster.start(name)

    def copy_disk(self) -> None:
        for name, machine in self.cluster.machines.items():
            self.copies[name].append(machine.disk.copy())

    def ambush(self) -> None:
        """Spoil a disk in the middle of a round, whose messages go at very different speeds."""
        cluster, rng = self.cluster, self.rng
        for leader in self.leaders():
            others = [name for name in cluster.machines if name != leader.name]
            victim, *rest = rng.sample(others, len(others))
            cluster.cut |= {(leader.name, name) for name in rest if rng.random() < 0.6}
            self.lags |= {(leader.name, name): rng.uniform(0, 0.3) for name in rest}
            with suppress(BusyError):
                rng.choice([self.propose, self.propose, self.change_members])()
            cluster.run(rng.uniform(0, 0.05))
            cluster.cut |= {(leader.name, victim), (victim, leader.name)}
            self.spoil_disk(victim)
            cluster.run(rng.uniform(0, 0.5))
            self.heal()
            self.lags.clear()
            cluster.isolate(leader.name, rng.choice(rest))
            cluster.run(rng.uniform(0, 1.5))
            return

    def spoil_disk(self, name: str | None = None) -> None:
        name = (name or self.anyone()) if self.repaired() or not self.bad else self.bad.name
        self.bad = self.cluster.machines[name]
        self.cluster.start(name, self.rng.choice([Stored(), *self.copies[name]]))

    def repaired(self) -> bool:
        if self.bad and self.bad.node and self.bad.node.role != "recovering":
            # Plain Raft never recovers, so it is given until it has caught up.
            caught_up = self.bad.disk.position[1] >= len(self.cluster.states)
            if self.bad.node.must_recover() or caught_up:
                self.bad = None
        return self.bad is None

    def freeze(self) -> None:
        """It wakes to a read, before it has looked at its socket."""
        name = self.rng.choice([self.anyone(), *(node.name for node in self.leaders())])
        seconds = self.rng.uniform(0.1, 2.0)
        self.cluster.freeze(name, seconds)
        self.cluster.at(self.cluster.now + seconds, self.read)

    def slow_disk(self) -> None:
        self.cluster.machines[self.anyone()].disk_s = self.rng.choice([0.001, 0.05, 0.8])

    def cut_link(self) -> None:
        self.cluster.cut.add((self.anyone(), self.anyone()))

    def lag_link(self) -> None:
        self.lags[self.anyone(), self.anyone()] = self.rng.uniform(0.1, 1.5)

    def cut_off(self) -> None:
        self.cluster.isolate(*[node.name for node in self.leaders()] or self.anyone())

    def split(self) -> None:
        """Each link is up or down by itself, so groups overlap."""
        names = list(self.cluster.machines)
        pairs = [(a, b) for a in names for b in names if a < b and self.rng.random() < 0.35]
        self.cluster.cut = {*pairs, *((b, a) for a, b in pairs)}

    def heal(self) -> None:
        self.cluster.cut.clear()

    def require_progress(self) -> None:
        cluster = self.cluster
        self.heal()
        self.lags.clear()
        self.loss = self.late = 0
        for name, machine in cluster.machines.items():
            machine.disk_s = 0.001
            if not machine.node:
                cluster.start(name)
        before = len(cluster.committed)
        for _ in range(20):
            with suppress(BusyError):
                self.propose()
            index = len(cluster.states)
            cluster.run(0.5)
            leader = cluster.leader
            if leader and len(cluster.committed) > before:
                applied = [cluster.machines[voter.name].applied for voter in leader.members]
                if min(applied) >= index:
                    return
        raise Violation("no progress after healing")


def outcome(kind: type[Node], seed: int) -> str | None:
    """What broke, if anything."""
    try:
        Schedule(seed, kind).run()
    except (Violation, DivergedError) as error:
        return str(error)
    except Exception as error:
        error.add_note(f"seed {seed}")
        raise
    return None


def main(kind: str, count: str, first: str = "0") -> None:
    seeds = range(int(first), int(first) + int(count))
    with Pool(len(os.sched_getaffinity(0))) as pool:
        results = pool.starmap(outcome, [(KINDS[kind], seed) for seed in seeds], chunksize=50)
    broken = {seed: result for seed, result in zip(seeds, results, strict=True) if result}
    print(f"{kind}: {len(broken)} of {count} broke; first seeds {list(broken)[:10]}")
    for result, times in Counter(broken.values()).most_common(5):
        print(f"{times:6} {result}")


if __name__ == "__main__":
    main(*sys.argv[1:])
