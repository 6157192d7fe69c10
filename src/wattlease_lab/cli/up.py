"""`wattlease up`: a whole local cluster on the simulated plant, open until Ctrl-C."""

import shlex
import sysconfig
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.terminal import warn
from wattlease_lab.cli.drill import INTERRUPTED, AgentsOption, read_scenario, run_locally

if TYPE_CHECKING:
    from wattlease_lab.backends.local.cluster import LocalCluster, Options
    from wattlease_lab.scenario.schema import Scenario

BROWSER_WARNING = "a browser will warn of the cluster's own certificate"
_LOOK_S = 0.5


def command(
    scenario_file: Annotated[
        Path | None,
        typer.Argument(metavar="[SCENARIO]", help="Its site and running jobs; by default `small`."),
    ] = None,
    real_jobs: Annotated[
        bool, typer.Option("--real-jobs", help="Start empty, and really run submitted commands.")
    ] = False,
    logs: Annotated[Path, typer.Option(help="The folder for the logs.")] = Path("out/up"),
    agents_per_process: AgentsOption = None,
) -> None:
    """Start a local cluster on the simulated plant, and keep it open until Ctrl-C."""
    from wattlease_lab.backends.local.cluster import Options
    from wattlease_lab.backends.local.sandbox import small_scenario

    scenario = read_scenario(scenario_file) if scenario_file else small_scenario()
    warn(f"Starting {scenario.servers:,} servers. They begin at their safe caps and ramp up.")
    try:
        run_locally(_stay_open(scenario, logs, Options(agents_per_process, real_jobs)))
    except typer.Exit as ending:
        if ending.exit_code != INTERRUPTED:
            raise
    warn("The cluster has stopped.")


async def _stay_open(scenario: "Scenario", logs: Path, options: "Options") -> None:
    import asyncio

    from wattlease_lab.backends.local.sandbox import open_steady

    async with open_steady(scenario, logs, options) as cluster:
        _introduce(cluster)
        while True:
            await asyncio.sleep(_LOOK_S)
            cluster.check_helpers()
            while cluster.exits:
                ended = cluster.exits.pop(0)
                warn(f"{ended.name} has exited with {ended.exit_code}")


def page_address(cluster: "LocalCluster", token: str, controller: int) -> str:
    """The page signs in with the part after `#`, which a browser never sends."""
    secret = cluster.folders.credentials.token(token)
    return f"https://{cluster.site.controllers[controller].api}/#token={secret}"


def _introduce(cluster: "LocalCluster") -> None:
    secrets = cluster.folders.credentials
    print(
        f"The cluster is up, with its logs in {cluster.folders.logs}\n\n"
        f"The web page ({BROWSER_WARNING}):\n\n    {page_address(cluster, 'operator', 0)}\n"
        "\nIn another terminal:\n\n"
        f"    export WATTLEASE_CONFIG={secrets.profile_file('operator')}\n"
        f"    export PATH={shlex.quote(sysconfig.get_path('scripts'))}:$PATH\n"
        "    wattlease status --watch\n"
        "    wattlease offer\n\n"
        "Ctrl-C stops the cluster and deletes its state.",
        flush=True,
    )
