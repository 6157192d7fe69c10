"""`wattlease init`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from wattlease.cli.setup import SiteArgument, explaining_errors, load_cluster, review_site
from wattlease.cli.terminal import plain

OutOption = Annotated[Path, typer.Option("--out", help="A new or empty folder.")]


def command(site_file: SiteArgument, out: OutOption = Path("secrets")) -> None:
    """Create a cluster: its identity, keys, certificates, tokens and first log."""
    from wattlease.fleet.state import first_snapshot
    from wattlease.persistence import genesis
    from wattlease.security import credentials

    site = load_cluster(site_file)
    review_site(site_file, site)
    with explaining_errors():
        made = credentials.create(site, out)
        cluster_id = made.cluster_key().cluster_id
        logs = {controller.name: out / "logs" / controller.name for controller in site.controllers}
        genesis.create_logs(
            site, cluster_id, logs, None if site.servers else first_snapshot(datetime.now(UTC))
        )
    lines = (
        f"Created cluster {cluster_id} in {out}. Keep that folder secret, and back it up.",
        f"  {out}/nodes/NAME  copy to each node, and give it as --keys",
        f"  {out}/logs/NAME   move to each controller, once, and give it as --state",
        f"  {out}/tokens      a token and a client profile for each role",
        f"To use the API: export WATTLEASE_CONFIG={made.profile_file('operator').resolve()}",
    )
    print("\n".join(map(plain, lines)))
