"""`wattlease demo`: the `small` drill, with a live view."""

from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.drill import conclude, run_locally
from wattlease.cli.terminal import Format, console


def command(
    out: Annotated[Path, typer.Option(help="The folder for the record.")] = Path("out/demo"),
) -> None:
    """Watch 96 simulated servers keep an event while the leader is killed and some are cut off."""
    from wattlease.cli.demo_view import DemoView
    from wattlease.drill.local.cluster import Options
    from wattlease.drill.run import run_drill
    from wattlease.drill.sandbox import small_scenario

    scenario = small_scenario()
    with DemoView(scenario, console()) as view:
        result = run_locally(run_drill(scenario, out, Options(), view.look))
    print(f"\nThe record is in {out}\n")
    conclude(result, Format.TEXT)
