"""Virtual time, and the machines and processes that live in it."""

from collections import defaultdict, deque
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from heapq import heappop, heappush
from math import inf
from random import Random
from typing import Any

from wattlease_lab.checks.findings import Finding, Rule

FIRST_DAY = datetime(2030, 1, 1, tzinfo=UTC)
LATENESS_S = (0.0001, 0.002)
"""How long after its timer a process runs."""
INBOX = 256
"""A frozen process's sockets hold this many messages."""
BUSY_TICKS = 2000

Action = Callable[..., object]
Trace = Callable[[str], None]


class ViolationError(Exception):
    def __init__(self, rule: Rule, message: str) -> None:
        super().__init__(message)
        self.finding = Finding(rule, message)


class _Died(BaseException):
    """Unwinds a process that was killed between two of its effects."""


class World:
    """Everything happens in the order of one queue, and all chance comes from one seed."""

    def __init__(self, seed: int, trace: Trace | None = None) -> None:
        self.now = 0.0
        self.zero = 0.0
        """When the site was up and steady: time 0 of the record."""
        self.skipped_s = 0.0
        """Quiet time that every calendar has jumped over."""
        self.steps = 0
        self._seed = seed
        self._trace = trace
        self._queue: list[tuple[float, int, Action, tuple[Any, ...]]] = []

    @property
    def t_s(self) -> float:
        return self.now - self.zero

    def clock(self) -> float:
        return self.now

    def calendar(self, ahead_s: float = 0.0) -> datetime:
        return FIRST_DAY + timedelta(seconds=self.now + self.skipped_s + ahead_s)

    def skip(self, seconds: float) -> None:
        self.skipped_s += seconds

    def rng(self, purpose: str) -> Random:
        """A stream of its own, so that a change to one part leaves the others' luck alone."""
        return Random(f"{self._seed} {purpose}")

    def after(self, delay_s: float, action: Action, *arguments: Any) -> None:
        self.steps += 1
        heappush(self._queue, (self.now + delay_s, self.steps, action, arguments))

    def at(self, t_s: float, action: Action, *arguments: Any) -> None:
        self.after(max(0.0, t_s - self.t_s), action, *arguments)

    def run_for(self, seconds: float) -> None:
        end, queue = self.now + seconds, self._queue
        while queue and queue[0][0] <= end:
            self.now, _, action, arguments = heappop(queue)
            action(*arguments)
        self.now = end

    def note(self, who: str, what: str, **fields: object) -> None:
        if self._trace is not None:
            details = "".join(f" {key}={value}" for key, value in fields.items())
            when = f"{self.t_s:9.3f}" if self.zero else f"w{self.now:8.3f}"
            self._trace(f"{when} {who}: {what}{details}")


class SiteWorld(World):
    """One site's part of a fleet's world: the same time and queue, with luck of its own."""

    __slots__ = ("_seed", "_site")  # Slots are kept apart from the shared `__dict__`.

    def __init__(self, whole: World, site: str, seed: int) -> None:
        self.__dict__ = whole.__dict__
        self._site, self._seed = site, seed

    def note(self, who: str, what: str, **fields: object) -> None:
        super().note(f"{self._site} {who}", what, **fields)


class DriftingClock:
    """One machine's lease clock. Any two differ in rate by no more than `drift`."""

    def __init__(self, world: World, drift: float, rng: Random) -> None:
        self._world = world
        self._rate = 1 + rng.choice((-1, 1, rng.uniform(-1, 1))) * drift / 2
        self._offset = 0.0
        self.restart(rng.uniform(10, 1e6))

    def restart(self, reading: float) -> None:
        self._offset = reading - self._rate * self._world.now

    def read(self) -> float:
        return self._offset + self._rate * self._world.now

    def true(self, reading: float) -> float:
        return (reading - self._offset) / self._rate


