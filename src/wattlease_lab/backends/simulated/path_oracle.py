"""Each server follows the path that its leases brought: no fall comes late, and none early."""

from math import inf

from wattlease.model.leases import Lease
from wattlease.model.timing import Timing
from wattlease_lab.backends.simulated.world import ViolationError

SLACK_S = 0.06
ASKING_S = 0.5
"""An agent that learns of a fall late, or wakes late, first asks for a lease for this long."""
FIRED_S = 1.0
"""An agent may wait this long for its other relay, before it obeys a trigger."""


class PathOracle:
    """It goes by true time, and allows for a server's clock drifting either way."""

    def __init__(self, name: str, timing: Timing) -> None:
        self._name, self._timing = name, timing
        self.forget()

    def forget(self) -> None:
        """The server has booted, or its agent has begun again and takes any lease as the newest."""
        self._order, self._booked = (0, 0, 0), (0, 0, 0)
        self._leased_until = self._holds_until = self._fired_at = -inf
        self._falls_from = self._falls_by = inf

    def delivering(self, lease: Lease, sent_at: float, now: float) -> None:
        """`sent_at` is when the request that it quotes was sent, if the agent remembers that."""
        self._fired_at = now if lease.fire else self._fired_at
        order, timing = (lease.history, lease.term, lease.sequence), self._timing
        if not lease.term or order < self._order:
            return
        self._order, path = order, lease.path
        self._leased_until = max(self._leased_until, self._late(sent_at, lease.lease_s))
        if path is None or sent_at == -inf:
            return
        if path.hold_s >= 0 and now < sent_at + lease.lease_s:
            level_s = lease.lease_s - timing.spread_s + path.hold_s - path.slope_s
            surely_fresh = now < self._early(sent_at, lease.lease_s - timing.spread_s)
            holds_until = self._early(sent_at, level_s)
            self._holds_until = holds_until if surely_fresh else min(holds_until, self._holds_until)
        if path.number and (booked := (*order[:2], path.number)) >= self._booked:
            self._booked, fall_s = booked, min(path.cap_s, path.floor_s)
            self._falls_from = self._early(sent_at, fall_s)
            self._falls_by = max(
                self._late(sent_at, fall_s), now + ASKING_S * (sent_at + fall_s < now)
            )

    def fell(self, now: float) -> None:
        """Its agent or its guard has lowered its cap, and no lease was being delivered."""
        early_s = min(self._holds_until, self._falls_from) - now
        if early_s > SLACK_S and now > self._fired_at + FIRED_S:
            raise ViolationError("lease", f"{self._name} fell {early_s:.2f} s before its path did")

    def check(self, over_lowest_cap: bool, attended: bool, now: float) -> None:
        late_s = now - max(self._falls_by, self._leased_until)
        if over_lowest_cap and late_s > SLACK_S + self._timing.guard_s * (not attended):
            raise ViolationError("lease", f"{self._name} was {late_s:.2f} s late for a booked fall")

    def _early(self, since: float, duration_s: float) -> float:
        return since + min(duration_s * (1 - 2 * self._timing.drift), duration_s)

    def _late(self, since: float, duration_s: float) -> float:
        return since + max(duration_s * (1 + 2 * self._timing.drift), duration_s)
