"""`wattlease up`: a whole local cluster on the simulated plant, open until Ctrl-C."""

import shlex
import sysconfig
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.terminal import fail, warn
from wattlease_lab.cli.drill import (
    INTERRUPTED,
    ONLY_FOR_SITE_FILES,
    AgentsOption,
    ServersOption,
    read_site_or_fleet,
    run_locally,
)

if TYPE_CHECKING:
    from wattlease_lab.backends.local.cluster import LocalCluster, Options
    from wattlease_lab.backends.local.fleet import LocalFleet
    from wattlease_lab.scenario.fleets import FleetScenario
    from wattlease_lab.scenario.schema import Scenario

BROWSER_WARNING = "a browser will warn of the cluster's own certificate"
_LOOK_S = 0.5


def command(
    scenario_file: Annotated[
        Path | None,
        typer.Argument(metavar="[SCENARIO]", help="A scenario or a site file; by default `small`."),
    ] = None,
    real_jobs: Annotated[
        bool, typer.Option("--real-jobs", help="Start empty, and really run submitted commands.")
    ] = False,
    fleet: Annotated[
        bool, typer.Option("--fleet", help="Three small sites, and a fleet above them.")
    ] = False,
    logs: Annotated[Path, typer.Option(help="The folder for the logs.")] = Path("out/up"),
    servers: ServersOption = None,
    agents_per_process: AgentsOption = None,
) -> None:
    """Start a local cluster on the simulated plant, and keep it open until Ctrl-C."""
    from wattlease_lab.backends.local.cluster import Options
    from wattlease_lab.backends.local.sandbox import small_fleet, small_scenario

    if fleet and scenario_file:
        fail("give a scenario or --fleet, not both: a scenario with [[sites]] starts its own fleet")
    if servers and not scenario_file:
        fail(ONLY_FOR_SITE_FILES)
    default = small_fleet if fleet else small_scenario
    scenario = read_site_or_fleet(scenario_file, servers) if scenario_file else default()
    warn(f"Starting {scenario.servers:,} servers. They begin at their safe caps and ramp up.")
    try:
        run_locally(_stay_open(scenario, logs, Options(agents_per_process, real_jobs)))
    except typer.Exit as ending:
        if ending.exit_code != INTERRUPTED:
            raise
    warn("The cluster has stopped.")


async def _stay_open(scenario: "Scenario | FleetScenario", logs: Path, options: "Options") -> None:
    from wattlease_lab.backends.local.fleet import open_fleet
    from wattlease_lab.backends.local.sandbox import open_steady
    from wattlease_lab.scenario.fleets import FleetScenario

    if isinstance(scenario, FleetScenario):
        async with open_fleet(scenario, logs, options) as fleet:
            for site in fleet.sites:
                await site.begin()
            await _watch(fleet, fleet.sites)
    else:
        async with open_steady(scenario, logs, options) as cluster:
            await _watch(cluster, [])


async def _watch(cluster: "LocalCluster | LocalFleet", sites: "list[LocalCluster]") -> None:
    import asyncio

    _introduce(cluster, sites)
    exits = {"": cluster.exits} | {f" of {site.site.name}": site.exits for site in sites}
    while True:
        await asyncio.sleep(_LOOK_S)
        cluster.check_helpers()
        for where, unreported in exits.items():
            while unreported:
                ended = unreported.pop(0)
                warn(f"{ended.name}{where} has exited with {ended.exit_code}")


def page_address(cluster: "LocalCluster | LocalFleet", token: str, controller: int) -> str:
    """The page signs in with the part after `#`, which a browser never sends."""
    secret = cluster.folders.credentials.token(token)
    return f"https://{cluster.site.controllers[controller].api}/#token={secret}"


def _introduce(cluster: "LocalCluster | LocalFleet", sites: "list[LocalCluster]") -> None:
    own = "".join(
        f"    {site.site.name}: {site.folders.credentials.profile_file('operator')}\n"
        for site in sites
    )
    sites_text = (
        own and f"Those commands reach the fleet. For one site, set WATTLEASE_CONFIG to:\n\n{own}\n"
    )
    secrets = cluster.folders.credentials
    print(
        f"The cluster is up, with its logs in {cluster.folders.logs}\n\n"
        f"The web page ({BROWSER_WARNING}):\n\n    {page_address(cluster, 'operator', 0)}\n"
        "\nIn another terminal:\n\n"
        f"    export WATTLEASE_CONFIG={secrets.profile_file('operator')}\n"
        f"    export PATH={shlex.quote(sysconfig.get_path('scripts'))}:$PATH\n"
        "    wattlease status --watch\n"
        "    wattlease offer\n\n"
        f"{sites_text}Ctrl-C stops the cluster and deletes its state.",
        flush=True,
    )
