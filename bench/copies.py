"""The leader's cost of keeping 40,000 jobs' checkpoints, with in-memory stores on a virtual clock.

python bench/copies.py
"""

import gc
import time
from collections import deque
from itertools import count
from random import Random

from msgspec import structs

from wattlease.control.copies.manager import CopyManager
from wattlease.ledger.records import JobRecord, State
from wattlease.model import site
from wattlease.model.jobs import JobSpec, Manifest, Shard, ShardKey
from wattlease.store.core import StoreCore
from wattlease.store.memory import MemoryDisk

GANGS = [64] * 800 + [16] * 600 + [8] * 2900 + [4] * 100 + [1] * 35_600
NAMES = [f"store-{index}" for index in range(6)]
TICK_S = 0.25


class Bench:
    def __init__(self):
        self.rng, self.now, self.boots = Random(1), 0.0, count()
        self.state, self.disks = State(), {name: MemoryDisk() for name in NAMES}
        self.answers, self.orders, self.down = deque(), [], set()
        self.outbox, self.relocations = [], []
        for number, ranks in enumerate(self.rng.sample(GANGS, len(GANGS)), 1):
            self.add_job(number, ranks)
        self.stores = {name: self.boot(name) for name in NAMES}
        stores = tuple(site.Store(name, "", str(index % 3)) for index, name in enumerate(NAMES))
        self.copy_manager = CopyManager(
            site.Site("bench", (), (), (), (), (), stores),
            self.state,
            1,
            lambda *sent: self.outbox.append(sent),
            self.relocations.extend,
            self.rng,
            self.now,
        )
        gc.freeze()

    def add_job(self, number, ranks):
        shards = [Shard(1, bytes(32), tuple(self.rng.sample(NAMES, 2))) for _ in range(ranks)]
        for rank, shard in enumerate(shards):
            for name in shard.stores:
                self.disks[name].blobs[ShardKey(number, 1, rank), shard.digest] = True
        manifest = Manifest(1, number, 0.0, tuple(shards))
        job = JobRecord(
            "", number, JobSpec("w"), state="running", token=number, checkpoint=manifest
        )
        self.state.jobs[number], self.state.last_job = job, number

    def boot(self, name):
        return StoreCore(
            self.disks[name],
            next(self.boots),
            lambda _, answer: self.answers.append((name, answer)),
            lambda order: self.orders.append((name, order)),
        )

    def timed(self, call, *arguments):
        began = time.thread_time()
        call(*arguments)
        self.steps_s.append(time.thread_time() - began)

    def settle(self):
        """One round trip, in which every ordered copy is made."""
        while self.outbox:
            name, message = self.outbox.pop(0)
            if name not in self.down:
                self.stores[name].receive("leader", message)
        while self.orders:
            name, order = self.orders.pop()
            self.stores[name].fetched(order, durable=True)
        while self.answers:
            self.timed(self.copy_manager.receive, *self.answers.popleft(), self.now)
        while self.relocations:
            move = self.relocations.pop()
            job = self.state.jobs[move.key.job]
            shards = list(job.checkpoint.shards)
            shards[move.key.rank] = structs.replace(shards[move.key.rank], stores=move.stores)
            job.checkpoint = structs.replace(job.checkpoint, shards=tuple(shards))
            self.timed(self.copy_manager.changed, job, self.now)

    def phase(self, title, seconds):
        self.steps_s, most_single = [], 0
        for _ in range(round(seconds / TICK_S)):
            self.timed(self.copy_manager.tick, self.now, False)
            for _ in range(10):
                self.settle()
            self.now += TICK_S
            most_single = max(most_single, self.copy_manager.counts()[0])
        print(
            f"{title:28} worst step {max(self.steps_s) * 1e3:5.1f} ms, "
            f"{sum(self.steps_s) / seconds:5.1%} of a core over {seconds} s; "
            f"single copies at most {most_single}, then {self.copy_manager.counts()[0]}"
        )


def main():
    bench = Bench()
    print(f"{len(GANGS)} jobs, {sum(GANGS)} shards, {len(NAMES)} stores")
    bench.phase("a new leader audits", 30)
    bench.phase("steady", 30)
    bench.disks[NAMES[0]] = MemoryDisk()
    bench.stores[NAMES[0]] = bench.boot(NAMES[0])
    bench.phase("a store comes back empty", 90)
    bench.down.add(NAMES[1])
    bench.phase("a store is lost", 120)


if __name__ == "__main__":
    main()
