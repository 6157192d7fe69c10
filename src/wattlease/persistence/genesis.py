"""The first log of a new cluster. Nothing but this creates one."""

from collections.abc import Mapping
from pathlib import Path

from wattlease import raft
from wattlease.ledger.records import State
from wattlease.model.release import THIS
from wattlease.model.site import Site
from wattlease.persistence import logdisk
from wattlease.system.files import write_private

MARKER_FILE = "cluster-id"


def create_logs(
    site: Site, cluster_id: str, folders: Mapping[str, Path], snapshot: bytes | None = None
) -> None:
    """Write the same first log in each controller's folder. `snapshot` is its first ledger."""
    members = [raft.Member(node.name, node.address) for node in site.controllers]
    stored = raft.genesis(members, THIS.encode(State()) if snapshot is None else snapshot)
    for folder in folders.values():
        logdisk.create(folder, stored)
        claim(folder, cluster_id)


def cluster_of(folder: Path) -> str:
    return (folder / MARKER_FILE).read_text("utf-8", errors="replace").strip()


def claim(folder: Path, cluster_id: str) -> None:
    """Refuse another cluster's folder: the members would take its log for one of their own."""
    marker = folder / MARKER_FILE
    if not marker.exists():
        write_private(marker, cluster_id.encode())
    elif (owner := cluster_of(folder)) != cluster_id:
        raise logdisk.LogDiskError(f"{folder} holds the log of cluster {owner}, not {cluster_id}")
