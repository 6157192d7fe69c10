"""`wattlease drill`: run a scenario on a real cluster and a simulated site, and check it."""

from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn, TypeVar

import typer

from wattlease.cli.terminal import Exit, Format, fail, show, warn

if TYPE_CHECKING:
    from wattlease_lab.backends.local.run import Result
    from wattlease_lab.scenario.fleets import FleetScenario
    from wattlease_lab.scenario.schema import Scenario

MOST_AGENTS_PER_PROCESS = 10_000
"""Each has a socket, and a process's open files are often limited to not many more."""
INTERRUPTED = 130

Value = TypeVar("Value")
SLOW_SERVERS = 1000
ONLY_FOR_SITE_FILES = "--servers needs a site file, and not a scenario"
ServersOption = Annotated[
    int | None, typer.Option(min=1, max=500_000, help="Scale a site file's site to this many.")
]
AgentsOption = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=MOST_AGENTS_PER_PROCESS,
        help="By default 1 up to 200 servers, and from 100 to 2,500 above that.",
    ),
]


def command(
    out: Annotated[Path, typer.Option(help="The folder for the record, figures and logs.")],
    scenario_file: Annotated[
        Path | None, typer.Argument(metavar="SCENARIO", help="A scenario file.")
    ] = None,
    seed: Annotated[int | None, typer.Option(help="In place of the scenario's own.")] = None,
    agents_per_process: AgentsOption = None,
    random: Annotated[
        int | None, typer.Option(metavar="SEED", help="Draw a scenario, in place of a file.")
    ] = None,
    output: Annotated[Format, typer.Option("--format", help="json is figures.json.")] = Format.TEXT,
) -> None:
    """Run a scenario on the simulated site, and check the record against every promise."""
    from msgspec.structs import replace

    if (scenario_file is None) == (random is None):
        fail("give either a scenario file or --random SEED")
    scenario = read_site_or_fleet(scenario_file or _draw(random or 0, out))
    if seed is not None:
        scenario = replace(scenario, seed=seed)

    from wattlease_lab.backends.local.cluster import Options
    from wattlease_lab.backends.local.fleet_run import run_fleet_drill
    from wattlease_lab.backends.local.run import run_drill
    from wattlease_lab.scenario.fleets import FleetScenario

    options = Options(agents_per_process)
    if isinstance(scenario, FleetScenario):
        conclude(run_locally(run_fleet_drill(scenario, out, options)), output)
    conclude(run_locally(run_drill(scenario, out, options)), output)


def _draw(seed: int, out: Path) -> Path:
    from wattlease_lab.scenario.generator import random_scenario_toml

    try:
        out.mkdir(parents=True, exist_ok=True)
        (out / "scenario.toml").write_text(random_scenario_toml(seed), encoding="utf-8")
    except OSError as error:
        fail(str(error), Exit.FAILED)
    return out / "scenario.toml"


def read_scenario(path: Path, servers: int | None = None) -> "Scenario":
    """For a command that runs a single site."""
    from wattlease_lab.scenario.schema import Scenario

    if not isinstance(scenario := read_site_or_fleet(path, servers), Scenario):
        fail(f"{path}: this is a fleet, with [[sites]], and a single site is needed here")
    return scenario


def read_site_or_fleet(path: Path, servers: int | None = None) -> "Scenario | FleetScenario":
    """From a scenario, or from a real site's file, which may be scaled to so many `servers`."""
    from wattlease.cli.setup import load_site
    from wattlease_lab.scenario.fleets import load_site_or_fleet
    from wattlease_lab.scenario.real_sites import is_site_file, scenario_like
    from wattlease_lab.scenario.schema import ScenarioError
    from wattlease_lab.scenario.support import require_supported

    try:
        scenario: Scenario | FleetScenario
        if is_site_file(path):
            scenario = scenario_like(load_site(path), servers)
            if servers is None and scenario.servers > SLOW_SERVERS:
                warn(f"{scenario.servers:,} servers are slow to run. Try --servers 200.")
        elif servers is None:
            scenario = load_site_or_fleet(path)
        else:
            fail(ONLY_FOR_SITE_FILES)
    except ScenarioError as error:
        fail(str(error))
    try:
        require_supported(scenario)
    except ScenarioError as error:
        fail(f"{path}: {error}")
    return scenario


def run_locally(work: Coroutine[None, None, Value]) -> Value:
    """Run something that opens a local cluster. Ctrl-C and SIGTERM wait for its clean-up."""
    import asyncio
    import signal

    from wattlease_lab.driver.pipe import ClusterError

    async def stoppable() -> Value:
        task = asyncio.create_task(work)
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        return await task

    try:
        return asyncio.run(stoppable())
    except asyncio.CancelledError:
        raise typer.Exit(INTERRUPTED) from None
    except (ClusterError, OSError) as error:
        fail(str(error), Exit.FAILED)


def conclude(result: "Result", output: Format) -> NoReturn:
    from wattlease_lab.cli.drill_text import render

    show(result, output, render)
    raise typer.Exit(Exit.OK if result.passed else Exit.FAILED)
