"""Passing recent power on: to the followers each second, and over a change to the inventory."""

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from wattlease.control.arrays import Floats
from wattlease.control.metering.history import Contact, History, MeterTrust, Second
from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.ledger.loads import FreeSpan
from wattlease.model.site import Site
from wattlease.model.site_diff import rewired

REPEATED_SECONDS = 5
"""Each second is sent this often, since nothing acknowledges it."""
LOGGED_WITHIN_S = 10.0
"""Once a scope has been held down for this long, followers have its baseline from the log."""
_BY_SCOPE = ("power_w", "estimated_w", "least_w", "most_w")


class RecentPower(Struct, frozen=True, array_like=True, tag="c.power"):
    """What is too new for the log, so that the leader's successor has a baseline."""

    term: int
    seconds: list[Second]
    free: list[list[FreeSpan]]
    """By scope."""
    held: list[bool]
    meter: MeterTrust
    contact: Contact | None


def recent_power(history: History, term: int, since_s: float = 0.0) -> RecentPower:
    """Without the spans of any scope that has had none since that calendar time."""
    free = [spans.newest() if spans.last_s > since_s else [] for spans in history.free]
    seconds = history.recent(REPEATED_SECONDS)
    return RecentPower(term, seconds, free, history.held.tolist(), history.meter, history.contact)


def for_followers(history: History, term: int) -> RecentPower:
    history.term = term
    return recent_power(history, term, history.last_s - LOGGED_WITHIN_S)


def follow(history: History, told: RecentPower) -> None:
    if told.term < history.term or (len(told.held), len(told.free)) != (
        len(history.held),
        len(history.free),
    ):
        return
    history.term, history.held = told.term, np.array(told.held)
    history.meter, history.contact = told.meter, told.contact
    for spans, newest in zip(history.free, told.free, strict=True):
        spans.adopt(newest)
    history.adopt_seconds(told.seconds)


def renumbered(history: History, old: Allocations, new: Inventory) -> History:
    """For a changed inventory. Free baselines lose the servers that have left, which is no drop."""
    was, site = old.inventory, new.site
    was_at = [_was(scope, was, new) for scope in new.scopes.recorded]
    gone_w = (_gone_w(old, site) * history.is_free).tolist()

    def moved(values: list[float]) -> list[float]:
        return [0.0 if at is None else values[at] for at in was_at] if values else []

    def second(each: Second) -> Second:
        return replace(each, **{name: moved(getattr(each, name)) for name in _BY_SCOPE})

    def spans(at: int) -> list[FreeSpan]:
        return [replace(x, power_w=x.power_w - gone_w[at]) for x in history.free[at].newest()]

    held, contact, carried = history.held, history.contact, History.of(new.scopes)
    told = RecentPower(
        term=0,
        seconds=[second(each) for each in history.seconds],
        free=[[] if at is None else spans(at) for at in was_at],
        held=[bool(held.all() if at is None else held[at]) for at in was_at[: new.halls]],
        meter=history.meter,
        contact=contact and replace(contact, power_w=moved(contact.power_w)),
    )
    follow(carried, told)
    return carried


def _was(scope: int, old: Inventory, new: Inventory) -> int | None:
    """Its old number. A feed's past is void once running servers may have joined or left it."""
    was = old.scopes.find(new.scopes.names(scope))
    if was is None or (kind := new.scopes.kind(scope)) != old.scopes.kind(was):
        return None
    return None if kind == "feed" and rewired(old.site, new.site, new.scopes.names(scope)) else was


def _gone_w(old: Allocations, site: Site) -> Floats:
    """By scope: the power of servers that it no longer has. They were empty."""
    inventory = old.inventory
    rest_w = np.where(old.confirmed_off, inventory.off_w, inventory.idle_w)
    hall_of = {server.name: server.hall for server in site.servers}
    left_hall = np.array([hall_of.get(x.name) != x.hall for x in inventory.site.servers])
    left_site = np.array([name not in hall_of for name in inventory.names])
    gone_w = inventory.by_scope(rest_w * left_site)
    gone_w[: inventory.halls] = inventory.by_scope(rest_w * left_hall)[: inventory.halls]
    return gone_w
