"""Two releases side by side in the simulator."""

from collections import Counter
from functools import cache, partial

from msgspec.structs import replace

from tests.formats.later import successor
from wattlease.model.formats import FormatError, format_of
from wattlease.model.release import THIS
from wattlease_lab.backends.simulated.parts import PRODUCTION

LATER = successor(THIS)
DOWN_S = 0.2
RESTART_S = 1.0


@cache
def parts_of(release):
    cores = {role: getattr(PRODUCTION, role) for role in ("replica", "relay", "agent", "store")}
    built = {
        role: type(core.__name__, (core,), {"release": release}) for role, core in cores.items()
    }
    return replace(PRODUCTION, **built)


class Rollout:
    """Says what is installed on each machine, and restarts a daemon that stops, as systemd does."""

    def __init__(self, cluster):
        self.cluster, self.world = cluster, cluster.world
        daemons = (*cluster.controllers, *cluster.relays, *cluster.stores, *cluster.agents)
        self.processes = {each.name: each for each in daemons}
        self.installed = dict.fromkeys(self.processes, THIS)
        self.ran_later_at = {}
        self.refusals = Counter()
        self.raised_at = None
        self.unready = None
        """Those that had not lately run the later release when its format was first written."""
        for process in daemons:
            process._run = partial(self._run, process, process._run)
        for controller in cluster.controllers:
            controller.on_entry = self._on_entry

    def install(self, name, release):
        self.installed[name] = release
        self._restart(self.processes[name], DOWN_S)

    def _restart(self, process, down_s):
        process.kill()
        self.world.after(down_s, process.revive)

    def _run(self, process, run, action, arguments):
        release = self.installed[process.name]
        self.cluster.parts = parts_of(release)
        self.cluster.storage.core = self.cluster.parts.store
        if release is LATER:
            self.ran_later_at[process.name] = self.world.now
        try:
            run(action, arguments)
        except FormatError:
            self.refusals[process.name] += 1
            self._restart(process, RESTART_S)

    def _on_entry(self, data):
        if self.raised_at is None and format_of(data) == LATER.newest:
            self.raised_at = self.world.now
            lately = self.raised_at - 2 * self.cluster.site.timing.lease_s
            self.unready = {
                name for name in self.processes if self.ran_later_at.get(name, 0) < lately
            }
