"""Another scheduler's starts, which must pass the same test as our own."""

from wattlease.control.job_checks import server_type
from wattlease.control.office import Office
from wattlease.control.picture import Picture
from wattlease.control.room import Room
from wattlease.model import api, views

RESERVED_S = 5.0


class OtherScheduler:
    def __init__(self, office: Office) -> None:
        self._office = office
        self._granted: list[tuple[float, api.ReserveStart]] = []

    def reserve(
        self, request: api.ReserveStart, picture: Picture, may_raise: bool
    ) -> views.Reservation:
        office = self._office
        site = office.inventory.site
        kind = server_type(request.workload, site)
        # A start that was granted takes a moment to appear in the ledger.
        self._granted = [each for each in self._granted if picture.now < each[0]]
        room, unseen = Room(office, picture), [each for _, each in self._granted]
        if not all(room.bears(each.workload, each.servers, None) for each in (*unseen, request)):
            return views.Reservation(False, "a commitment could not bear it")
        rise_w = request.servers * (kind.min_cap_w - kind.idle_w)
        if not may_raise or not office.governor.claim_anywhere(rise_w, picture.now, RESERVED_S):
            return views.Reservation(False, "there is no room under the limit or the ramp just now")
        self._granted.append((picture.now + RESERVED_S, request))
        return views.Reservation(True, "start it now")
