"""`wattlease check`."""

from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.setup import SiteArgument, explaining_errors, load_site, review_site
from wattlease.cli.swing_text import fall
from wattlease.cli.terminal import Exit, Format, console, facts, print_json, show, table, warn

if TYPE_CHECKING:
    from wattlease.model.site import Site
    from wattlease.model.swing_views import LeaderlessFall
    from wattlease.model.tree import Scope

RATINGS_SHOWN = 20


def command(
    site_file: SiteArgument,
    output: Annotated[
        Format, typer.Option("--format", help="json is the whole site, or every booking.")
    ] = Format.TEXT,
    backup: Annotated[
        Path | None,
        typer.Option(help="Instead, name the bookings in this backup that could not be kept."),
    ] = None,
) -> None:
    """Check a site file and its inventory, and show what they describe."""
    from wattlease.model.site_rules import warnings

    site = load_site(site_file)
    review_site(site_file, site)
    for warning in warnings(site):
        warn(f"warning: {warning}")
    if backup is not None:
        _review_bookings(site, backup, output)
    elif output is Format.JSON:
        print_json(site, indent=2)
    else:
        _describe(site)


def _review_bookings(site: "Site", file: Path, output: Format) -> None:
    from wattlease.cli.backup import ledger_in
    from wattlease.cli.bookings_text import render
    from wattlease.devices import settings
    from wattlease.persistence import backups
    from wattlease.sizing.bookings import review

    with explaining_errors():
        backup, has_switches = backups.load(file), settings.read(site.sections).redfish is not None
        found = review(ledger_in(backup), backup.taken_at, site, has_switches)
    for note in found.notes:
        warn(f"warning: {note}")
    show(found, output, render)
    if any(each.with_throttles for each in found.bookings):
        raise typer.Exit(Exit.REFUSED)


def _fall_from_peak(site: "Site") -> "LeaderlessFall":
    from wattlease.model.swing_views import LeaderlessFall

    return LeaderlessFall.of(site.over_safe_caps_w, site, site.ratings)


def _scope_rows(site: "Site") -> list[tuple[object, ...]]:
    """Every feed and rated hall, and of the rated rows and racks those with the least to spare."""

    def load(scope: "Scope") -> float:
        return site.draws_in(scope.where).safe_w / (scope.rating_w or 1.0)

    shown = [x for x in site.scopes if x.kind == "feed" or (x.kind == "hall" and x.rating_w)]
    inner = [x for x in site.scopes if x.kind in ("row", "rack") and x.rating_w]
    rows: list[tuple[object, ...]] = []
    for scope in (*shown, *sorted(inner, key=load, reverse=True)[:RATINGS_SHOWN]):
        servers, *totals_w = site.draws_in(scope.where)
        totals = (x and f"{x / 1e3:,.1f} kW" for x in (*totals_w, scope.rating_w))
        rows.append((scope.title, servers, *totals))
    if more := len(inner[RATINGS_SHOWN:]):
        rows.append((f"{more:,} more, with more to spare", *[""] * 4))
    return rows


def _ride_through(site: "Site", lapse: "LeaderlessFall") -> str | None:
    if site.ride_through_s:
        return f"{site.ride_through_s:g} s before that fall begins"
    if lapse.mw_per_s <= site.ramp_mw_per_s:
        return None
    return "none, and that fall passes the ramp limit: set ride_through_s to delay and pace it"


def _fault_budget(site: "Site") -> str:
    servers = f"any {site.fault_budget_share * 100:g}% of the servers ({site.silent_budget})"
    hall = ", and those of any one hall" if site.fault_budget_hall else ""
    return f"the leader, a relay, a store, {servers}{hall}"


def _describe(site: "Site") -> None:
    counts = Counter((server.hall, server.type) for server in site.servers)
    rows, lapse = [], _fall_from_peak(site)
    for (hall, name), count in counts.items():
        kind = site.type_named[name]
        totals_w = count * kind.leaseless_cap_w, count * kind.peak_w
        rows.append((hall, name, count, *(f"{total_w / 1e3:,.1f} kW" for total_w in totals_w)))
    daemons = f"{len(site.controllers)} controllers, {len(site.relays)} relays"
    screen = console()
    screen.print(table(("hall", "type", "servers", "at safe caps", "at peak"), rows), "")
    if scopes := _scope_rows(site):
        screen.print(table(("scope", "servers", "at safe caps", "at peak", "rating"), scopes), "")
    screen.print(
        facts(
            ("site", site.name),
            ("nodes", f"{len(site.servers)} servers, {daemons}, {len(site.stores)} stores"),
            ("ramp limit", f"{site.ramp_mw_per_s:g} MW/s"),
            (
                "minute ramp",
                site.ramp_mw_per_min and f"{site.ramp_mw_per_min:g} MW/min, up or down",
            ),
            ("smoothing", "on" if site.smooth else None),
            ("fault budget", _fault_budget(site)),
            (
                "cut off",
                f"a server is at its safe cap in {site.self_cap_s(site.ratings):g} s",
            ),
            ("no leader", f"from its peak, {fall(lapse)}"),
            ("ride-through", _ride_through(site, lapse)),
        )
    )
