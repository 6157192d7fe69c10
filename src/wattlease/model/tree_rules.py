"""What must hold of a site's `[[scopes]]`. Each breach is a scope's index, its key and a cause."""

from collections.abc import Iterator
from difflib import get_close_matches

from wattlease.model.names import check_label, folded
from wattlease.model.site import Site
from wattlease.model.spoken import watts
from wattlease.model.tree import Scope, ScopeKind, Where

MAX_FEEDS = 64
"""The leader keeps a record of each feed's power, and sends it to its followers every second."""
MAX_RATING_W = 1e11
FEEDERS: dict[ScopeKind, tuple[ScopeKind, ...]] = {
    "feed": ("feed",),
    "hall": ("feed",),
    "row": ("feed", "hall", "row"),
    "rack": ("feed", "hall", "row"),
}

Breach = tuple[int, str, str]


def tree_breaches(site: Site) -> Iterator[Breach]:
    """A rule is tried only if those before it hold, since it relies on them."""
    for rule in (_names, _feeders, _members, _ratings) if site.scopes else ():
        if found := list(rule(site)):
            yield from found
            return


def _names(site: Site) -> Iterator[Breach]:
    taken, seen = {folded(hall) for hall in site.halls}, set[Where]()
    listed, feeds = {*map(Where, site.halls), *(Where(*rack) for rack in site.tree.racks)}, 0
    for at, scope in enumerate(site.scopes):
        try:
            check_label(f"{scope.kind}'s name", scope.name)
        except ValueError as error:
            yield at, "name", str(error)
        is_new = scope.kind in ("feed", "row")
        if scope.hall is not None and scope.kind != "rack":
            yield at, "hall", "only a rack has a hall: name what feeds this in fed_by"
        elif scope.where in seen or (is_new and folded(scope.name) in taken):
            yield at, "name", f"the name {scope.name!r} is used twice"
        elif not is_new and scope.where not in listed:
            yield at, "name", f"no server is in {scope.title}"
        if (feeds := feeds + (scope.kind == "feed")) > MAX_FEEDS:
            yield at, "name", f"a site has at most {MAX_FEEDS} feeds"
        seen.add(scope.where)
        if is_new:
            taken.add(folded(scope.name))


def _feeders(site: Site) -> Iterator[Breach]:
    kinds: dict[str, ScopeKind] = dict.fromkeys(site.halls, "hall")
    kinds |= {x.name: x.kind for x in site.scopes if x.kind != "rack"}
    for at, scope in enumerate(site.scopes):
        for name in scope.fed_by:
            if name not in kinds:
                close = "".join(f": did you mean {x!r}?" for x in get_close_matches(name, kinds, 1))
                yield at, "fed_by", f"there is no feed, hall or row {name[:100]!r}{close}"
            elif kinds[name] not in FEEDERS[scope.kind]:
                yield at, "fed_by", f"{kinds[name]} {name!r} cannot feed {scope.title}"
        if scope.kind != "rack" and scope.name in site.tree.upstream(scope.fed_by):
            yield at, "fed_by", f"{scope.title} feeds itself"


def _members(site: Site) -> Iterator[Breach]:
    tree, halls = site.tree, set(site.halls)
    for at, scope in enumerate(site.scopes):
        if scope.kind != "rack" and scope.name not in tree.racks_in:
            yield at, "name", f"{scope.title} feeds no server: name it in some scope's fed_by"
        elif scope.hall and (other := tree.upstream(scope.fed_by) & halls - {scope.hall}):
            yield at, "fed_by", f"{scope.title} would also be in hall {min(other)!r}"


def _ratings(site: Site) -> Iterator[Breach]:
    for at, scope in enumerate(site.scopes):
        if scope.rating_w is None:
            continue
        if not 0 < scope.rating_w <= MAX_RATING_W:
            yield at, "rating_w", f"rating_w must be above 0, and {watts(MAX_RATING_W)} at most"
        elif (safe_w := site.draws_in(scope.where).safe_w) > scope.rating_w:
            yield at, "rating_w", _overloaded(scope, safe_w, scope.rating_w)


def _overloaded(scope: Scope, safe_w: float, rating_w: float) -> str:
    return (
        f"the safe caps in {scope.title} come to {watts(safe_w)}, which is over its rating of "
        f"{watts(rating_w)}: with no leader, nothing could keep it"
    )
