"""Giving servers to waiting jobs: those that have run before go first, the rest in order."""

from itertools import islice

from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.control.room import Room
from wattlease.ledger.entries import JobPlaced
from wattlease.ledger.records import Job
from wattlease.model.timing import LeaseTime

LOOK_AHEAD = 1000
MOST_A_ROUND = 300
RESTORE_BACKLOG_S = 3.0


def _gb_per_value(job: Job) -> float:
    """Restores wait for storage bandwidth, so the most value for each gigabyte goes first."""
    return job.spec.checkpoint_gb / (job.spec.weight * job.spec.servers)


class Placement:
    def __init__(self, office: Office, now: LeaseTime) -> None:
        self._office = office
        self._restoring_until = now
        self._placing: list[int] = []

    def tick(self, picture: Picture) -> None:
        office, now = self._office, picture.now
        waiting = office.roster.waiting.values()
        # Free servers and headroom are only known once the last round is in the ledger.
        if not waiting or not office.deciding.isdisjoint(self._placing):
            return
        self._placing = []
        room = Room(office, picture)
        back = [job for job in waiting if job.token or job.spec.external]
        back.sort(key=lambda job: (job.hall is None, _gb_per_value(job)))
        new = islice((job for job in waiting if not (job.token or job.spec.external)), LOOK_AHEAD)
        roomless: set[tuple[str, int, int | None, bool]] = set()
        for index, job in enumerate((*back, *new)):
            if index == len(back):
                self._keep_homes(back, room, now)
            if len(self._placing) >= MOST_A_ROUND:
                break
            if job.spec.external:
                self._adopt(job)
                continue
            backlog = job.checkpoint and self._restoring_until > now + RESTORE_BACKLOG_S
            known = job.spec.workload in office.inventory.workload_index
            shape = job.spec.workload, job.spec.servers, self._home(job), job.state == "parked"
            if backlog or not known or shape in roomless or room.empty:
                continue
            if (hall := room.promise(job, self._halls(job, room, now))) is None:
                roomless.add(shape)
                continue
            self._place(job, room.take(job, hall))
            if job.checkpoint:
                read_s = job.spec.checkpoint_gb / office.inventory.site.storage_gb_per_s
                self._restoring_until = max(self._restoring_until, now) + read_s

    def _keep_homes(self, back: list[Job], room: Room, now: LeaseTime) -> None:
        """Servers boot a few at a time, and new jobs would take each before a gang had all."""
        office = self._office
        booting = office.inventory.by_hall(office.returning(now)) > 0
        backlog = self._restoring_until > now + RESTORE_BACKLOG_S
        placing, known = set(self._placing), office.inventory.workload_index
        for job in back:
            if job.state != "parked" or job.number in placing or job.spec.workload not in known:
                continue
            if (home := self._home(job)) is not None and (backlog or booting[home]):
                room.keep(job, home)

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
            if home is not None and not room.limited(home) and waking.any():
                return [home]
            halls = [hall for hall in halls if not room.limited(hall)]
        return sorted(
            halls,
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
        if min(servers) >= 0 and (office.roster.head[servers] < 0).all():
            self._place(job, servers)

    def _place(self, job: Job, servers: list[int]) -> None:
        office = self._office
        names = tuple(office.inventory.names[server] for server in servers)
        sessions = tuple(office.fleet.readings["session"][servers].tolist())
        self._placing.append(job.number)
        office.decide(job.number, JobPlaced(job.number, job.token, names, sessions))
