"""A fleet's sites, and a site's shares, in words."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from wattlease.cli.terminal import facts, stack, table
from wattlease.cli.wording import at_most, duration, power

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.fleet_views import ShareView, SiteView, TieView
    from wattlease.model.views import Status


def site_table(sites: "list[SiteView]") -> "RenderableType":
    rows = [
        (
            it.site,
            it.state if it.in_reach else f"{it.state}, silent",
            *map(power, (it.power_mw, it.baseline_mw, it.limit_mw)),
            at_most(it.firm_mw),
            None if it.work_share is None else f"{it.work_share:.1%}",
        )
        for it in sites
    ]
    return table(("SITE", "STATE", "POWER", "BASELINE", "SHARE", "FIRM IN 10 S", "WORK"), rows)


def share_table(shares: "list[ShareView]") -> "RenderableType":
    rows = [
        (
            it.site,
            power(it.baseline_mw),
            power(it.limit_mw) or f"none: counts at {power(it.peak_mw)}",
            power(it.cover_mw or None),
        )
        for it in shares
    ]
    return table(("SITE", "BASELINE", "LIMIT", "COVER NEEDED"), rows)


def tie_text(tie: "TieView") -> "RenderableType":
    summary = facts(
        ("fleet", f"{tie.fleet}, as {tie.site}" if tie.fleet else "none"),
        ("waiting", "for its shares, since it was restored" if tie.awaits_shares else None),
        ("lowest limit", power(tie.lowest_mw) or "any that is firm"),
        ("longest window", duration(tie.longest_s) if tie.longest_s else "any"),
    )
    rows = [(it.id, ", ".join(it.holds) or None, it.withdrawn_by) for it in tie.shares]
    return stack(summary, "", table(("EVENT", "HOLDS", "WITHDRAWN BY"), rows)) if rows else summary


def fleet_alarms(status: "Status") -> Iterator[str]:
    if status.fleet and status.fleet.awaits_shares:
        yield (
            f"Nothing is raised or started until {status.fleet.fleet} has sent its shares "
            "again. To go on without it: `wattlease share withdraw --all`."
        )
    for site in status.sites or ():
        if site.fault or not site.in_reach:
            yield f"Site {site.site} takes no new shares: {site.fault or 'it is silent'}."
        if site.unreleased and not site.in_reach:
            yield f"Site {site.site} may still shed for: {', '.join(site.unreleased)}."
