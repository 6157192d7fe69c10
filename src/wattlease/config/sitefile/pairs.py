"""The file beside a site file in which `site apply` notes each server's relays.

Keys are issued without a running cluster, and a server's key is for its two relays only.
"""

from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.config.sitefile.document import SiteFileError, read_text
from wattlease.model.relay_pairs import Pair, pairs_of
from wattlease.model.site import Site


class _Group(Struct, forbid_unknown_fields=True):
    relays: Pair
    servers: list[str]


def path_beside(site_file: Path) -> Path:
    return site_file.with_suffix(".relays.json")


def read(site_file: Path) -> dict[str, Pair] | None:
    if not (path := path_beside(site_file)).exists():
        return None
    try:
        groups = msgspec.json.decode(read_text(path), type=list[_Group])
    except msgspec.DecodeError as error:
        cause = f"{error}: `wattlease site apply` writes it again once it is deleted"
        raise SiteFileError(path, None, cause) from error
    return {name: group.relays for group in groups for name in group.servers}


def write(site_file: Path, site: Site) -> None:
    groups: dict[Pair, list[str]] = {}
    for name, pair in pairs_of(site).items():
        groups.setdefault(pair, []).append(name)
    listed = msgspec.json.encode([_Group(*group) for group in groups.items()])
    draft = (path := path_beside(site_file)).with_suffix(".new")
    draft.write_bytes(msgspec.json.format(listed) + b"\n")
    draft.replace(path)
