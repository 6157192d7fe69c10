"""A site's place in a fleet, and the shares that the fleet has set. Their holds are events."""

from datetime import datetime, timedelta

from msgspec import Struct, field

from wattlease.ledger.eras import CalendarEra
from wattlease.model.api import BoundFleet, ShareVersion, TieSite
from wattlease.replication.audit import Audit, Stamp

REMEMBERED = timedelta(days=2)
"""Past a share's last window, or its release. No request is that late, and a fleet that has been
cut off stops waiting for the share's seconds after one day."""
OWN_WITHDRAWALS_FROM_FORMAT = 6
"""From then on a withdrawal binds only the fleet, and the log of it, that had set the share."""


class _TieEntry(Struct, frozen=True, tag=True):
    pass


class ShareSet(_TieEntry, frozen=True):
    id: str
    version: ShareVersion
    wanted: list[str]
    ends: datetime | None


class FleetTied(_TieEntry, frozen=True):
    tie: TieSite


class FleetBounded(_TieEntry, frozen=True):
    bounds: BoundFleet


class ShareWithdrawn(_TieEntry, frozen=True):
    id: str | None
    """None stands for every share, and unties the site."""


TieChange = ShareSet | FleetTied | FleetBounded | ShareWithdrawn


class ShareRecord(Struct):
    version: ShareVersion
    kept_until: datetime
    wanted: list[str] = []
    """The ids of the holds that the newest version asks for. Any other is to be cancelled."""
    holds: list[str] = []
    """The ids of all that any version has asked for."""
    withdrawn_by: str | None = None


class FleetTie(Struct):
    tie: TieSite | None = None
    """The newest that a fleet has sent."""
    bounds: BoundFleet = BoundFleet()
    shares: dict[str, ShareRecord] = {}
    """By the fleet's id for the event."""
    era: CalendarEra = field(default_factory=CalendarEra)
    withdrawn_from: str = ""
    """The fleet that `shares` are of, while there is no `tie` to say so."""

    @property
    def names(self) -> tuple[str, str] | None:
        """Of the fleet, and of this site in it."""
        return (self.tie.fleet, self.tie.site) if self.tie and self.tie.tied else None

    def awaits_shares(self, history: int) -> bool:
        """Whether the log has been restored, and so may lack shares that the fleet counts on."""
        return self.tie is not None and self.tie.tied and self.tie.history != history

    def apply(self, change: TieChange, record: Stamp, audit: Audit) -> None:
        match change:
            case ShareSet():
                self._set(change, record)
            case FleetTied(tie=tie) if self.takes(tie):
                if (self.tie.fleet if self.tie else self.withdrawn_from) not in ("", tie.fleet):
                    self.shares = {}
                self.tie, self.withdrawn_from = tie, ""
                audit(record, "fleet joined" if tie.tied else "fleet left", tie.fleet)
            case FleetBounded(bounds=bounds):
                self.bounds = bounds
                audit(
                    record,
                    "fleet bounded",
                    f"lowest_mw {bounds.lowest_mw}, longest_s {bounds.longest_s}",
                )
            case ShareWithdrawn():
                self._withdraw(change.id, record)
                audit(record, "share withdrawn", change.id or "every share")

    def takes(self, tie: TieSite) -> bool:
        if self.names not in (None, (tie.fleet, tie.site)):
            return False
        return self.tie is None or self.tie.fleet != tie.fleet or self.tie.version < tie.version

    def is_newer(self, name: str, version: ShareVersion) -> bool:
        return name not in self.shares or self.shares[name].version < version

    def share_for(self, name: str, version: ShareVersion, in_format: int) -> ShareRecord | None:
        """A fleet that was made again has a later history. Its event was never withdrawn from."""
        share = self.shares.get(name)
        is_of_a_lost_log = share and share.withdrawn_by and share.version[0] < version[0]
        return None if is_of_a_lost_log and in_format >= OWN_WITHDRAWALS_FROM_FORMAT else share

    def _set(self, change: ShareSet, record: Stamp) -> None:
        if not self.is_newer(change.id, change.version):
            return
        at = record.at
        if self.share_for(change.id, change.version, record.format) is None:
            self.shares.pop(change.id, None)
            self.shares = {name: it for name, it in self.shares.items() if at < it.kept_until}
        share = self.shares.setdefault(change.id, ShareRecord(change.version, at))
        share.version = change.version
        share.kept_until = max(share.kept_until, max(change.ends or at, at) + REMEMBERED)
        if share.withdrawn_by is None:
            share.wanted, share.holds = change.wanted, [*dict.fromkeys(share.holds + change.wanted)]

    def _withdraw(self, name: str | None, record: Stamp) -> None:
        for each, share in self.shares.items():
            if name in (None, each):
                share.wanted, share.withdrawn_by = [], record.actor
        if name is None and self.tie:
            if record.format >= OWN_WITHDRAWALS_FROM_FORMAT:
                self.withdrawn_from = self.tie.fleet
            self.tie = None
