"""The arrays for a changed inventory, made ahead of the change and a piece at a time.

With 150,000 servers they take seconds to make, which is longer than a controller may be deaf. So a
large site's controllers make a *draft* between their other steps, and keep it up to date with the
ledger. The leader logs a change only once its draft is whole, and then merely swaps it in.
"""

from wattlease.control.servers.allocations import Allocations
from wattlease.control.servers.inventory import Inventory
from wattlease.model.api import ProblemError
from wattlease.model.site import Site
from wattlease.model.site_diff import SiteDiff

TAKE_UP_S = 15.0
"""Followers have taken up a change by then. A few of its pieces cannot be made short."""
DRAFT_KEPT_S = 600.0
"""Time for an operator to read a dry run and confirm it. After that the memory is given back."""
WORKING_OUT = "the leader is working out the changed site"


def is_same(one: Site, other: Site) -> bool:
    """Whether arrays that were made for one serve for the other."""
    if one == other:  # This takes a fraction of the time.
        return True
    same_rows = (one.column("name"), one.relays) == (other.column("name"), other.relays)
    return same_rows and not SiteDiff(one, other).lines


def draft_for(site: Site, present: Allocations) -> Allocations:
    """The allocations under that site. They are `unfinished` until the replica has read on."""
    draft = present.draft
    if draft is None or not is_same(draft.inventory.site, site):
        inventory = Inventory(site, present.inventory.has_switches)
        draft = present.begin_draft(inventory)
    return draft


def finished_draft(site: Site, present: Allocations) -> Allocations:
    """For a request. Its client asks again until the draft is whole."""
    if (draft := draft_for(site, present)).unfinished:
        raise ProblemError("unavailable", WORKING_OUT)
    return draft
