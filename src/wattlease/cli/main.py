"""The `wattlease` command. A module imports what is heavy inside its functions, to start fast."""

from importlib.metadata import entry_points, version
from typing import Annotated

import typer

from wattlease.cli import (
    audit,
    backup,
    calibrate,
    check,
    doctor,
    enrol,
    enrolment,
    event,
    init,
    job,
    keys,
    member,
    node,
    offer,
    openadr,
    override,
    release,
    restore,
    run,
    site,
    slurm,
    status,
    token,
)
from wattlease.system.encoding import use_utf8

app = typer.Typer(
    help="A fail-safe demand-response controller for batch clusters.",
    no_args_is_help=True,
    add_completion=False,
    # A traceback with locals would print tokens and keys.
    pretty_exceptions_enable=False,
)


def _print_version(asked: bool) -> None:
    if asked:
        print(f"wattlease {version('wattlease')}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, is_eager=True, help="Show the release."),
    ] = False,
) -> None:
    pass


app.command("status")(status.command)
app.command("offer")(offer.command)
app.command("audit")(audit.command)
app.command("openadr")(openadr.command)
app.command("slurm")(slurm.command)
app.add_typer(event.app, name="event")
app.add_typer(job.app, name="job")
app.add_typer(node.app, name="node")
app.add_typer(site.app, name="site")
app.add_typer(member.app, name="member")
app.add_typer(token.app, name="token")
app.add_typer(enrolment.app, name="enrolment")


for plugin in entry_points(group="wattlease.commands"):
    plugin.load()(app)
app.command("doctor")(doctor.command)
app.command("calibrate")(calibrate.command)
app.command("release")(release.command)
app.command("check")(check.command)
app.command("init")(init.command)
app.command("enrol")(enrol.command)
app.add_typer(keys.app, name="keys")
app.add_typer(run.app, name="run")
app.command("backup")(backup.command)
app.command("restore")(restore.command)
app.command("override")(override.command)


def main() -> None:
    use_utf8()
    app(prog_name="wattlease")
