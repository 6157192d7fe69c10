"""`wattlease kubernetes`."""

import time
from pathlib import Path
from threading import Thread
from typing import Annotated

import typer

from wattlease.cli import places
from wattlease.cli.adapters import NOT_OURS, adapter_name, repeat, stop_on_signals
from wattlease.cli.connection import ConfigOption, connect
from wattlease.cli.setup import SiteOption, explaining_errors, load_site
from wattlease.cli.terminal import Exit, fail

KubeconfigOption = Annotated[
    Path | None,
    typer.Option(envvar="KUBECONFIG", help="How to reach the API server. A pod needs none."),
]
LiftOption = Annotated[
    bool,
    typer.Option(
        "--lift-gate",
        help="Only open the gate, let every pod through, and exit. Stop the adapters first.",
    ),
]


def command(
    site_file: SiteOption = places.SITE,
    config: ConfigOption = None,
    kubeconfig: KubeconfigOption = None,
    lift_gate: LiftOption = False,
) -> None:
    """Register Kubernetes' pods and gate the starts that could meet an event, until SIGTERM.

    Run it on two or more hosts, with an operator token. One is active, and the others stand by.
    """
    from wattlease.adapters.kubernetes.gate import PodGate
    from wattlease.kube.client import KubeApi
    from wattlease.model.ports import SchedulerError

    try:
        if lift_gate:
            print(f"The gate is open. Pods let through: {PodGate(KubeApi(kubeconfig)).lift()}.")
        else:
            _run(site_file, config, kubeconfig)
    except SchedulerError as error:
        fail(str(error), Exit.UNAVAILABLE)


def _run(site_file: Path, config: Path | None, kubeconfig: Path | None) -> None:
    from wattlease.adapters.kubernetes.adapter import KubeMirrors, KubernetesAdapter
    from wattlease.adapters.kubernetes.gate import TICK_S
    from wattlease.adapters.kubernetes.settings import kubernetes_settings
    from wattlease.kube.client import KubeApi
    from wattlease.model.schedulers import servers_of
    from wattlease.system.logs import Log

    with explaining_errors():
        site = load_site(site_file)
        settings = kubernetes_settings(site)
    if "kubernetes" not in site.sections:
        fail(f"{site_file} has no [kubernetes] table, without which events switch idle servers off")
    mirrors, log = KubeMirrors(KubeApi(kubeconfig)), Log("kubernetes")
    mirrors.follow()
    nodes = {node.metadata.name for node in mirrors.nodes.items()}
    own = servers_of(site, "kubernetes")
    if nodes.isdisjoint(own):
        fail(f"no Kubernetes node has the name of one of its servers in {site_file}")
    stop = stop_on_signals()
    log("started", nodes=len(nodes), nodes_outside_the_site=len(nodes - site.index_of.keys()))
    if strays := nodes.intersection(site.index_of) - own:
        log("not_our_servers", first=min(strays), count=len(strays), why=NOT_OURS)
    with connect(config) as client:
        adapter = KubernetesAdapter(adapter_name(), site, settings, mirrors, client, log)
        keeping = Thread(target=repeat, args=(adapter.keeper.tick, TICK_S, stop), daemon=True)
        keeping.start()
        repeat(adapter.step, settings.poll_s, stop)
        keeping.join()
        adapter.stop(time.time())
    log("stopped")
