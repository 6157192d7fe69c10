"""`wattlease slurm`."""

import time

from wattlease.cli import places
from wattlease.cli.adapters import NOT_OURS, adapter_name, repeat, stop_on_signals
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.setup import SiteOption, explaining_errors, load_site
from wattlease.cli.terminal import Exit, fail


def command(site_file: SiteOption = places.SITE, config: ConfigOption = None) -> None:
    """Register Slurm's jobs and hold the starts that could meet an event, until SIGTERM.

    Run it on two or more hosts, as a Slurm administrator, with an operator token. One is active,
    and the others stand by.
    """
    from wattlease.adapters.slurm.adapter import SlurmAdapter
    from wattlease.adapters.slurm.commands import SlurmCommands
    from wattlease.adapters.slurm.limits import LEAST_KILL_WAIT_S
    from wattlease.adapters.slurm.ports import SlurmError
    from wattlease.adapters.slurm.rules import slurm_settings
    from wattlease.model.schedulers import servers_of
    from wattlease.system.logs import Log

    with explaining_errors():
        site = load_site(site_file)
        settings = slurm_settings(site)
    if "slurm" not in site.sections:
        fail(f"{site_file} has no [slurm] table, without which events switch idle servers off")
    slurm, log = SlurmCommands(), Log("slurm")
    try:
        policy, nodes = slurm.policy(), {node.name for node in slurm.nodes()}
    except SlurmError as error:
        fail(str(error), Exit.UNAVAILABLE)
    own = servers_of(site, "slurm")
    if nodes.isdisjoint(own):
        fail(f"no Slurm node has the name of one of its servers in {site_file}")
    stop = stop_on_signals()
    log("started", nodes=len(nodes), nodes_outside_the_site=len(nodes - site.index_of.keys()))
    if strays := nodes.intersection(site.index_of) - own:
        log("not_our_servers", first=min(strays), count=len(strays), why=NOT_OURS)
    if not policy.has_our_prolog:
        log("no_prolog", why="without wattlease-slurm-prolog, a few starts can pass the holds")
    if policy.kill_wait_s < LEAST_KILL_WAIT_S:
        log("short_kill_wait", why=f"no job is slowed while KillWait is under {LEAST_KILL_WAIT_S}")
    with connect(config) as client:
        adapter = SlurmAdapter(adapter_name(), site, settings, slurm, client, log)
        repeat(adapter.step, settings.poll_s, stop)
        adapter.stop(time.time())
    log("stopped")
