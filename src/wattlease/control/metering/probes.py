"""When the leader may try its levers on running jobs, and in what order."""

from wattlease.control.arrays import LONG_AGO, NEVER, Ints, Mask
from wattlease.control.decisions import Decisions
from wattlease.control.frozen import freeze
from wattlease.control.metering.cap_probes import CapProber
from wattlease.control.metering.draw_turns import DrawTurns
from wattlease.control.metering.history import History
from wattlease.control.metering.run_turns import RunTurns
from wattlease.control.metering.throttle_probes import ThrottleProber
from wattlease.control.power.commitments import Commitments
from wattlease.control.power.long_limits import LongLimits
from wattlease.control.ramp.desk import RampDesk
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.control.servers.snapshot import SiteSnapshot
from wattlease.control.servers.state import ServerTable
from wattlease.control.servers.turns import JobTurns
from wattlease.model.timing import LeaseTime

CLEAR_S = 45.0
"""No probe begins this soon before an event: its jobs are back before shedding and its report."""
STARTING_S = 14.0
"""A job shows its own draw within this time of being placed or raised, unless something ails it."""


class Probes:
    """Caps are timed first, and then throttles."""

    def __init__(
        self,
        allocations: Allocations,
        server_table: ServerTable,
        commitments: Commitments,
        history: History,
        ramp: RampDesk,
        decisions: Decisions,
    ) -> None:
        self._ledger, self._ramp = allocations.ledger, ramp
        self._commitments, self._history = commitments, history
        self.long_limits = LongLimits()
        self.turns = JobTurns.none(allocations.inventory.count)
        self._draws = DrawTurns(allocations.inventory.count)
        self._runs = RunTurns(allocations, ramp)
        self.caps = CapProber(allocations, decisions)
        self.throttles = ThrottleProber(allocations, server_table, decisions)
        self._seen_token = 0
        """Later instances have been placed since the last round."""
        self._placed_at = LONG_AGO
        self._tokens: Ints = allocations.token.copy()
        """Each server's instance, as of the last round."""

    @property
    def busy(self) -> bool:
        """Whether jobs are slowed for this, or may be about to be, or offers await the result."""
        new = self._seen_token < self._ledger.state.last_token
        return self.caps.busy or self.throttles.busy or new

    @property
    def slowed(self) -> Mask:
        return self.caps.capped | self.throttles.throttled

    def rated_inventory(self) -> Inventory:
        """With all that has been measured."""
        return self.throttles.speeds.rated(self.caps.speeds.rated_inventory)

    def tick(self, snapshot: SiteSnapshot, spare_load_w: float, parking: bool) -> None:
        """The load may dip by `spare_load_w`, and leave the reserves whole.

        `parking` says that some jobs have to run in order to be parked for a promise.
        """
        now, last_token = snapshot.now, self._ledger.state.last_token
        if last_token != self._seen_token:
            self._seen_token, self._placed_at = last_token, now
        self._spare_newcomers(snapshot.allocations.token)
        starting = now < max(self._placed_at, self._ramp.raised_at) + STARTING_S
        self._give_turns(snapshot, parking)
        free = self._is_free(now)
        # A reserve that is short already can only gain by more being measured.
        spare_w = NEVER if spare_load_w < 0 else spare_load_w
        self.caps.tick(snapshot, free, starting, spare_w)
        self.throttles.tick(snapshot, free, self.caps.in_hand, starting, spare_w)

    def _spare_newcomers(self, tokens: Ints) -> None:
        """A probe chose a job that can bear it. The next one on that server may not."""
        same, self._tokens = tokens == self._tokens, tokens.copy()
        self.caps.capped = self.caps.capped & same
        self.throttles.throttled = self.throttles.throttled & same

    def _give_turns(self, snapshot: SiteSnapshot, parking: bool) -> None:
        now, long_limits = snapshot.now, self.long_limits
        long_limits.follow(self._commitments.begun(now), bool(self._history.held.any()), now)
        limits = [] if parking else long_limits.lasting
        self._draws.tick(snapshot, limits)
        self.turns = freeze(JobTurns(self._draws.on_turn, self._runs.choose(snapshot, limits)))

    def _is_free(self, now: LeaseTime) -> bool:
        """An event has the ramp and the jobs to itself, unless it takes no power or is long."""
        near = any(x.start < now + CLEAR_S and now < x.due for x in self._commitments.near)
        held = self._history.held.any() and not self.long_limits.lasting
        return not (near or held or self._ledger.state.maintenance)
