"""A server whose caps take at once, unless it is told to ignore them."""

from functools import partial
from random import Random

from wattlease.agent.core import Agent, Ports
from wattlease.agent.guard import Guard, least_w_of, tend_job
from wattlease.model.jobs import JobSpec, Shard
from wattlease.model.leases import Lease
from wattlease.model.ports import LocalCheckpoint, Rank
from wattlease.model.site import ServerType
from wattlease.model.tasks import Start
from wattlease.model.timing import Ratings, Timing

KIND = ServerType("gpu", idle_w=100, min_cap_w=400, peak_w=1000)
SHARD = Shard(1, b"digest", ("a", "b"))


class Transfer:
    finished, shard, boots, error = False, SHARD, (1, 2), "no room"

    def cancel(self):
        self.finished, self.shard = True, None


class Machine:
    throttle = None

    def __init__(self, running=True, pausable=True):
        self.cap_w, self.ignoring, self.off, self.attended_until = 1000, 0, False, 0.0
        self.rank = Rank(7, 1, 0, pausable, False, False, 0, 0.0, None) if running else None
        self.launched, self.acknowledged, self.transfers = [], [], []

    def set_cap(self, cap_w):
        if self.ignoring:
            self.ignoring -= 1
        else:
            self.cap_w = cap_w

    def cap_pending(self):
        return False

    def read_w(self):
        return min(self.cap_w, 900) if self.rank and not self.rank.paused else 100

    def shut_down(self):
        self.off = True

    def scan(self):
        return self.rank

    def has_launched(self, start):
        return self.launched[-1:] == [start.token]

    def restore_folder(self, start):
        return "restore"

    def launch(self, start):
        self.launched.append(start.token)
        self.rank = Rank(start.token, start.job, 0, True, False, False, 0, 0.0, None)
        self.rank.least_w = start.floor.level_w

    def launched_by(self):
        return None

    def pause(self):
        self.rank.paused = True

    def resume(self):
        self.rank.paused = False

    def save(self, number, hold):
        self.rank.held = number if hold else 0

    def snapshot(self, number):
        return LocalCheckpoint("snapshot", 12.0)

    def calendar(self):
        return 0.0

    def lacks_room(self):
        return False

    def clock_in_doubt(self):
        return False

    def release(self):
        self.rank.held = 0

    def catch_up(self, number):
        self.caught_up = number

    def acknowledge(self, number):
        self.acknowledged.append(number)

    def stop(self, why):
        self.rank = None

    def upload(self, *_):
        self.transfers.append(Transfer())
        return self.transfers[-1]

    download = upload

    def write(self, attended_until):
        self.attended_until = attended_until

    def read(self):
        return self.attended_until

    def guard(self):
        tend = partial(tend_job, self, throttle=self.throttle)
        return Guard(KIND, Ratings(), Timing(), self, tend, self, False, partial(least_w_of, self))


class Bench:
    """An agent on a machine, with the test as its relays."""

    def __init__(self, machine=None, seed=1, kind=KIND, boot=0, now=100.0, first_s=1, note=None):
        self.machine = machine = machine or Machine()
        self.now, self.reports, self.sequence = now, [], 0
        ports = Ports(
            machine, machine, machine, machine, boot, path_note=note, throttle=machine.throttle
        )
        self.agent = Agent(
            kind, Ratings(), Timing(), ("a", "b"), ports, self._hear, Random(seed), self.now
        )
        self.wait(first_s)

    def _hear(self, _, report):
        self.reports.append(report)

    @property
    def report(self):
        return self.reports[-1]

    @property
    def replies(self):
        return [reply for report in self.reports for reply in report.replies]

    def wait(self, seconds):
        until = self.now + seconds
        while self.agent.wake_at <= until:
            self.now = max(self.now, self.agent.wake_at)
            self.agent.tick(self.now)
        self.now = until

    def lease(self, cap_w=1000, run=True, rise=False, term=1, tasks=(), path=None):
        self.sequence += 1
        report = self.report
        version = report.version if rise else 0
        head = report.session, report.counter, 1, 0.0, term, self.sequence
        return Lease(*head, cap_w, run, 4.5, version, 1.5, False, tuple(tasks), path=path)

    def deliver(self, lease):
        self.agent.receive("a", lease, self.now)

    def grant(self, *arguments, **fields):
        self.deliver(self.lease(*arguments, **fields))

    def start(self, token, session=None, shard=None):
        session = session or self.report.session
        return Start(session, token, 1, "job", JobSpec("training"), 0, (), 1, shard)
