"""The nodes' disks: filled before the start, kept at time 0, spoiled by faults, and audited."""

import errno
import os
import shutil
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path

from wattlease.ledger.state import encode
from wattlease.model.site import Site
from wattlease.persistence.genesis import create_logs
from wattlease.security import credentials
from wattlease_lab.backends.local.blueprint import Folders
from wattlease_lab.driver import logged
from wattlease_lab.driver.shard_seeder import Seeder
from wattlease_lab.driver.shard_survey import Survey
from wattlease_lab.plant.ailments import Ailment
from wattlease_lab.plant.files import FILE_NAME, DiskFiles
from wattlease_lab.scenario.genesis import Genesis


class LocalDisks:
    def __init__(self, site: Site, folders: Folders) -> None:
        self._site, self._folders = site, folders
        self._stores = {store.name: folders.disk(store.name) for store in site.stores}

    def create(self, genesis: Genesis) -> None:
        """New credentials, and a log and stores that know of the jobs already running."""
        site, folders = self._site, self._folders
        secrets = credentials.create(site, folders.credentials.folder, servers=False)
        seeder = Seeder(self._stores)
        state = genesis.seed(
            lambda key, _, content, stores: seeder.put(key, {FILE_NAME: content}, stores),
            datetime.now(UTC),
        )
        seeder.write()
        logs = {node.name: folders.disk(node.name) for node in site.controllers}
        create_logs(site, secrets.cluster_key().cluster_id, logs, encode(state))

    def keep(self, node: str) -> None:
        """Copy a disk for `roll_back`, while its daemon is frozen."""
        _clone(self._folders.disk(node), self._kept(node))

    def afflict(self, servers: list[str], ailment: Ailment, begins: bool) -> None:
        for server in servers:
            DiskFiles(self._folders.disk(server)).afflict(ailment, begins)

    def erase(self, node: str) -> None:
        if self._folders.disk(node).exists():
            shutil.rmtree(self._folders.disk(node), onerror=_raise_unless_in_use)

    def roll_back(self, node: str) -> None:
        self.erase(node)
        _clone(self._kept(node), self._folders.disk(node))

    def _kept(self, node: str) -> Path:
        return Path(self._folders.state, "at-zero", node)

    def audit(self, heard: Mapping[int, tuple[int, int]]) -> tuple[int, int]:
        """How many newest acknowledged checkpoints have a shard with no intact copy, and with one.

        `heard` has each unfinished job's newest that the job itself knows of, and its ranks.
        """
        logs = [logged.in_log(self._folders.disk(node.name)) for node in self._site.controllers]
        committed, survey = logged.on_majority(logs, len(logs)), Survey(self._stores)
        copies = [
            len(survey.holders(job, max(number, committed.get(job, 0)), ranks))
            for job, (number, ranks) in heard.items()
        ]
        return copies.count(0), copies.count(1)


def _raise_unless_in_use(
    _call: object, _path: str, failure: tuple[object, BaseException, object]
) -> None:
    """A server's guard and keeper live on, and may make their files again as they are erased."""
    error = failure[1]
    if not (isinstance(error, OSError) and error.errno in (errno.ENOTEMPTY, errno.ENOENT)):
        raise error


def _clone(source: Path, target: Path) -> None:
    def copy(path: str, to: str) -> None:
        # A store never changes a shard's file, so a link is as good as a copy.
        (os.link if "shards" in Path(path).relative_to(source).parts else shutil.copy2)(path, to)

    if source.exists():
        shutil.copytree(source, target, copy_function=copy, dirs_exist_ok=True)
