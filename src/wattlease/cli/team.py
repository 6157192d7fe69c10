"""`wattlease team`: what each team has lost, its weight, and what its jobs may ask for."""

from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import paging
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.terminal import Format, FormatOption, facts, fail, show

if TYPE_CHECKING:
    from rich.console import RenderableType

    from wattlease.model.teams import TeamView

app = typer.Typer(help="See what teams have lost, and set their terms.", no_args_is_help=True)

Name = Annotated[str, typer.Argument(help="The team's name.")]

_HEADINGS = (
    *("NAME", "WEIGHT", "MAX JOB WEIGHT", "MAY OPT OUT"),
    *("JOBS", "SERVERS", "LOST LATELY", "LOST IN ALL"),
)
_REPEAT = "It is safe to run this again."


@app.command("list")
def list_all(
    search: Annotated[str, typer.Option(help="Part of a name.")] = "",
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """List teams, first those that have lately lost most."""
    with connect(config) as client:
        page = paging.collect(partial(client.teams, search=search), lambda x: x.name, count)
    paging.show_page(page, output, _HEADINGS, _row)


@app.command("show")
def show_one(name: Name, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Show one team, with its members."""
    with connect(config) as client:
        show(client.team(name), output, _render)


@app.command("set")
def set_terms(
    name: Name,
    weight: Annotated[
        float | None, typer.Option(help="Multiplies the weight of each of its jobs.")
    ] = None,
    max_job_weight: Annotated[
        float | None, typer.Option(help="The highest weight that its users may give a job.")
    ] = None,
    opt_out: Annotated[
        bool | None,
        typer.Option(
            "--opt-out/--no-opt-out", help="Whether its users' jobs may refuse or soften pauses."
        ),
    ] = None,
    members: Annotated[
        str | None, typer.Option(metavar="A,B", help="All its users' accounts; '' for none.")
    ] = None,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Make a team, or change one. What is left out stays as it is."""
    if (weight, max_job_weight, opt_out, members) == (None,) * 4:
        fail("give --weight, --max-job-weight, --opt-out, --no-opt-out or --members")
    accounts = None if members is None else members.replace(",", " ").split()
    with connect(config, undecided=_REPEAT) as client:
        team = client.set_team(
            name,
            weight=weight,
            max_job_weight=max_job_weight,
            may_opt_out=opt_out,
            members=accounts,
        )
    show(team, output, _render)


@app.command()
def reset(name: Name, output: FormatOption = Format.TEXT, config: ConfigOption = None) -> None:
    """Give a team the default terms again, with no members. Its jobs and its lost time stay."""
    with connect(config, undecided=_REPEAT) as client:
        client.team(name)  # The API takes a repeat as done, so a slip would look like success.
        show(client.reset_team(name), output, _render)


def _row(team: "TeamView") -> tuple[object, ...]:
    terms = team.terms
    allowed = f"{terms.weight:g}", f"{terms.max_job_weight:g}", "yes" if terms.may_opt_out else "no"
    lost = (
        f"{x / 3600:,.2f} server-hours" for x in (team.recent_lost_server_s, team.lost_server_s)
    )
    return team.name, *allowed, team.jobs, team.servers, *lost


def _render(team: "TeamView") -> "RenderableType":
    labelled = zip(map(str.lower, _HEADINGS), _row(team), strict=True)
    return facts(*labelled, ("members", ", ".join(team.terms.members)))
