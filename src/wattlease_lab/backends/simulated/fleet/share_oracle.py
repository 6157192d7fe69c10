"""Checks that the sites' own logs hold what the fleet has promised, and in the end no more.

The meter shows a missing share only if that site then happens to draw too much. This check sees
it at once, from what the fleet's client was told and from each site's committed log.
"""

from collections.abc import Callable, Iterator
from datetime import datetime

from wattlease_lab.backends.simulated.clients import ApiClients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.commitments import Commitment, CommitmentSpan
from wattlease_lab.backends.simulated.fleet.controllers import SimFleet
from wattlease_lab.backends.simulated.fleet.upsets import FleetUpsets
from wattlease_lab.backends.simulated.world import ViolationError
from wattlease_lab.promised import SHARE_PREFIX

LOOK_S = 0.05
RELEASE_S = 15.0
"""With nothing owed or asked, and no fault for this long, every share must have been released."""
REMARK_S = 5.0
"""With no fault for this long, a share that was lost must be made up, or shown as a risk."""
_EDGE_S = 0.001
"""Times pass through the calendar, which rounds them."""
_ROUNDING_MW = 1e-6


class _SiteShares:
    def __init__(self, cluster: SimCluster) -> None:
        self._cluster, self.name = cluster, cluster.site.name
        kinds = cluster.genesis.scenario.server_types
        self._peak_mw = sum(kind.count * kind.peak_w for kind in kinds) / 1e6
        self._read = 0, False
        self.logged: list[CommitmentSpan] = []
        self._forgotten: list[CommitmentSpan] = []
        """Those that a restore took out of its log. Only the meter can hold it to them."""

    def look(self, between_steps: bool) -> None:
        """With no controller that is up to date, its log still says what it last did.

        In mid-step a controller may have applied only some committed entries, so it is read again.
        """
        for controller in self._cluster.controllers:
            if controller.alive and (controller.health.commit_index, between_steps) > self._read:
                self._read = controller.health.commit_index, between_steps
                self.logged = [
                    CommitmentSpan(self._time_of(since), self._time_of(until), owed_w / 1e6)
                    for name, event in controller.core.ledger.state.events.items()
                    if name.startswith(SHARE_PREFIX) and event.target_w is not None
                    for since, until, owed_w in event.spans()
                ]

    def begin_history(self) -> None:
        self._forgotten += self.logged
        self._read = 0, False

    def most_mw(self, t_s: float) -> float:
        spans = (*self.logged, *self._forgotten)
        return min([self._peak_mw, *(x.target_mw for x in spans if x.from_s <= t_s <= x.to_s)])

    def _time_of(self, moment: datetime) -> float:
        world, ahead_s = self._cluster.world, self._cluster.controllers[0].calendar_ahead_s
        return world.t_s + (moment - world.calendar(ahead_s)).total_seconds()


class ShareOracle:
    def __init__(
        self,
        fleet: SimFleet,
        commitments: list[Commitment],
        unsettled: Callable[[], bool],
        upsets: FleetUpsets,
        clients: ApiClients,
    ) -> None:
        """`unsettled` is true while a fault is in force, or a request has no answer."""
        self._world, self._commitments, self._unsettled = fleet.world, commitments, unsettled
        self.sites = [_SiteShares(cluster) for cluster in fleet.sites.values()]
        self._fleet, self._upsets, self._clients = fleet, upsets, clients
        self._scoped: set[str] = set()
        self._unremarked_s: dict[str, float] = {}
        """By event: since when it has been short, with no fault and no word of it in status."""
        self._needed_s = 0.0
        self._look()

    def read_logs(self, between_steps: bool = False) -> None:
        for site in self.sites:
            site.look(between_steps)

    def _look(self) -> None:
        self._world.after(LOOK_S, self._look)
        now_s = self._world.t_s
        self.read_logs(between_steps=True)
        owing = [each for each in self._commitments if now_s < each.end_s]
        for commitment in filter(self._knows_sites_of, self._commitments):
            if not (commitment.amending or self._upsets.saw_a_step(commitment)):
                self._check_covered(commitment, now_s)
        if owing or self._unsettled():
            self._needed_s = now_s
        elif now_s > self._needed_s + RELEASE_S:
            self._check_released(now_s)

    def _knows_sites_of(self, commitment: Commitment) -> bool:
        """Once a site is leaving, only the fleet can say whether an event is still for it."""
        name, leavers = commitment.sent.id, self._upsets.leavers
        if name not in self._scoped:
            logs = (each.core.state.splits for each in self._fleet.controllers if each.alive)
            split = next((splits[name] for splits in logs if name in splits), {})
            if split or not leavers:
                commitment.left_out = tuple(x for x in leavers if self.sites[x].name not in split)
                self._scoped.add(name)
        return name in self._scoped

    def _check_covered(self, commitment: Commitment, now_s: float) -> None:
        name, shortfall = commitment.sent.id, self._shortfall(commitment, now_s)
        if shortfall and not self._upsets.lost_a_share(commitment):
            raise ViolationError("shares", shortfall)
        risks = self._clients.status.risks if self._clients.status else []
        if not shortfall or self._unsettled() or any(risk.id == name for risk in risks):
            self._unremarked_s.pop(name, None)
        elif now_s > self._unremarked_s.setdefault(name, now_s) + REMARK_S:
            raise ViolationError("shares", f"{shortfall}, but status shows no risk")

    def _shortfall(self, commitment: Commitment, now_s: float) -> str | None:
        sites = [it for number, it in enumerate(self.sites) if number not in commitment.left_out]
        for t_s, target_mw in self._moments(commitment, now_s):
            limits_mw = [site.most_mw(t_s) for site in sites]
            if sum(limits_mw) > target_mw + _ROUNDING_MW:
                each = " + ".join(f"{limit_mw:.6g}" for limit_mw in limits_mw)
                return (
                    f"at {now_s:.2f} s, {commitment.sent.id} owed {target_mw:.6g} MW at "
                    f"{t_s:.2f} s, and the sites' logs allowed {each} MW then"
                )
        return None

    def _moments(self, commitment: Commitment, now_s: float) -> Iterator[tuple[float, float]]:
        """Each time from which the sum could be higher than before, with the target then."""
        ends_s = [span.to_s for site in self.sites for span in site.logged]
        for from_s, to_s, target_mw in commitment.spans():
            first_s = max(from_s, now_s)
            for t_s in (first_s, *ends_s):
                if first_s <= t_s < to_s - 2 * _EDGE_S:
                    yield t_s + _EDGE_S, target_mw

    def _check_released(self, now_s: float) -> None:
        for site in self.sites:
            if any(span.to_s > now_s for span in site.logged):
                needless = f"{RELEASE_S:g} s after the fleet last had a use for one"
                raise ViolationError(
                    "shares", f"at {now_s:.2f} s, {site.name} held a share {needless}"
                )
