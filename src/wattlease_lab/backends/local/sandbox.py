"""A local cluster that stays open, for `wattlease up` and for tests."""

import asyncio
from collections.abc import AsyncIterator, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager
from importlib.resources import files
from pathlib import Path
from threading import Thread
from typing import Self, TypeVar

from msgspec.structs import replace

from wattlease.client.blocking import Client
from wattlease_lab.backends.local.cluster import LocalCluster, Options, open_cluster
from wattlease_lab.driver.readers import Readers, has_a_baseline
from wattlease_lab.scenario.fleets import FleetScenario, load_site_or_fleet
from wattlease_lab.scenario.genesis import Genesis
from wattlease_lab.scenario.schema import FaultKind, Scenario, load

Value = TypeVar("Value")


def small_scenario(name: str = "small") -> Scenario:
    """One that is installed with the package: `small` or `demo`."""
    return load(Path(str(files("wattlease_lab.scenario"))) / f"{name}.toml")


def small_fleet() -> Scenario | FleetScenario:
    """Three sites like `small`."""
    return load_site_or_fleet(Path(str(files("wattlease_lab.scenario"))) / "trio.toml")


@asynccontextmanager
async def open_steady(
    scenario: Scenario, logs: Path, options: Options
) -> AsyncIterator[LocalCluster]:
    """The scenario's site, leased and steady, without its events, faults and later jobs.

    With real jobs it starts empty, since the scenario's own jobs have no command to run.
    """
    genesis = Genesis(replace(scenario, jobs=()) if options.real_jobs else scenario)
    async with open_cluster(genesis, logs, options) as cluster:
        async with Readers(cluster.site, cluster.profile("read")) as readers:
            await readers.until_steady(0, cluster.check)
            await readers.until(has_a_baseline, 0, cluster.check)
        await cluster.begin()
        yield cluster


class Sandbox:
    """`open_steady` for code that is not asynchronous.

    with Sandbox(small_scenario(), logs, Options(real_jobs=True)) as sandbox:
        leader = sandbox.client.status().leader
        sandbox.begin_fault("kill", leader)
    """

    cluster: LocalCluster
    client: Client
    """Has the operator's token."""

    def __init__(self, scenario: Scenario, logs: Path, options: Options | None = None) -> None:
        self._opening = open_steady(scenario, logs, options or Options())
        self._stack = AsyncExitStack()
        self._loop = asyncio.new_event_loop()
        self._thread = Thread(target=self._loop.run_forever, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        try:
            self.cluster = self._run(self._stack.enter_async_context(self._opening))
        except BaseException:
            self._close()
            raise
        self.client = Client(self.cluster.profile())
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.client.close()
        finally:
            self._close()

    def _close(self) -> None:
        self._run(self._stack.aclose())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run(self, work: Coroutine[None, None, Value]) -> Value:
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    def begin_fault(self, kind: FaultKind, *names: str) -> None:
        """A scenario's fault, on these controllers, relays, stores or servers."""
        self._run(self.cluster.begin_fault(kind, list(names)))

    def end_fault(self, kind: FaultKind, *names: str) -> None:
        self._run(self.cluster.end_fault(kind, list(names)))

    def keep_disks(self, *names: str) -> None:
        """Set what a `rollback` goes back to. Without this, it empties the disk."""
        self._run(self.cluster.keep_disks(list(names)))

    def draws_w(self) -> dict[str, float]:
        """Each server's true draw."""
        names = (server.name for server in self.cluster.site.servers)
        return dict(zip(names, self._run(self.cluster.draws_w()), strict=True))

    def disk(self, node: str) -> Path:
        """A server's real jobs are under `jobs` in it."""
        return self.cluster.folders.disk(node)
