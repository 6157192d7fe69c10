"""`wattlease site`: the inventory that the log holds."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.setup import SiteArgument, explaining_errors, load_site, review_site
from wattlease.cli.terminal import Exit, Format, FormatOption, fail, plain, show, warn

if TYPE_CHECKING:
    from wattlease.model.api import ApplySite
    from wattlease.model.relay_pairs import Pair
    from wattlease.model.site import Site
    from wattlease.model.site_changes import SitePlan, SiteRevision

app = typer.Typer(help="Change servers, relays, workloads and ratings.", no_args_is_help=True)

CHANGE_S = 60.0
"""A change waits while load is being shed for an event."""
_AGAIN = "The change may have been made. To apply the file again is safe."


@app.command()
def apply(
    site_file: SiteArgument,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show the changes.")] = False,
    revision: Annotated[
        int | None,
        typer.Option(help="Do not ask, and apply only over this revision, which --dry-run shows."),
    ] = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Show how a site file differs from the running site, and apply it with no restart."""
    from msgspec.structs import replace

    from wattlease.config import sitefile
    from wattlease.config.sitefile import pairs

    review_site(site_file, load_site(site_file))
    with connect(config, undecided=_AGAIN, timeout_s=CHANGE_S) as client:
        with explaining_errors():
            written = sitefile.load_as_written(site_file)
            site, request = proposal(written, client.site(), pairs.read(site_file))
        if revision is not None:
            request = replace(request, revision=revision)
        plan = client.apply_site(replace(request, dry_run=dry_run or revision is None))
        show(plan, output, _render)
        if plan.refusals:
            raise typer.Exit(Exit.REFUSED)
        if dry_run:
            return
        if plan.changes and not plan.applied:
            _confirm(plan)
            show(plan := client.apply_site(request), output, _outcome)
            if plan.refusals:
                raise typer.Exit(Exit.REFUSED)
    _note_relays(site_file, site)


@app.command()
def export(site_file: SiteArgument, config: ConfigOption = None) -> None:
    """Print a site file with the running site's inventory, and the rest of this one."""

    from wattlease.config import sitefile
    from wattlease.model import packing

    rest = load_site(site_file)
    with connect(config) as client:
        in_force = client.site()
        site = packing.unpack(in_force.packed, rest)
    print(f"# Revision {in_force.number}")
    print(sitefile.dumps(site), end="")


def proposal(
    written: "Site", in_force: "SiteRevision", noted: "dict[str, Pair] | None" = None
) -> "tuple[Site, ApplySite]":
    """The site with every server's relays chosen, and the request for it.

    A restored log may lack servers that are running, with keys for the relays that are `noted`.
    """
    from wattlease.model import packing
    from wattlease.model.api import ApplySite
    from wattlease.model.relay_pairs import pairs_of, with_relays
    from wattlease.model.site_changes import fixed_settings

    site = with_relays(written, pairs_of(packing.unpack(in_force.packed, written)), noted or {})
    return site, ApplySite(in_force.number, packing.pack(site), fixed_settings(site))


def _confirm(plan: "SitePlan") -> None:
    if not sys.stdin.isatty():
        fail(
            f"nothing was changed: to apply this without a terminal, add --revision {plan.revision}"
        )
    typer.confirm("Apply this?", abort=True, err=True)


def _note_relays(site_file: Path, site: "Site") -> None:
    from wattlease.config.sitefile import pairs

    try:
        pairs.write(site_file, site)
    except OSError as error:
        warn(f"cannot note the servers' relays, so issue no keys from this file: {error}")


def _render(plan: "SitePlan") -> str:
    return "\n".join([*(f"  {plain(line)}" for line in plan.changes), _outcome(plan)])


def _outcome(plan: "SitePlan") -> str:
    if plan.refusals:
        return "\n".join(f"refused: {plain(reason)}" for reason in plan.refusals)
    if plan.applied:
        return f"applied as revision {plan.revision}"
    if plan.changes:
        return f"these are changes to revision {plan.revision}"
    return f"nothing to change: the site is at revision {plan.revision}"
