"""`wattlease spread`: a drill on separate machines."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.terminal import Exit, Format, fail
from wattlease_lab.cli.drill import AgentsOption, conclude, read_site_or_fleet, run_locally

app = typer.Typer(help="Run a drill on separate machines.", no_args_is_help=True)

Folder = Annotated[Path, typer.Argument(metavar="PREPARED", help="What `prepare` made.")]
Start = Annotated[
    float,
    typer.Option(min=0, max=1e11, help="Time 0, in seconds since 1970. The same on every machine."),
]
Records = Annotated[Path, typer.Option(help="The folder for this machine's record and logs.")]


@contextmanager
def _explained() -> Iterator[None]:
    from wattlease.config.sitefile import SiteFileError
    from wattlease.system.files import CredentialError
    from wattlease_lab.backends.multihost.layout import SpreadError
    from wattlease_lab.record import RecordError

    try:
        yield
    except (SpreadError, SiteFileError, CredentialError) as error:
        fail(str(error))
    except (OSError, RecordError) as error:
        fail(str(error), Exit.FAILED)


@app.command()
def prepare(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file.")],
    machines_file: Annotated[Path, typer.Argument(metavar="MACHINES", help="What runs where.")],
    out: Annotated[Path, typer.Option(help="A new folder, to copy to every machine.")],
    seed: Annotated[int | None, typer.Option(help="In place of the scenario's own.")] = None,
    agents_per_process: AgentsOption = None,
) -> None:
    """Write the site file, the keys and the plan."""
    from msgspec.structs import replace

    from wattlease_lab.backends.local.blueprint import default_agents_per_process
    from wattlease_lab.backends.multihost import prepared
    from wattlease_lab.backends.multihost.fleet_layout import FleetLayout
    from wattlease_lab.backends.multihost.fleet_prepared import prepare_fleet
    from wattlease_lab.backends.multihost.layout import MachineLayout, read_toml
    from wattlease_lab.scenario.fleets import FleetScenario

    scenario = read_site_or_fleet(scenario_file)
    if seed is not None:
        scenario = replace(scenario, seed=seed)
    packing = agents_per_process or default_agents_per_process(scenario.servers)
    with _explained():
        if isinstance(scenario, FleetScenario):
            prepare_fleet(scenario, read_toml(machines_file, FleetLayout), packing, out)
        else:
            prepared.prepare(scenario, read_toml(machines_file, MachineLayout), packing, out)


@app.command()
def machine(
    folder: Folder,
    name: Annotated[str, typer.Argument(help="This machine's name in the machines file.")],
    start: Start,
    data: Annotated[Path, typer.Option(help="The folder for this machine's disks.")],
    out: Records,
    init: Annotated[
        bool, typer.Option("--init", help="Create the first log and checkpoints. Not on a restart.")
    ] = False,
) -> None:
    """Run this machine's daemons and halls, and its share of the faults, to the scenario's end."""
    from wattlease_lab.backends.multihost.fleet_machine import run_fleet_machine
    from wattlease_lab.backends.multihost.fleet_prepared import PreparedFleet, open_prepared
    from wattlease_lab.backends.multihost.machine import run_machine

    with _explained():
        if isinstance(prepared := open_prepared(folder), PreparedFleet):
            run_locally(run_fleet_machine(prepared, name, data, out, start, init=init))
        else:
            run_locally(run_machine(prepared, name, data, out, start, init=init))


@app.command()
def clients(
    folder: Folder,
    start: Start,
    out: Records,
    move_every_s: Annotated[
        float | None, typer.Option(min=0.01, help="Also ask this often for a job to be moved.")
    ] = None,
) -> None:
    """Send the scenario's events and jobs, and read the status from every controller."""
    from wattlease_lab.backends.multihost.clients import run_clients, run_fleet_clients
    from wattlease_lab.backends.multihost.fleet_prepared import PreparedFleet, open_prepared

    with _explained():
        if isinstance(prepared := open_prepared(folder), PreparedFleet):
            run_locally(run_fleet_clients(prepared, out, start, move_every_s))
        else:
            run_locally(run_clients(prepared, out, start, move_every_s))


@app.command()
def judge(
    folder: Folder,
    records: Annotated[list[Path], typer.Argument(help="Folders that hold all the records.")],
    out: Annotated[Path, typer.Option(help="The folder for the merged record and figures.")],
    faults: Annotated[
        Path | None, typer.Option(help="The faults that were applied to machines from outside.")
    ] = None,
    output: Annotated[Format, typer.Option("--format", help="json is figures.json.")] = Format.TEXT,
) -> None:
    """Merge the records, and check the result against every promise."""
    from wattlease_lab.backends.multihost.fleet_prepared import PreparedFleet, open_prepared
    from wattlease_lab.backends.multihost.fleet_verdict import judge_fleet_records
    from wattlease_lab.backends.multihost.layout import read_toml
    from wattlease_lab.backends.multihost.outside import Outside
    from wattlease_lab.backends.multihost.verdict import judge_records

    with _explained():
        outside = Outside() if faults is None else read_toml(faults, Outside)
        if not isinstance(prepared := open_prepared(folder), PreparedFleet):
            result = judge_records(prepared, records, outside, out)
        elif outside.faults:
            fail("--faults is for a single site: give a fleet's faults in its scenario")
        else:
            result = judge_fleet_records(prepared, records, out)
    conclude(result, output)
