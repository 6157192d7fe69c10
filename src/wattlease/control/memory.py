"""What becomes of all that a leader knows, when another takes over.

A `Leader` and its parts are made anew for each term. The new one must never be bolder than the old,
so whatever could hold it back is logged, or is rebuilt from reports, or starts at its worst. A test
fails if a part is missing from these lists. `Name.*` stands for a part and all that it holds.

Logged, and so read from the ledger:
  `Memory`, in this file   the events that jobs have left or servers slept for; what was parked or
                           switched off for each; the servers that failed to power off
  `Arrivals`, `StartClaims`   the starts that another scheduler was granted
  `Quotes`                 the load from which each offer that still stands has counted
  `Inventory.*`, `Allocations.*`, `Commitments`, `Reserves`   the site, its jobs and its promises
  `Scopes`, `RatedScopes`   its electrical tree, and the ratings in that
  `MovingLimits`, `StandingLimits`, `LimitDesk`, `LimitRecorder`   standing limits, the limits
                           that they have taken, and their verdicts
  `Returns`                the events that are over, and whose power is not yet back
  `LoadKeeper.*`, `HallHolds`   the halls that are held, their baselines, each job's load
  `Occupancy`              when jobs lately left servers, whose meters and fans still show them
  `CeilingKeeper`, `Ceilings`   the longest leases and highest grants that servers may hold
  `CatchUps`               the targets that have given way to a minute's limit, and their lines
  `StraySwings`            the largest step seen in load of no known job
  `Smoother.*`             the troughs of the jobs that are smoothed
  `CapSpeeds`, `ThrottleSpeeds`   what each type's caps and throttle were seen to do
  `TimeKeeper`, `TraceRecorder.*`, `Firings`   the time that jobs have left; events' seconds and
                           verdicts; the firings of reserves

Rebuilt from what servers, relays, stores and the last leader report:
  `ServerTable.*`, `Observer.*`, `Attendance`   readings, caps in force, what jobs want.
                           Until a server answers, it counts at its peak
  `History.*`, `OutageBackfill`, `SiteMeterValidator`, `LikelyOverhead`   recent power and trust in
                           the site meter, which followers get each second; the relays' sums for
                           any gap
  `CopyManager.*`, `RollCaller.*`, `InstanceReconciler.*`   which store has which copy, and what
                           runs where. Every proof of a stop is asked for again
  `LowFrequency`           whether the frequency is back. Until a sensor says so, it is not
  `UndeclaredSwings`       how far each job has fallen from its agent's highest reading
  `Upgrades`, `Maintainer`, `Takeover`, `Armourer`, `TenantTeller`   who has been told what.
                           They are told again

At its worst:
  `RampDesk`, `RampBook.*`, `SaveClaims`   the ramp is spent, and any job that reads low may be
                           about to come back from a save
  `Overheads`              all that the site meter shows beyond the servers follows their load
  `RetriedCaps`            every paused server's cap was lowered as the term began
  `RoomUnderLimits`, `ReserveDesk`   nothing rises before the first round, a second into the term
  `Grants.*`               every relay may have renewed leases until the term began
  `OtherScheduler`         the last event's recovery took as long as any may. Under a limit no
                           start is granted while an earlier leader's grant may be yet to show
  `Placement`              an offer was made just now, so starts wait for it
  `OrdinaryHalls`          an old standing limit that binds has done so for long
  `Checkpoints`            every attempt that was not committed is void
  `SleepManager`           a server that is waking may still get an order to shut down

Forgotten, because it is worked out afresh or costs only a little time or throughput:
  `RatingKeeper`           which ratings could bind. The first plan of a term has them
  `BookedFalls`            servers keep the last leader's, until this one has made its own
  `Governor`               prices, and the credit of a window's mean. A debt is rebuilt
  `Events`, `Confirmer.*`, `PendingBookings`   unanswered requests, which clients send again
  `Glides`, `Stagger`      the way down to each target, and the order in which leases would end.
                           Until they are renewed, leases count as long as the log allows
  `StartAllowance`         permits that no start has used. Each grant is logged
  `SlowAnswers`            how slowly servers answered an event. A new term soon probes again
  `Timelines`              events' times that are not yet logged, which then stay unknown
  `FairShares`             whose turn it is to be paused. The lost time that decides it is logged
  `LadderOrders.*`         what relays have just ordered. Servers report it to the next leader
  `Sparing`                what a reserve would hold back if it fired now. A firing logs its own
  `AdapterWatch`           when each adapter last checked in. That it is expected is logged
  `ReachProbe`             a measurement that is under way. The last result is logged
  `ScheduleDesk.*`         schedules that are being judged, which clients also send again
  `Probes.*`, `Chronicler`, `AlarmLog`   tries and turns under way; the hour's unlogged part; what
                           has been said
  `JobDesk`, `Evacuation.*`, `JobRequestHandler`, `AgendaSource`, `Forecaster`, `Baselines`,
  `PowerRecorder`, `Sampler`, `SampleCadence`, `Throughput`, `Crashes`, `Sags`,
  `Decisions`, `Outbox`   caches and plumbing
"""

