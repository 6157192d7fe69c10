"""Giving servers to waiting jobs: those that have run before go first, the rest in order."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from math import log2

from wattlease.control.arrays import NEVER
from wattlease.control.fleet.snapshot import Picture
from wattlease.control.jobs.capacity import Room
from wattlease.control.office import Office
from wattlease.control.power.arrivals import ends_at
from wattlease.control.power.limits import Limit
from wattlease.control.power.load import Arrival
from wattlease.ledger.entries import JobPlaced
from wattlease.ledger.records import Job
from wattlease.model.timing import LeaseTime

LOOK_AHEAD = 1000
MOST_A_ROUND = 300
BATCH_STEP = 4
RESTORE_BACKLOG_S = 3.0
BAR_S = 3.0
TURN_S = 120.0
TURN_GAP_S = 5.0
"""The jobs that a gang waits for may never end. So after `TURN_S`, and again each time that its
wait has doubled, others may pass it for this long."""


@dataclass(frozen=True)
class Bar:
    """A commitment could not bear a job, so for a while none like it is tried there."""

    job: Job
    limit: Limit
    last_end: LeaseTime
    until: LeaseTime
    queue: bool
    """It would fit but for jobs that passed it, so no more may."""

    def stops(self, job: Job, hall: int, now: LeaseTime) -> bool:
        if not self.limit.covers(hall) or ends_at(job.spec.time_limit_s, now) < self.last_end:
            return False
        if self.queue and not job.token and job.number > self.job.number:
            return True
        return _kind(job) == _kind(self.job) and job.spec.servers >= self.job.spec.servers


def _kind(job: Job) -> tuple[object, ...]:
    return job.spec.workload, job.spec.pause, job.spec.checkpoint, bool(job.token)


def _in_gap(waited_s: float) -> bool:
    return waited_s >= TURN_S and waited_s - TURN_S * 2 ** int(log2(waited_s / TURN_S)) < TURN_GAP_S


def _gb_per_value(job: Job) -> float:
    """Restores wait for storage bandwidth, so the most value for each gigabyte goes first."""
    return job.spec.checkpoint_gb / (job.spec.weight * job.spec.servers)


class Placement:
    def __init__(self, office: Office, now: LeaseTime) -> None:
        self._office = office
        self._restoring_until = now
        self._batch = MOST_A_ROUND
        """How many starts are put to the schedule at once. It shrinks until one is to blame."""
        self._bars: list[Bar] = []
        self._kept_since: dict[int, tuple[int, LeaseTime]] = {}
        """By type of server: the job for which free ones are kept, and since when."""

    def tick(self, picture: Picture, storage_taken: bool) -> None:
        office, now = self._office, picture.now
        # Free servers are only known once the last round is in the ledger.
        if office.arrivals.placing:
            return
        for job in islice(office.roster.adopting.values(), MOST_A_ROUND):
            self._adopt(job)
        batch = self._choose(picture, storage_taken) if office.roster.waiting else []
        ready = office.arrivals.announce({job.number: arrival for job, arrival in batch}, now)
        if ready:
            self._batch = min(self._batch * BATCH_STEP, MOST_A_ROUND)
        for job, arrival in batch:
            if job.number in ready:
                self._place(job, arrival, now)

    def _choose(self, picture: Picture, storage_taken: bool) -> list[tuple[Job, Arrival]]:
        """The next jobs that have servers, if every commitment can bear them all."""
        office, now = self._office, picture.now
        self._bars = [x for x in self._bars if now < x.until and x.limit.id in office.commitments]
        room = Room(office, picture)
        if room.empty:
            return []
        restoring_until = NEVER if storage_taken else self._restoring_until
        back = sorted(
            office.roster.interrupted.values(),
            key=lambda job: (job.hall is None, _gb_per_value(job)),
        )
        batch = list(islice(self._returns(back, room, restoring_until, now), self._batch))
        if new := not batch:
            self._keep_homes(back, room, restoring_until, now)
            batch = list(islice(self._starts(room, picture), self._batch))
        if not batch:
            return []
        if (objection := room.objection([x for _, x in batch], returning=new)) is None:
            return batch
        if len(batch) == 1:
            self._bar(*batch[0], objection, room, picture, in_turn=new)
        self._batch = max(len(batch) // BATCH_STEP, 1)
        return []

    def _returns(
        self, back: list[Job], room: Room, restoring_until: LeaseTime, now: LeaseTime
    ) -> Iterator[tuple[Job, Arrival]]:
        restoring_until = max(restoring_until, now)
        roomless: set[tuple[str, int, int | None, bool]] = set()
        for job in back:
            shape = job.spec.workload, job.spec.servers, self._home(job), job.state == "parked"
            backlog = restoring_until > now + RESTORE_BACKLOG_S or not room.has_storage_for(job)
            if (job.checkpoint and backlog) or shape in roomless or not self._known(job):
                continue
            if arrival := room.take(job, self._halls(job, room, now)):
                restoring_until += self._restore_s(job)
                yield job, arrival
            elif not self._bars:
                roomless.add(shape)

    def _starts(self, room: Room, picture: Picture) -> Iterator[tuple[Job, Arrival]]:
        roster = self._office.roster
        roomless: set[tuple[str, int]] = set()
        first_waiting: set[int] = set()
        for job in islice(roster.waiting.values(), LOOK_AHEAD + len(roster.interrupted)):
            shape = job.spec.workload, job.spec.servers
            if job.spec.external or shape in roomless or not self._known(job):
                continue
            halls = self._halls(job, room, picture.now)
            if not job.token and (arrival := room.take(job, halls)):
                yield job, arrival
            elif halls and max(room.spare(job.spec.workload, x) for x in halls) < job.spec.servers:
                roomless.update([shape] * (not self._bars))
                if (kind := room.type_of(job.spec.workload)) not in first_waiting:
                    first_waiting.update([kind] * self._keep_turn(job, halls, room, picture.now))

    def _keep_turn(self, job: Job, halls: list[int], room: Room, now: LeaseTime) -> bool:
        """Keep a hall's free servers for a job that would fit, but for jobs that passed it."""
        inventory, roster = self._office.inventory, self._office.roster
        kind = room.type_of(job.spec.workload)
        passed = (roster.number > job.number) & (inventory.type == kind)
        if job.token:
            passed &= roster.token > job.token
        passers = inventory.by_hall(passed)
        for hall in sorted(halls, key=lambda hall: -room.spare(job.spec.workload, hall)):
            if room.spare(job.spec.workload, hall) + passers[hall] >= job.spec.servers:
                number, since = self._kept_since.get(kind, (0, now))
                self._kept_since[kind] = job.number, since if number == job.number else now
                if number != job.number or not _in_gap(now - since):
                    room.keep(job, hall)
                return True
        return False

    def _bar(
        self, job: Job, arrival: Arrival, limit: Limit, room: Room, picture: Picture, in_turn: bool
    ) -> None:
        schedule, passed = self._office.schedule(picture), picture.roster.number > job.number
        last_end = next(end for each, end in schedule.last_ends() if each is limit)
        queue = in_turn and bool(passed.any()) and not room.objection([arrival], gone=passed)
        self._bars.append(Bar(job, limit, last_end, picture.now + BAR_S + len(self._bars), queue))

    def _keep_homes(
        self, back: list[Job], room: Room, restoring_until: LeaseTime, now: LeaseTime
    ) -> None:
        """Servers boot a few at a time, and new jobs would take each before a gang had all."""
        office = self._office
        booting = office.inventory.by_hall(office.returning(now)) > 0
        backlog = restoring_until > now + RESTORE_BACKLOG_S
        for job in back:
            if job.state != "parked" or not self._known(job):
                continue
            if (home := self._home(job)) is not None and (backlog or booting[home]):
                room.keep(job, home)

    def _known(self, job: Job) -> bool:
        return job.spec.workload in self._office.inventory.workload_index

    def _restore_s(self, job: Job) -> float:
        storage_gb_per_s = self._office.inventory.site.storage_gb_per_s
        return job.spec.checkpoint_gb / storage_gb_per_s if job.checkpoint else 0.0

    def _home(self, job: Job) -> int | None:
        inventory = self._office.inventory
        if job.hall is not None:
            return inventory.hall_index.get(job.hall)
        server = inventory.site.index_of.get(job.servers[0]) if job.servers else None
        return None if server is None else int(inventory.hall[server])

    def _halls(self, job: Job, room: Room, now: LeaseTime) -> list[int]:
        inventory, home = self._office.inventory, self._home(job)
        halls = list(range(inventory.halls))
        if job.state == "parked":
            # Each fitted in its own hall, and others taking its place could leave no room for it.
            waking = self._office.returning(now) & (inventory.hall == home)
            if home is not None and not room.kept_down(home) and waking.any():
                halls = [home]
            halls = [hall for hall in halls if not room.kept_down(hall)]
        return sorted(
            (hall for hall in halls if not any(bar.stops(job, hall, now) for bar in self._bars)),
            key=lambda hall: (
                hall != home and job.hall is not None,
                room.limited(hall),
                hall != home,
                -room.spare(job.spec.workload, hall),
            ),
        )

    def _adopt(self, job: Job) -> None:
        office = self._office
        servers = [office.inventory.site.index_of.get(name, -1) for name in job.servers]
        if min(servers) >= 0 and self._known(job) and not office.roster.number[servers].any():
            self._log(job, servers)

    def _place(self, job: Job, arrival: Arrival, now: LeaseTime) -> None:
        if self._log(job, arrival.servers):
            self._office.arrivals.appended(job.number, arrival)
            self._restoring_until = max(self._restoring_until, now) + self._restore_s(job)

    def _log(self, job: Job, servers: list[int]) -> bool:
        office = self._office
        names = tuple(office.inventory.names[server] for server in servers)
        sessions = tuple(office.fleet.readings["session"][servers].tolist())
        office.decide(job.number, JobPlaced(job.number, job.token, names, sessions))
        return job.number in office.deciding
