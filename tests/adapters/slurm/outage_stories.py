"""Adapters, agents and leaders fail at random, and Slurm's users do what no grant foresees.

A story is judged only by what the fake Slurm did: which jobs it killed, and which it started.
"""

import math
from collections import Counter
from random import Random

from tests.adapters.slurm.fakes import OVERTIME_S, World, policy
from wattlease.adapters.slurm.ports import JobStep

LENGTH_S = 2400
LONGEST_BLACKOUT_S = 280
"""With no adapter at all. It is under the five minutes of overtime that the site must set."""
CALM_S = 60
SERVERS_A_SECOND = 2
SERVERS = ("g1", "g2", "g3", "g4", "g5")


class Story:
    def __init__(self, seed: int) -> None:
        self.rng = Random(seed)
        self.world = self.new_world()
        self.slurm, self.cluster = self.world.slurm, self.world.cluster
        self.broken: set[str] = set()
        self._until: dict[str, float] = Counter()
        """When each fault that was drawn ends."""
        self._own_limit_s: dict[str, float] = {}
        self._work_s: dict[str, float] = {}
        """The free running that each job still needs. Each needs all of its own limit."""
        self._counted: set[str] = set()
        self._raised: dict[str, tuple[int, int]] = {}
        self._gone_at: dict[str, float] = {}
        self._ids = iter(range(1, 10**6))
        self._steered_s = 0

    def new_world(self) -> World:
        world = World(ramp_mw_per_s=SERVERS_A_SECOND * 0.006)
        world.slurm.settings = policy(has_our_prolog=True)
        self.adapters = {name: world.new_adapter(name) for name in ("a", "b")}
        return world

    def act(self) -> None:
        """One second of everything of ours that is alive."""
        for name, adapter in self.adapters.items():
            if self.is_on("blackout") or self.is_on(f"adapter {name}"):
                self.adapters[name] = None
            else:
                self.adapters[name] = adapter = adapter or self.world.new_adapter(
                    f"{name}{self.slurm.now:.0f}"
                )
                adapter.step(self.slurm.now)

    def is_on(self, fault: str) -> bool:
        return self.slurm.now < self._until[fault]

    def is_slowed(self, nodes) -> bool:
        return self.cluster.down or self._in_event() or not self.cluster.capped.isdisjoint(nodes)

    def play(self) -> set[str]:
        for _ in range(LENGTH_S):
            self._draw_faults()
            self._draw_jobs()
            self._second()
        return self.broken

    def _in_event(self) -> bool:
        return any(since <= self.slurm.now < until for since, until in self.cluster.windows)

    def _happens(self, mean_gap_s: float) -> bool:
        return self.rng.random() < 1 / mean_gap_s

    def _draw_faults(self) -> None:
        rng, now, until = self.rng, self.slurm.now, self._until
        if now > max(until["blackout"], until["adapter a"], until["adapter b"]) + CALM_S:
            if self._happens(300):
                until[f"adapter {rng.choice('ab')}"] = now + rng.choice([5, 100, 1000])
            elif self._happens(400):
                until["blackout"] = now + rng.uniform(20, LONGEST_BLACKOUT_S)
        if self._happens(800):
            until["leader"] = now + rng.choice([10, 100, 600])
        for server in SERVERS:
            if self._happens(2000):  # Its guard caps it.
                until[f"agent {server}"] = now + rng.choice([10, 100, 600])
        self.cluster.down = self.is_on("leader")
        self.cluster.capped = {server for server in SERVERS if self.is_on(f"agent {server}")}
        self.cluster.grants = int(rng.random() < 0.05 and not self._raised)
        # The leader accepts an event only while an adapter reports.
        if self._steered_s > CALM_S and self._happens(300) and not self.is_on("blackout"):
            if self.cluster.down or self.is_on("acceptance"):
                return
            until["acceptance"] = now + 1
            self.cluster.book(rng.choice([0, 60, 500]), rng.choice([30, 200, 600]))

    def _draw_jobs(self) -> None:
        rng, slurm = self.rng, self.slurm
        if len(slurm.pending(False)) < len(SERVERS) and self._happens(20):
            slurm.add(id := next(self._ids), limit_min=rng.choice([1, 2, 5, 15]))
            self._own_limit_s[str(id)] = slurm.jobs[str(id)].limit_s
            if rng.random() < 0.05:
                slurm.unchangeable.add(str(id))
        running = [job for job in slurm.jobs.values() if job.state == "RUNNING"]
        if not running:
            return
        job = rng.choice(running)
        if self._happens(600):
            slurm.change(job.id, state="COMPLETING")
            self._gone_at[job.id] = slurm.now + 150
        elif self._happens(600) and job.id not in self._raised and self._is_booked_later(job):
            self._raised[job.id] = job.limit_min, 0
            slurm.change(job.id, limit_min=job.limit_min + 600)
            self.cluster.grants = 0
        elif self._happens(200) and not any(step.job == job.id for step in slurm.step_list):
            limit_min = math.ceil(self._work_s[job.id] / 60)
            # A step that no adapter ever sees has only its own limit.
            if not self.is_on("blackout") and self._steered_s:
                names = rng.choice([["0"], ["0+0", "0+1"]])
                slurm.step_list += [JobStep(job.id, x, limit_min, slurm.now) for x in names]

    def _is_booked_later(self, job) -> bool:
        last = max((since for since, _ in self.cluster.windows), default=0)
        return job.id not in self.slurm.unchangeable and last > self.slurm.now + job.limit_s

    def _second(self) -> None:
        slurm, cluster = self.slurm, self.cluster
        reports, waiting = len(cluster.occupied), set(slurm.jobs) - set(self._work_s)
        grants = len(cluster.reserved)
        self.act()
        self._steered_s = (self._steered_s + 1) * (len(cluster.occupied) > reports)
        if self._in_event() or any(hold.in_force(slurm.now) for hold in slurm.holds):
            self._until["backlog"] = slurm.now + 2
        if len(cluster.reserved) > grants:
            self._until["grant"] = slurm.now + 3
        slurm.schedule()
        begun = [job for job in slurm.jobs.values() if job.state in ("RUNNING", "COMPLETING")]
        self._judge_starts([job for job in begun if job.id in waiting])
        self._judge_counted()
        self._judge_raises()
        if set(slurm.timed_out) - slurm.unchangeable:
            self.broken.add("a job was killed before it had had its time")
        for job in begun:
            self._work_s.setdefault(job.id, self._own_limit_s[job.id])
            self._work_s[job.id] -= not self.is_slowed(job.nodes)
            if self._work_s[job.id] <= 0 or slurm.now >= self._gone_at.get(job.id, math.inf):
                del slurm.jobs[job.id]
        slurm.now += 1

    def _judge_starts(self, started) -> None:
        now, cluster = self.slurm.now, self.cluster
        free = [job for job in started if not job.reservation]
        free = [job for job in free if job.id not in self.slurm.unchangeable]
        if self.is_on("backlog") and not self._steered_s and len(free) > SERVERS_A_SECOND:
            self.broken.add("a backlog started faster than the ramp limit")
        # An event that was accepted once the job had been reported has counted on it.
        windows = cluster.windows[: len(cluster.windows) - self.is_on("acceptance")]
        for job in () if self.is_on("grant") else free:
            if any(since < now + job.limit_s and now < until for since, until in windows):
                self.broken.add("a job that could meet an event started with no grant")

    def _judge_counted(self) -> None:
        """An event counts on the jobs that were registered as sliced when it began."""
        sliced = {it.spec.external[6:] for it in self.cluster.live if it.spec.pause == "slice"}
        if not self._in_event():
            self._counted = sliced
        elif (self._counted - sliced) & self.slurm.jobs.keys():
            self.broken.add("a job that an event counted on could no longer be sliced")

    def _judge_raises(self) -> None:
        """None is granted, so each must be put back once an adapter has a leader."""
        for id, (before_min, seen_s) in list(self._raised.items()):
            job = self.slurm.jobs.get(id)
            own_end = job and job.started_at + job.limit_s - 600 * 60 + OVERTIME_S
            booked = job and any(since > own_end for since, _ in self.cluster.windows)
            self._raised[id] = before_min, seen_s + bool(self._steered_s)
            if (
                job is None
                or job.state != "RUNNING"
                or job.limit_min < before_min + 600
                or not booked
            ):
                del self._raised[id]
            elif seen_s > 5:
                self.broken.add("a limit was raised into a booking with no grant")