class SimProcess:
    """Runs one core. It can be frozen, and killed at any moment or between two effects."""

    def __init__(self, world: World, name: str, clock: DriftingClock, rng: Random) -> None:
        self.world, self.name, self.clock, self.rng = world, name, clock, rng
        self.life = 0
        self.alive = False
        self._held_down = 1
        self._frozen = 0
        self._inbox: deque[tuple[Action, tuple[Any, ...]]] = deque()
        self._busy_until = self.computed_s = 0.0
        self._backlog: deque[tuple[int, Action, tuple[Any, ...]]] = deque()
        self._timer_at = inf
        self._ticks = (0, 0)
        self._fuse: tuple[int, Callable[[], None]] | None = None

    def start(self) -> None:
        """Make a new core."""
        raise NotImplementedError

    def stop(self) -> None:
        """Lose whatever a kill loses."""

    def tick(self) -> None:
        raise NotImplementedError

    def receive(self, sender: str, data: bytes) -> None:
        raise NotImplementedError

    @property
    def wake_at(self) -> float:
        raise NotImplementedError

    @property
    def responsive(self) -> bool:
        return self.alive and not self._frozen

    def kill(self) -> None:
        """It stays dead until each `kill` has had its `revive`."""
        self._held_down += 1
        if self.alive:
            self.alive, self._fuse, self._timer_at = False, None, inf
            self.life += 1
            self._inbox.clear()
            self.stop()

    def revive(self) -> None:
        self._held_down -= 1
        if not self._held_down:
            self.alive = True
            self._run(self.start, ())

    def freeze(self) -> None:
        self._frozen += 1

    def thaw(self) -> None:
        self._frozen -= 1
        if self.responsive:
            waiting, self._inbox = [*self._inbox, (self._tick_if_due, ())], deque()
            # A real loop sees its timers and sockets in any order, and each socket in order.
            turns: defaultdict[object, float] = defaultdict(self.rng.random)
            waiting.sort(key=lambda it: turns[it[1][0] if it[0] == self.receive else it[0]])
            life = self.life
            for action, arguments in waiting:
                self.call(life, action, *arguments)

    def arm(self, effects: int, kill: Callable[[], None]) -> None:
        """After this many more effects, and before the next, have `kill` kill it."""
        self._fuse = effects, kill

    def disarm(self) -> None:
        self._fuse = None

    def effect(self) -> None:
        """Called before each thing that a core does to the outside."""
        if self._fuse is not None:
            left, kill = self._fuse
            self._fuse = left - 1, kill
            if not left:
                kill()
                raise _Died

    def later(self, delay_s: float, action: Action, *arguments: Any) -> None:
        """Do something in this process, unless it has died by then."""
        self.world.after(delay_s, self.call, self.life, action, *arguments)

    @property
    def busy_s(self) -> float:
        """How long the work that it has begun will still take."""
        left_s = self._busy_until - self.world.now
        return left_s if left_s > 0 else 0.0

    def compute(self, seconds: float) -> None:
        """Take this long over the present step. Timers and messages wait in line meanwhile."""
        self._busy_until = self.world.now + self.busy_s + seconds
        self.computed_s += seconds
        self.world.after(self.busy_s + LATENESS_S[0], self._catch_up)

    def _catch_up(self) -> None:
        while self._backlog and not self.busy_s:
            life, action, arguments = self._backlog.popleft()
            self.call(life, action, *arguments)

    def call(self, life: int, action: Action, *arguments: Any) -> None:
        if self.alive and life == self.life:
            if self._frozen:
                self._inbox.append((action, arguments))
            elif self.world.now < self._busy_until:
                self._backlog.append((life, action, arguments))
            else:
                self._run(action, arguments)

    def deliver(self, sender: str, data: bytes) -> None:
        if len(self._inbox) < INBOX:
            self.call(self.life, self.receive, sender, data)

    def _run(self, action: Action, arguments: tuple[Any, ...]) -> None:
        try:
            action(*arguments)
        except _Died:
            return
        if (wake_at := self.clock.true(self.wake_at)) < self.world.now:
            wake_at = self.world.now
        if wake_at + LATENESS_S[1] < self._timer_at:
            self._timer_at = wake_at + self.rng.uniform(*LATENESS_S)
            self.world.after(self._timer_at - self.world.now, self._ring, self._timer_at)

    def _ring(self, timer_at: float) -> None:
        if timer_at != self._timer_at:
            return
        self._timer_at = inf
        if self.responsive:
            self.call(self.life, self._tick_if_due)

    def _tick_if_due(self) -> None:
        if self.clock.read() < self.wake_at:
            return
        period, ticks = self._ticks
        self._ticks = (
            (period, ticks + 1) if period == self.world.now // 4 else (int(self.world.now // 4), 0)
        )
        if ticks > BUSY_TICKS:
            raise ViolationError("process", f"{self.name} spins: its timer is always due")
        self.tick()
