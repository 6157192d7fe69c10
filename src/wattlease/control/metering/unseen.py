"""Jobs that a drop's load counts on a guess, since all of their servers were silent at its start.

While they stay silent the window has the same guess, and the drop is true. It is short from when
one is found to have ended, unless the site then goes lower by as much.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from wattlease.control.fleet.inventory import WHOLE_SITE
from wattlease.control.fleet.snapshot import FleetSnapshot
from wattlease.control.metering.history import History
from wattlease.ledger.entries import UnseenHeard
from wattlease.ledger.records import EventRecord, Guess
from wattlease.model.leases import Phase


def guess_at(event: EventRecord, history: History, snapshot: FleetSnapshot) -> Guess | None:
    """Made at its start, or as soon after as there is a leader."""
    scope = snapshot.inventory.scope(event.request.hall)
    if history.load(scope, event.start.timestamp()) is None:
        return Guess(whole=True)
    unseen_w = _unseen_w(snapshot, scope) if event.request.drop_mw else {}
    return Guess(unseen_w=unseen_w) if unseen_w else None


def _unseen_w(snapshot: FleetSnapshot, scope: int) -> dict[int, float]:
    """By token: what each is taken to draw beyond idle."""
    inventory, gangs = snapshot.inventory, snapshot.gangs
    if scope == WHOLE_SITE and inventory.site_metered and not snapshot.meter_fault:
        return {}
    guessed_w = gangs.sum(snapshot.estimate_w - inventory.idle_w)
    unseen = (gangs.tally(~snapshot.silent) == 0) & snapshot.jobs_within(scope) & (guessed_w >= 1)
    tokens = snapshot.allocations.token[gangs.heads[unseen]]
    return dict(zip(tokens.tolist(), guessed_w[unseen].tolist(), strict=True))


def heard_again(events: Iterable[EventRecord], snapshot: FleetSnapshot) -> Iterator[UnseenHeard]:
    """For each of these events, what has become known of its unseen jobs."""
    unseen = {x.request.id: x.guess.unseen_w for x in events if x.guess and x.guess.unseen_w}
    if not unseen:
        return
    tokens = snapshot.allocations.token
    at_work = snapshot.responsive & snapshot.current & (snapshot.phase < Phase.DONE)
    going, silent = (set(np.unique(tokens[each]).tolist()) for each in (at_work, snapshot.silent))
    for name, unseen_w in unseen.items():
        went_on, ended = sorted(unseen_w.keys() & going), sorted(unseen_w.keys() - going - silent)
        if went_on or ended:
            yield UnseenHeard(name, went_on, ended)
