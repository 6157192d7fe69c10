"""`wattlease plan`."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from datetime import tzinfo
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.setup import SiteArgument, explaining_errors, load_site
from wattlease.cli.terminal import Format, fail, show, stack, styled, table, warn
from wattlease.cli.wording import at_most, duration, watts

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.site import Site
    from wattlease.sizing.job_history import JobHistory
    from wattlease.sizing.study import SalesPlan

MOST_WORKERS = 8
"""By default. Each takes about 100 MB at 12,000 servers, and more would save only seconds."""
MOST_TEAMS_SHOWN = 20


def command(
    site_file: SiteArgument,
    jobs_file: Annotated[
        Path, typer.Argument(metavar="JOBS", help="Past jobs: the output of sacct, or CSV.")
    ],
    contract_file: Annotated[Path, typer.Argument(metavar="CONTRACT", help="The contract's file.")],
    out: Annotated[Path, typer.Option(help="The folder for the page and the CSV.")] = Path("plan"),
    since: Annotated[
        str | None, typer.Option("--from", metavar="TIME", show_default="the first job's end")
    ] = None,
    until: Annotated[
        str | None, typer.Option("--to", metavar="TIME", show_default="the last submission")
    ] = None,
    zone: Annotated[
        str | None, typer.Option(help="Of the times in JOBS.", show_default="the contract's")
    ] = None,
    every: Annotated[str, typer.Option(metavar="DURATION", help="Between moments.")] = "10m",
    keep_runaways: Annotated[
        bool, typer.Option("--keep-runaways", help="Count jobs with no end, however old they are.")
    ] = False,
    workers: Annotated[
        int | None, typer.Option(min=1, max=60, show_default=f"one a core, up to {MOST_WORKERS}")
    ] = None,
    output: Annotated[Format, typer.Option("--format", help="json is all of it.")] = Format.TEXT,
) -> None:
    """Work out what the site could sell, from a history of its jobs. It needs no cluster."""
    from wattlease.config import quantities
    from wattlease.config.contract_file import read_contract, zone_or_offset
    from wattlease.devices import settings
    from wattlease.sizing.page import PLAN_PARTS
    from wattlease.sizing.study import Study

    site = load_site(site_file)
    if not (out / "plan.html").exists() and any((out / name).exists() for name in PLAN_PARTS):
        fail(f"{out} has files that a plan would replace, and no plan: give another --out")
    with explaining_errors():
        contract = read_contract(contract_file)
        if (every_s := quantities.seconds(every)) < 1:
            fail("--every must be 1s or more")
        asked_s = _asked_s("--from", since, contract.zone), _asked_s("--to", until, contract.zone)
        its_zone = zone_or_offset(zone) if zone else contract.zone
        history = _read(jobs_file, site, its_zone, keep_runaways)
        span_s = asked_s[0] or history.span_s[0], asked_s[1] or history.span_s[1]
        out.mkdir(parents=True, exist_ok=True)
        study = Study(site, settings.read(site.sections).redfish is not None, contract)
        workers = workers or min(len(os.sched_getaffinity(0)), MOST_WORKERS)
        with _progress() as progress:
            plan = study.plan(replace(history, span_s=span_s), every_s, workers, progress)
        for name, render in PLAN_PARTS.items():
            (out / name).write_bytes(render(plan).encode())
    for note in plan.notes:
        warn(f"warning: {note}")
    show(plan, output, _render)
    warn(f"Wrote {', '.join(PLAN_PARTS)} in {out}.")


def _asked_s(option: str, text: str | None, zone: tzinfo) -> float | None:
    from wattlease.sizing.job_times import moment_s

    try:
        return moment_s(text or "", zone)
    except ValueError:
        fail(f"{option}: {text!r} is not a time: write it like 2027-01-31 or '2027-01-31 17:00'")


def _read(path: Path, site: "Site", zone: tzinfo, keep_runaways: bool) -> "JobHistory":
    from wattlease.sizing.job_history import read_history

    try:
        with path.open("rb") as file:
            warn(f"Reading {path}")
            return read_history(path, file, site, zone, keep_runaways)
    except OSError as error:
        fail(f"{path}: cannot be read: {error.strerror}")


@contextmanager
def _progress() -> Iterator[Callable[[int, int], None]]:
    """A bar on a terminal, and otherwise a few lines."""
    from rich.console import Console
    from rich.progress import Progress

    if not (screen := Console(stderr=True)).is_terminal:
        yield partial(_say_each_fifth, set())
        return
    with Progress(console=screen, transient=True) as bar:
        task = bar.add_task("Working out offers")
        yield lambda done, total: bar.update(task, completed=done, total=total)


def _say_each_fifth(said: set[int], done: int, total: int) -> None:
    if (fifths := 5 * done // total) not in said:
        said.add(fifths)
        warn(f"Worked out {done:,} of {total:,} moments")


def _render(plan: "SalesPlan") -> "RenderableType":
    events, drop = plan.events, watts(plan.events.drop_w)
    firm = [
        (duration(x.deadline_s), *map(at_most, (x.at_99_mw, x.at_95_mw, x.median_mw)))
        for x in plan.firm
    ]
    teams = [
        (
            x.team,
            *(f"{n:,.1f}" for n in (x.servers, x.server_hours_an_event, x.server_hours_a_month)),
        )
        for x in plan.teams[:MOST_TEAMS_SHOWN]
    ]
    met = []
    if plan.met_share is not None:
        share = int(plan.met_share * 1000) / 10
        met = [f"{drop} within {duration(events.deadline_s)} was firm {share:g}% of the time."]
    return stack(
        f"{plan.jobs:,} jobs, from {plan.since:%Y-%m-%d %H:%M} to {plan.until:%Y-%m-%d %H:%M}.",
        "",
        styled(f"The firm drop in the contract's hours ({events.days}, {events.hours}):"),
        table(("WITHIN", "99% OF THE TIME", "95%", "50%"), firm),
        *met,
        "",
        f"Server-hours lost to events of {drop or 'all that is firm'} "
        f"for {duration(events.hold_s)}, {events.per_month:g} a month:",
        table(("TEAM", "BUSY SERVERS", "AN EVENT", "A MONTH"), teams),
        *[f"and {len(plan.teams) - len(teams):,} more teams"] * (len(plan.teams) > len(teams)),
    )
