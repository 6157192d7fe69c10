"""The `wattlease` command. A module imports what is heavy inside its functions, to start fast."""

import typer

from wattlease.cli import calibrate, doctor

app = typer.Typer(
    help="A fail-safe demand-response controller for batch clusters.",
    no_args_is_help=True,
    add_completion=False,
    # A traceback with locals would print tokens and keys.
    pretty_exceptions_enable=False,
)


@app.callback()
def _root() -> None:
    pass


app.command("doctor")(doctor.command)
app.command("calibrate")(calibrate.command)


def main() -> None:
    app(prog_name="wattlease")
