"""`wattlease run`. A daemon learns which node it is from its key folder."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import places
from wattlease.cli.setup import SiteOption, explaining_errors, load_cluster

if TYPE_CHECKING:
    from wattlease.daemons.controller import ControllerDaemon
    from wattlease.model.site import Site
    from wattlease.security.keys import Keyring, Role

app = typer.Typer(
    help="Run one daemon until SIGTERM. SIGHUP reloads its keys.", no_args_is_help=True
)

KeysOption = Annotated[Path, typer.Option("--keys", help="This node's folder from init.")]
OwnSiteOption = Annotated[
    Path | None,
    typer.Option(
        "--site", help="The site file.", show_default=f"the key folder's, or else {places.SITE}"
    ),
]
StateOption = Annotated[Path, typer.Option("--state", help="Where it keeps its data.")]
WatchdogOption = Annotated[Path, typer.Option(help="A file on tmpfs, shared by agent and guard.")]


@app.command()
def controller(
    site_file: SiteOption = places.SITE,
    keys_folder: KeysOption = places.KEYS,
    state: StateOption = places.STATE / "controller",
) -> None:
    """Keep the replicated log and serve the API, for a site or for a fleet."""
    from wattlease.daemons.controller import run_controller
    from wattlease.daemons.fleet import run_fleet_controller
    from wattlease.devices.factory import open_switches

    with explaining_errors():
        site, keys = _identify(site_file, keys_folder, "controller")
        if not site.servers:
            run_fleet_controller(site, keys, state, keys_folder)
            return
        switches = open_switches(site)
        run_controller(site, keys, state, keys_folder, switches=switches, services=[_site_meter])


@app.command()
def relay(
    site_file: OwnSiteOption = None,
    keys_folder: KeysOption = places.KEYS,
    state: Annotated[
        Path | None,
        typer.Option(
            help="Where it keeps what it is armed with.",
            envvar="STATE_DIRECTORY",
            show_default="the key folder",
        ),
    ] = None,
) -> None:
    """Pass leases to agents and their reports to the leader."""
    from wattlease.daemons.relay import run_relay

    with explaining_errors():
        run_relay(*_identify(site_file, keys_folder, "relay"), state=state or keys_folder)


@app.command()
def store(
    site_file: OwnSiteOption = None,
    keys_folder: KeysOption = places.KEYS,
    state: StateOption = places.STATE / "store",
) -> None:
    """Hold copies of checkpoints."""
    from wattlease.daemons.store import run_store

    with explaining_errors():
        run_store(*_identify(site_file, keys_folder, "store"), state)


@app.command()
def agent(
    site_file: SiteOption = places.SITE,
    keys_folder: KeysOption = places.KEYS,
    state: StateOption = places.STATE,
    watchdog: WatchdogOption = places.WATCHDOG,
) -> None:
    """Hold a server's lease and run its job. wattlease-agent does so in less memory."""
    from wattlease.cli.server import run_agent

    with explaining_errors():
        run_agent(site_file, keys_folder, state, watchdog)


@app.command()
def guard(
    site_file: SiteOption = places.SITE,
    keys_folder: KeysOption = places.KEYS,
    state: StateOption = places.STATE,
    watchdog: WatchdogOption = places.WATCHDOG,
) -> None:
    """Cap a server whose agent has failed. wattlease-guard does so in less memory."""
    from wattlease.cli.server import run_guard

    with explaining_errors():
        run_guard(site_file, keys_folder, state, watchdog)


def _identify(site_file: Path | None, keys_folder: Path, role: "Role") -> "tuple[Site, Keyring]":
    from wattlease.security.keys import load_node_keys, roles

    if site_file is None:
        own = keys_folder / places.OWN_SITE
        site_file = own if own.exists() else places.SITE
    site, keys = load_cluster(site_file), load_node_keys(keys_folder, role)
    if roles(site).get(keys.name) != role:
        raise ValueError(f"{site_file} has no {role} named {keys.name!r}")
    return site, keys


async def _site_meter(daemon: "ControllerDaemon") -> None:
    from contextlib import closing

    from wattlease.daemons import metering
    from wattlease.devices.factory import open_site_meter

    if meter := open_site_meter(daemon.site, lambda: daemon.site):
        with closing(meter):
            await metering.poll(
                meter, lambda: daemon.health().role == "leader", daemon.site_meter, daemon.log
            )
