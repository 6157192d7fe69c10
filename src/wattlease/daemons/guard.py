"""Runs guards: one on a real server, or many in a drill."""

from wattlease.agent.guard import Guard
from wattlease.daemons.assignments import AssignmentFile, best_known
from wattlease.model.ports import Power, Runner, Watchdog
from wattlease.model.site import Site
from wattlease.system import clock
from wattlease.system.loop import Alarm, Loop


class Guards:
    def __init__(self, loop: Loop, site: Site) -> None:
        self._loop, self._site = loop, site
        self._alarms: dict[str, Alarm] = {}

    def __contains__(self, name: str) -> bool:
        return name in self._alarms

    def add(
        self,
        name: str,
        power: Power,
        runner: Runner,
        watchdog: Watchdog,
        file: AssignmentFile | None = None,
    ) -> None:
        """Start a guard. Its first tick is made at once, so that a booting server is capped."""
        if name in self._alarms:
            raise ValueError(f"{name} already has a guard")
        site = self._site
        known = best_known(site, name, file)
        guard = Guard(known.kind, known.ratings, site.timing, power, runner, watchdog, known.shadow)

        def tick() -> None:
            if file is not None:
                known = best_known(site, name, file)
                guard.follow(known.kind, known.ratings, known.shadow)
            guard.tick(clock.now())
            alarm.ring_at(guard.wake_at)

        alarm = self._alarms[name] = Alarm(self._loop, tick)
        tick()

    def remove(self, name: str) -> None:
        self._alarms.pop(name).cancel()
