"""`wattlease demo`: a small drill, with a live view."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.terminal import Format, console
from wattlease_lab.cli.drill import conclude, run_locally


def command(
    out: Annotated[Path, typer.Option(help="The folder for the record.")] = Path("out/demo"),
) -> None:
    """Watch 96 simulated servers of unmodified jobs keep an event through a leader's death."""
    from wattlease_lab.backends.local.cluster import Options
    from wattlease_lab.backends.local.run import run_drill
    from wattlease_lab.backends.local.sandbox import small_scenario
    from wattlease_lab.cli.demo_view import DemoView

    scenario = small_scenario("demo")
    with DemoView(scenario, console()) as view:
        result = run_locally(run_drill(scenario, out, Options(), view.look))
    print(f"\nThe record is in {out}\n")
    conclude(result, Format.TEXT)
