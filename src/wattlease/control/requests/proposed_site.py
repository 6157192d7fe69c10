"""Reading an inventory that an operator proposes, and comparing it with the one in force.

With 150,000 servers that takes most of a second. So a large site's leader does it a piece at a time
between its other steps, and keeps the result. The client asks again until that is ready.
"""

from typing import NamedTuple

from msgspec.structs import replace

from wattlease.control.requests.spelling import placed_as_in
from wattlease.control.servers.drafts import DRAFT_KEPT_S, WORKING_OUT
from wattlease.model import packing, site_rules
from wattlease.model.api import ProblemError
from wattlease.model.site import Site
from wattlease.model.site_changes import MAX_PACKED_BYTES
from wattlease.model.site_diff import SiteDiff
from wattlease.model.timing import LONG_AGO, LeaseTime
from wattlease.replication.pieces import Pieces, at_once


class ProposedSite(NamedTuple):
    diff: SiteDiff
    packed: bytes
    """As it would be logged."""


def read_at_once(packed: bytes, site: Site) -> ProposedSite:
    return at_once(_read(packed, site))


class SiteReader:
    """It reads one inventory at a time, and keeps the last."""

    servers_at_once = 20_000

    def __init__(self) -> None:
        self._asked: tuple[bytes, Site] | None = None
        self._rest: Pieces[ProposedSite] | None = None
        self._result: ProposedSite | Exception | None = None
        self._read_at = LONG_AGO

    @property
    def unfinished(self) -> bool:
        return self._rest is not None

    def read(self, packed: bytes, site: Site) -> ProposedSite:
        """For a request. It raises `unavailable` until the last piece is done."""
        if len(site.servers) <= self.servers_at_once:
            return read_at_once(packed, site)
        known = self._asked and self._asked[0] == packed and self._asked[1] is site
        if not (known or self.unfinished):
            self._asked, self._rest, self._result = (packed, site), _read(packed, site), None
        if not isinstance(self._result, ProposedSite):
            raise self._result or ProblemError("unavailable", WORKING_OUT)
        return self._result

    def changed_site(self, packed: bytes, site: Site) -> Site | None:
        """What these logged bytes hold, if it has read them and found that they change `site`."""
        result = self._result
        if isinstance(result, ProposedSite) and result.packed == packed:
            return result.diff.new if result.diff.old is site and result.diff.lines else None
        return None

    def tick(self, now: LeaseTime) -> None:
        if self._rest is None:
            if now > self._read_at + DRAFT_KEPT_S:
                self._asked = self._result = None
            return
        self._read_at = now
        try:
            next(self._rest)
        except StopIteration as end:
            self._rest, self._result = None, end.value
        except Exception as error:  # It is that request's own, and is raised when it comes again.
            self._rest, self._result = None, error


def _read(packed: bytes, site: Site) -> Pieces[ProposedSite]:
    if len(packed) > MAX_PACKED_BYTES:
        raise ProblemError(
            "over_limit", f"an inventory packs into {MAX_PACKED_BYTES} bytes at most"
        )
    try:
        new = packing.unpack(packed, site)
        yield
        site_rules.check_unread(new)
    except ValueError as error:
        raise ProblemError("invalid", str(error)) from None
    yield
    # Only `wattlease control` changes what is under control, and no file.
    if (placed := placed_as_in(site, new)) is not new or new.control != site.control:
        packed = packing.pack(new := replace(placed, control=site.control))
    # Leases that were granted under this inventory may outlast any that the new one needs.
    former_s = site.longest_grace_s * (site.longest_grace_s > new.needed_grace_s)
    if new.former_grace_s != former_s:
        packed = packing.pack(new := replace(new, former_grace_s=former_s))
    yield
    diff = SiteDiff(site, new)
    for kept in ("index_of", "digest") if diff.lines else ():
        yield
        getattr(new, kept)  # The draft needs these, and would work them out in a request's step.
    return ProposedSite(diff, packed)