from collections.abc import Callable

from wattlease.control.decisions import Decisions
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.entries import (
    ActedFor,
    CatchUpsSet,
    ShutdownsFailed,
    StartGranted,
    StraysStepped,
    SwingsSeen,
)
from wattlease.ledger.memory import (
    GrantedStart,
    LoggedCatchUp,
    Preparations,
    SeenSwing,
)
from wattlease.ledger.state import Ledger
from wattlease.model.api import ReserveStart

MOST_SHUTDOWNS = 500
"""In one entry, which so stays far under the largest that the log takes."""
STRAY_MARGIN = 1.1


class Memory:
    """This leader's copy of the logged part. A change counts at once, and the log follows."""

    def __init__(self, inventory: Inventory, ledger: Ledger, decisions: Decisions) -> None:
        self._names, self._ledger, self._decisions = inventory.names, ledger, decisions
        logged, index_of = ledger.state.memory, inventory.site.index_of
        self.acting = {name: Preparations(x.parked, x.sleepy) for name, x in logged.acting.items()}
        """The events for which jobs have left or servers have been switched off."""
        self.failed_off = {
            index_of[x]: why for x, why in logged.failed_off.items() if x in index_of
        }
        """By server: why it did not power off when it was told to."""
        self.inherited_starts: tuple[GrantedStart, ...] = tuple(
            x for x in logged.starts if x.request.workload in inventory.workload_index
        )
        known = {inventory.scopes.names(scope).name for scope in inventory.scopes.recorded}
        self.inherited_offers = tuple(x for x in logged.offers if x.hall in known)
        self.inherited_catch_ups = tuple(logged.catch_ups or ())

    def act_for(self, event: str, more: Preparations) -> None:
        """Call it before the deed, so that no log has the deed without it."""
        if event not in self.acting or not self.acting[event].has(more):
            self.acting.setdefault(event, Preparations()).add(more)
            self._decisions.append(ActedFor(event, more))

    def grant(self, request: ReserveStart, then: Callable[[bool], None]) -> None:
        """`then` is told whether every successor will know, which no scheduler may act before."""
        self._decisions.append(StartGranted(request), "", lambda: then(True), lambda: then(False))

    def note_stray_step(self, step_w: float) -> None:
        """The log has a little more than was seen, so that meters' noise makes few entries."""
        logged_w = self._ledger.state.memory.stray_step_w
        if not logged_w / 2 <= step_w <= logged_w:
            self._decisions.decide(StraysStepped, StraysStepped(STRAY_MARGIN * step_w))

    def note_swings(self, seen: dict[int, SeenSwing]) -> None:
        if seen != self._ledger.state.memory.swings:
            self._decisions.decide(SwingsSeen, SwingsSeen(seen))

    def note_catch_ups(self, catch_ups: list[LoggedCatchUp], within_w: float) -> None:
        """One is logged when it begins, when it ends, and when its aim has moved by `within_w`."""
        logged_w = {x.limit: x.aim_w for x in self._ledger.state.memory.catch_ups or ()}
        if logged_w.keys() != {x.limit for x in catch_ups} or any(
            abs(x.aim_w - logged_w[x.limit]) > within_w for x in catch_ups
        ):
            self._decisions.decide(CatchUpsSet, CatchUpsSet(catch_ups))

    def tick(self) -> None:
        """Log whatever the ledger lacks: the log may have been busy, or the event not yet in it."""
        logged = self._ledger.state.memory
        for name, done in self.acting.items():
            known = logged.acting.get(name)
            if name in self._ledger.open_events and (known is None or not known.has(done)):
                self._decisions.decide((self, name), ActedFor(name, done))
        failed = {self._names[server]: why for server, why in self.failed_off.items()}
        if failed != logged.failed_off:
            names = [
                x for x in logged.failed_off | failed if failed.get(x) != logged.failed_off.get(x)
            ]
            news = {name: failed.get(name) for name in names[:MOST_SHUTDOWNS]}
            self._decisions.decide(self, ShutdownsFailed(news))
