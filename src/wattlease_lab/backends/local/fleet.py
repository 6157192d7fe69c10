"""A whole fleet on this machine: a cluster and a plant for each site, and its own controllers."""

import shutil
import tempfile
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from datetime import UTC, datetime
from pathlib import Path

from msgspec.structs import replace

from wattlease.security import credentials
from wattlease.security.profile import Profile
from wattlease_lab.backends.local.blueprint import Folders, default_agents_per_process, on_loopback
from wattlease_lab.backends.local.cluster import LocalCluster, Options, open_cluster
from wattlease_lab.backends.local.fleet_controllers import FleetControllers
from wattlease_lab.driver.joining import join_sites
from wattlease_lab.driver.pipe import ClusterError, last_words
from wattlease_lab.driver.readers import SITE_READS_PER_S, Readers, has_a_baseline
from wattlease_lab.record import ProcessExit
from wattlease_lab.scenario.fleets import FLEET_CONTROLLERS, FleetScenario, site_name
from wattlease_lab.scenario.genesis import Genesis, fleet_of


class LocalFleet:
    """Made by `open_fleet`."""

    readers: Readers

    def __init__(self, scenario: FleetScenario, out: Path) -> None:
        self.scenario, self._out = scenario, out
        self.site = on_loopback(fleet_of(scenario))
        """It has only the fleet's own controllers."""
        self.folders = Folders(tempfile.mkdtemp(prefix="wattlease-"), str((out / "logs").resolve()))
        self.controllers = FleetControllers(scenario, self.site, self.folders, self._on_exit)
        self.sites: list[LocalCluster] = []
        self.site_readers: list[Readers] = []
        self.exits: list[ProcessExit] = []
        """Of its own controllers."""

    def profile(self, token: str = "operator") -> Profile:
        return Profile.read(self.folders.credentials.profile_file(token))

    async def start(self, stack: AsyncExitStack, options: Options) -> None:
        stack.callback(shutil.rmtree, self.folders.state, ignore_errors=True)
        credentials.create(self.site, self.folders.credentials.folder)
        self.controllers.create_logs(FLEET_CONTROLLERS, datetime.now(UTC))
        await self.controllers.start(stack)
        packing = options.agents_per_process or default_agents_per_process(self.scenario.servers)
        options = replace(options, agents_per_process=packing)
        for number, scenario in enumerate(self.scenario.each_site()):
            genesis = Genesis(replace(scenario, jobs=()) if options.real_jobs else scenario)
            opening = open_cluster(genesis, self._out / site_name(number) / "logs", options)
            self.sites.append(site := await stack.enter_async_context(opening))
            readers = Readers(site.site, site.profile("read"), SITE_READS_PER_S)
            self.site_readers.append(await stack.enter_async_context(readers))
        self.readers = await stack.enter_async_context(Readers(self.site, self.profile("read")))

    async def join(self) -> None:
        """Return once every site is steady and has joined, and the fleet is steady too."""
        for readers in self.site_readers:
            await readers.until_steady(0, self.check)
            await readers.until(has_a_baseline, 0, self.check)
        await join_sites(self.profile(), [site.profile() for site in self.sites])
        await self.readers.until_steady(0, self.check)

    def check(self) -> None:
        """Raise if any process has ended by itself."""
        self.check_helpers()
        for site in self.sites:
            site.check()
        for ended in self.exits:
            raise ClusterError(
                f"{ended.name} has exited: {last_words(self.folders.log(ended.name))}"
            )

    def check_helpers(self) -> None:
        for site in self.sites:
            site.check_helpers()
        if self.controllers.launcher.ended.done():
            raise self.controllers.launcher.failure

    def _on_exit(self, name: str, exit_code: int) -> None:
        now_s = self.sites[0].now_s() if self.sites else 0.0
        self.exits.append(ProcessExit(now_s, name, exit_code))


@asynccontextmanager
async def open_fleet(
    scenario: FleetScenario, out: Path, options: Options
) -> AsyncIterator[LocalFleet]:
    """A steady fleet. Its logs go in `out/logs`, and each site's in `out/site-N/logs`."""
    (out / "logs").mkdir(parents=True, exist_ok=True)
    async with AsyncExitStack() as stack:
        fleet = LocalFleet(scenario, out)
        await fleet.start(stack, options)
        await fleet.join()
        yield fleet
