"""The site's servers as arrays. A change to the inventory makes a new one, and a new term."""

from copy import copy

import numpy as np
from msgspec.structs import replace

from wattlease.control import ramp_limit
from wattlease.control.arrays import Floats, Ints, Mask
from wattlease.control.frozen import alias
from wattlease.control.scopes import WHOLE_SITE, Scopes, numbered
from wattlease.control.servers.rated import RatedScopes
from wattlease.ledger.speeds import ThrottleSpeed
from wattlease.model.api import ProblemError
from wattlease.model.lever import dip_factors
from wattlease.model.rollout import ControlZone
from wattlease.model.schedulers import POLL_S, SchedulerName, schedulers_of, servers_of
from wattlease.model.site import SILENT_SHARE, Site, share_of
from wattlease.model.tree import Placed, Where


class Inventory:
    def __init__(self, site: Site, has_switches: bool) -> None:
        self.site = site
        self.count = len(site.servers)
        self.halls = len(site.halls)
        self.silent_budget = site.silent_budget
        self.few = share_of(self.count, SILENT_SHARE)
        """The usual budget. So many silent servers move no baseline or ramp far."""
        self.names = site.column("name")
        self.ratings = site.ratings
        """The site's, but that caps count as slow as they have been seen to be."""
        self.untimed = np.zeros(self.count, bool)
        """The log does not say how long its type's caps take."""
        self.timed_share = np.full(len(site.server_types), np.nan)
        """By type: the share of `ratings`' time that its caps take, if they were timed alike."""
        self.scopes = Scopes(site)
        self.rated = RatedScopes(site, self.scopes)
        self.hall_index, self.hall = self.scopes.hall_index, self.scopes.hall
        self.type_index = {kind.name: index for index, kind in enumerate(site.server_types)}
        self.workload_index = {each.name: index for index, each in enumerate(site.workloads)}
        self.type = numbered(site.column("type"), self.type_index)
        self.idle_w = self._by_type("idle_w")
        self.min_cap_w = self._by_type("min_cap_w")
        self.knee_w = self.min_cap_w.copy()
        """The same, whether or not it is in shadow. An order under this is a throttle."""
        self.dip = self.rated_dip = np.array([*dip_factors(site).values()], np.float32)[self.type]
        """As `dip_factors` gives it, or 1 where caps are not known to be quick enough for that."""
        self.throttle_left = np.ones(self.count, np.float32)
        self.throttle_lag_s = np.zeros(self.count, np.float32)
        """As in `Draws`, by what the log says of its type. Until then a throttle gives nothing."""
        self.lags_s: list[float] = []
        """One for each type whose throttle is slow."""
        self.untried = np.ones(self.count, bool)
        """The log does not say what its type's throttle gives."""
        self.safe_cap_w = self._by_type("leaseless_cap_w")
        self.peak_w = self._by_type("peak_w")
        self.off_w = self._by_type("off_w")
        self.boot_s = self._by_type("boot_s")
        self.checkpoint_w = self._by_type("checkpoint_w")
        relay_index = {name: index for index, name in enumerate(site.relay_named)}
        pair_index = {pair: index for index, pair in enumerate(dict.fromkeys(site.pairs))}
        relays = np.array([[relay_index[name] for name in pair] for pair in pair_index])
        pair = numbered(site.pairs, pair_index)
        self.first_relay, self.second_relay = relays[pair, 0], relays[pair, 1]
        self.served = [np.array(site.served_by(relay), int) for relay in range(len(site.relays))]
        self.digest = site.digest
        """Worked out now, and not as the first relay calls."""
        self.polls_s: dict[SchedulerName, float] = {
            name: site.sections[name].get("poll_s", POLL_S) for name in schedulers_of(site)
        }
        """How often each other scheduler's adapter reports."""
        self._scheduled = {name: np.zeros(self.count, bool) for name in self.polls_s}
        for name, own in self._scheduled.items():
            own[[site.index_of[server] for server in servers_of(site, name)]] = True
        self.has_switches = has_switches
        self.may_sleep = has_switches and not self.polls_s and not ramp_limit.has_minute_limit(site)
        """Another scheduler would go on giving work to servers that we had switched off. And jobs
        that are parked leave as their checkpoints end, which keeps no limit on a minute's fall."""
        self.site_metered = site.is_metered
        self._everywhere = self.within(WHOLE_SITE)
        self.sizes = self.by_scope(self._everywhere)
        self.shadow = self._in_shadow()
        """No promise counts on it. To the leader it is a server that has no cap under its peak."""
        for cap_w in (self.min_cap_w, self.safe_cap_w):
            cap_w[self.shadow] = self.peak_w[self.shadow]

    def _in_shadow(self) -> Mask:
        """Another scheduler may spread any gang over a hall, so there a hall counts only whole."""
        if self.site.control is None:
            return ~self._everywhere
        counted = self.site.control.counted
        return ~self.among(ControlZone(counted.halls) if self.polls_s else counted)

    def scheduler(self, named: SchedulerName | None) -> SchedulerName | None:
        """Which of the site's an adapter's request comes from. None if the site declares none."""
        if named in self.polls_s:
            return named
        if len(self.polls_s) > 1:
            raise ProblemError("invalid", "the site has two schedulers, so give `scheduler`")
        if named and self.polls_s:
            raise ProblemError("invalid", f"the controllers' site file has no [{named}] table")
        return next(iter(self.polls_s), None)

    def scheduled_by(self, named: SchedulerName | None) -> Mask:
        """Where its jobs may start. A grant that names no scheduler of ours may land anywhere."""
        return self._scheduled[named] if named in self._scheduled else self._everywhere

    def among(self, zone: ControlZone) -> Mask:
        inside: Mask = np.array([zone.has(*rack) for rack in self.scopes.racks])[self.scopes.rack]
        return inside

    def under_control(self) -> "Inventory":
        whole = copy(self)
        whole.site, whole.shadow = replace(self.site, control=None), ~self._everywhere
        whole.min_cap_w, whole.safe_cap_w = map(self._by_type, ("min_cap_w", "leaseless_cap_w"))
        return whole

    def throttle_s(self, within_s: float) -> float:
        """How long the slowest throttle takes, of those that take no longer than this."""
        rated_s = min(self.ratings.pause_settle_s, within_s)
        return max([rated_s, *(rated_s + x for x in self.lags_s if rated_s + x <= within_s)])

    def with_throttles(self, logged: dict[str, ThrottleSpeed]) -> "Inventory":
        """A copy with these findings."""
        rated, rated_s = alias(self), self.site.ratings.pause_settle_s
        found = [logged.get(kind.name) for kind in self.site.server_types]
        lags_s = [max(x.settle_s - rated_s, 0.0) if x and x.left < 1 else 0.0 for x in found]
        left = [x.left if x else 1.0 for x in found]
        rated.throttle_lag_s = np.array(lags_s, np.float32)[self.type]
        rated.throttle_left = np.array(left, np.float32)[self.type]
        rated.untried = np.array([x is None for x in found])[self.type]
        rated.lags_s = [*filter(None, lags_s)]
        return rated

    def with_throttles_as_rated(self) -> "Inventory":
        """As if each type that has yet to be tried had been seen to do what the site file says."""
        tried = copy(self)
        tried.throttle_left = self.throttle_left * ~self.untried
        tried.untried = tried.untimed = ~self._everywhere
        tried.dip = np.where(self.untimed, self.rated_dip, self.dip)
        return tried

    @property
    def most_in_a_hall(self) -> dict[str, int]:
        return self.site.most_in_a_hall

    def rows_in(self, old: "Inventory") -> Ints:
        """For each server: its row there, or -1."""
        return np.array(self.site.rows_in(old.site), np.intp)

    def rows_of(self, old: "Inventory") -> Ints:
        """For each server there: its row here, or -1."""
        rows = np.full(old.count + 1, -1)
        rows[self.rows_in(old)] = np.arange(self.count)
        return rows[:-1]

    def _by_type(self, name: str) -> Floats:
        values = np.array([getattr(kind, name) for kind in self.site.server_types], np.float32)
        return values[self.type]

    def scope_of(self, request: Placed) -> int:
        return self.scopes.named(*Where.of(request))

    def within(self, scope: int) -> Mask:
        return self.scopes.within(scope)

    def total(self, values: Floats | Mask, scope: int) -> float:
        return self.scopes.total(values, scope)

    def by_scope(self, values: Floats | Mask) -> Floats:
        """For each hall, each feed, and then the site."""
        return self.scopes.by_scope(values)
