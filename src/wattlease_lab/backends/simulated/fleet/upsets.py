"""What sites' operators and clocks do to a fleet: withdrawals, leaves, joins and skew.

Some of these may rightly make the fleet miss an event. It must then still give a true verdict.
"""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from wattlease.model import api
from wattlease_lab.backends.simulated.clients import ApiClients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.commitments import Commitment
from wattlease_lab.backends.simulated.fleet.controllers import SimFleet
from wattlease_lab.backends.simulated.fleet.plan import FleetMishap

TOLERATED_SKEW_S = 0.45
STEPS_S = 0.3, 0.7, 3, 30
NOTICED_S = 3.0
"""The fleet goes by a site's last poll for this long, so it may not know of a step until then."""


class Upset(NamedTuple):
    """It concerns the events that were asked for by `until_s`, and not over by `from_s`."""

    from_s: float
    until_s: float
    event: str | None = None
    """If only this one."""

    def concerns(self, commitment: Commitment) -> bool:
        in_time = commitment.sent.t_s <= self.until_s and self.from_s <= commitment.end_s
        return in_time and self.event in (None, commitment.sent.id)


class FleetUpsets:
    """Each method that is named after a kind of mishap begins one, and sees to its end."""

    def __init__(
        self,
        fleet: SimFleet,
        clients: ApiClients,
        site_clients: Sequence[ApiClients],
        commitments: list[Commitment],
    ) -> None:
        self._world, self._sites = fleet.world, list(fleet.sites.values())
        self._clients, self._site_clients, self._commitments = clients, site_clients, commitments
        self._rng = fleet.world.rng("upsets")
        self._losses: list[Upset] = []
        self._steps: list[Upset] = []
        self.leavers: set[int] = set()
        """The sites that have been asked to leave. Only these may be left out of an event."""

    def lost_a_share(self, commitment: Commitment) -> bool:
        return any(each.concerns(commitment) for each in self._losses)

    def saw_a_step(self, commitment: Commitment) -> bool:
        return any(each.concerns(commitment) for each in self._steps)

    def begin(self, mishap: FleetMishap) -> None:
        self._world.note("mishap", mishap.kind, site=mishap.site, for_s=round(mishap.for_s, 3))
        getattr(self, f"_{mishap.kind}")(mishap.site or 0, mishap.for_s)

    def _withdraw(self, site: int, _: float) -> None:
        """One share, or all."""
        event = self._rng.choice([None, *(each.sent.id for each in self._commitments)])
        self._lose(self._site_clients[site], api.WithdrawShare(event), event)

    def _leave(self, site: int, for_s: float) -> None:
        """It joins again afterwards, whether or not it has gone by then."""
        self.leavers.add(site)
        self._clients.ask(api.LeaveSite(self._sites[site].site.name), self._rejoin(site, for_s))

    def _force_out(self, site: int, for_s: float) -> None:
        self.leavers.add(site)
        request = api.LeaveSite(self._sites[site].site.name, force=True)
        self._lose(self._clients, request, None, self._rejoin(site, for_s))

    def _skew(self, site: int, _: float) -> None:
        """For the rest of the run, and by less than a fleet tolerates. It excuses nothing."""
        self._move_calendars(site, self._rng.uniform(-TOLERATED_SKEW_S, TOLERATED_SKEW_S))

    def _step(self, site: int, for_s: float) -> None:
        """All of the site's calendars jump together, and later jump back."""
        by_s, now_s = self._rng.choice((-1, 1)) * self._rng.choice(STEPS_S), self._world.t_s
        for after_s, each_s in ((0.0, by_s), (for_s, -by_s)):
            self._steps.append(Upset(now_s + after_s, now_s + after_s + NOTICED_S))
            self._world.after(after_s, self._move_calendars, site, each_s)

    def _move_calendars(self, site: int, by_s: float) -> None:
        self._world.note("mishap", "calendars stepped", site=site, by_s=by_s)
        for controller in self._sites[site].controllers:
            controller.calendar_ahead_s += by_s

    def _rejoin(self, site: int, for_s: float) -> api.Reply:
        return lambda _: self._world.after(for_s, self._clients.ask, joining(self._sites[site]))

    def _lose(
        self,
        clients: ApiClients,
        request: api.Request,
        event: str | None,
        then: api.Reply = lambda _: None,
    ) -> None:
        """The request takes effect at some time before it is answered."""
        place = len(self._losses)
        self._losses.append(upset := Upset(self._world.t_s, inf, event))

        def answered(outcome: api.Outcome) -> None:
            self._losses[place] = upset._replace(until_s=self._world.t_s)
            then(outcome)

        clients.ask(request, answered)


def joining(cluster: SimCluster) -> api.JoinSite:
    """Nothing in the simulator dials the addresses, or looks at the credentials."""
    site = cluster.site
    addresses = tuple(f"{each.name}.{site.name}:7400" for each in site.controllers)
    return api.JoinSite(site.name, addresses, "no authority", "no-token")
