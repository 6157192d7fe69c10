"""A server whose cap, throttle and meter each take their time, and an agent on it."""

from bisect import bisect
from math import inf

from msgspec.structs import replace

from tests.agent.fakes import KIND, Bench, Machine
from wattlease.model import lever
from wattlease.model.ports import DeviceError, Rank
from wattlease.model.roster import Assignment
from wattlease.model.timing import Ratings

RATED = Ratings()
WANT_W = 900
ALWAYS = 10**6


class Glide:
    """A value that moves to each new one in a straight line."""

    def __init__(self, value, settle_s):
        self.settle_s, self._times, self._moves = settle_s, [-1e9], [(value, value)]

    def at(self, time):
        index = bisect(self._times, time) - 1
        start, goal = self._moves[index]
        return start + (goal - start) * min((time - self._times[index]) / self.settle_s, 1)

    def move(self, goal, time, start=inf):
        if goal != self._moves[-1][1]:
            self._moves.append((min(self.at(time), start), goal))
            self._times.append(time)


class FakeThrottle:
    def __init__(self, machine):
        self._machine, self.true = machine, Glide(1.0, RATED.pause_settle_s)
        self.commands, self.asked = [], 1.0
        self.ignoring, self.ready, self.pulsing, self.broken = 0, True, False, False

    def set_share(self, share):
        if self.broken:
            raise DeviceError("no answer")
        assert lever.LEAST_SHARE - 1e-4 <= share <= 1
        self.commands.append((self._machine.now, share))
        self.asked = share
        if self.ignoring:
            self.ignoring -= 1
        else:
            self.true.move(share, self._machine.now)

    def share(self):
        if self.broken:
            raise DeviceError("no answer")
        return self.asked

    def is_ready(self):
        return self.ready

    def pulses(self):
        return self.pulsing


class ThrottledMachine(Machine):
    """`untouched` is the share of the job's uncapped draw on which the throttle has no effect."""

    def __init__(self, least_share=lever.LEAST_RUN, kind=KIND):
        super().__init__(pausable=least_share == lever.LEAST_SHARE)
        self.rank.least_share, self.kind, self.clock = least_share, kind, lambda: 0.0
        self.throttle, self.cap = FakeThrottle(self), Glide(1000, RATED.cap_settle_s)
        self.want = Glide(WANT_W, RATED.pause_settle_s)
        self.frozen_w = 0.0
        self.lag_s, self.untouched, self.reads = RATED.meter_lag_s, 0.0, 0

    @property
    def now(self):
        return self.clock()

    @property
    def share(self):
        return self.throttle.true.at(self.now)

    def set_cap(self, cap_w):
        super().set_cap(cap_w)
        self.cap.move(self.cap_w, self.now, start=WANT_W)

    def pause(self):
        super().pause()
        self.want.move(self.kind.idle_w, self.now)

    def resume(self):
        super().resume()
        self.want.move(WANT_W, self.now)

    def stop(self, why):
        super().stop(why)
        self.want.move(self.kind.idle_w, self.now)

    def begin_job(self, least_share):
        self.rank = Rank(8, 2, 0, False, False, False, 0, 0.0, None, least_share=least_share)
        self.want.move(WANT_W, self.now)

    def draw_w(self, time):
        idle_w, share = self.kind.idle_w, self.throttle.true.at(time)
        want_w = self.want.at(time)
        capped_w = min(self.cap.at(time), want_w)
        left_w = (1 - share) * self.untouched * (want_w - idle_w)
        return min(idle_w + share * (capped_w - idle_w) + left_w, capped_w)

    def read_w(self):
        self.reads += 1
        return self.frozen_w or self.draw_w(self.now - self.lag_s)


class LeverBench(Bench):
    """It begins with a lease and a steady job at full power, unless the agent is a later one."""

    def __init__(self, least_share=lever.LEAST_RUN, dip_factor=1.0, kind=KIND, after=None):
        machine = after.machine if after else ThrottledMachine(least_share, kind)
        machine.clock = lambda: self.now
        super().__init__(machine, 2 if after else 1, kind, now=after.now if after else 100.0)
        self.throttle = machine.throttle
        self.assignment = Assignment(kind, RATED, (), dip_factor=dip_factor)
        if not after:
            self.order(1000, rise=True)
            self.hold(6)

    def order(self, level_w, run=True, rise=False):
        self.standing = level_w, run
        self.deliver(replace(self.lease(level_w, run, rise), assignment=self.assignment))
        return self.now

    def hold(self, seconds):
        """Keep its lease, as a relay does. Returns the reports that it made meanwhile."""
        until, before = self.now + seconds, len(self.reports)
        while self.now < until:
            self.wait(min(0.5, until - self.now))
            self.order(*self.standing)
        return self.reports[before:]

    def leave_to_the_guard(self, seconds):
        guard, until = self.machine.guard(), self.now + seconds
        while self.now < until:
            guard.tick(self.now)
            self.now = min(guard.wake_at, until)

    def shares(self, since):
        """The true share, every 10 ms until now."""
        steps = round((self.now - since) * 100)
        return [self.throttle.true.at(since + step / 100) for step in range(steps + 1)]
