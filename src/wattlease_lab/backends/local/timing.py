"""Gathering what a drill's table of times needs: processes' counts, and events' timelines."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from math import ceil

from msgspec import Struct

from wattlease.client.asynchronous import ApiError, AsyncClient
from wattlease.model.timeline import WATCH_S, Timeline
from wattlease.security.profile import Profile
from wattlease_lab.backends.local.blueprint import Blueprint
from wattlease_lab.backends.local.nodes import Nodes
from wattlease_lab.backends.local.sampler import Counts, SampleProcesses, Samples
from wattlease_lab.checks.findings import offer_id
from wattlease_lab.driver.history import HistoryRecorder
from wattlease_lab.driver.pipe import Helper
from wattlease_lab.scenario.schema import Scenario, ScenarioEvent

BEFORE_S, AFTER_S = 0.3, 8.0
"""Processes are sampled for this long around each request."""
MOST_SAMPLED = 16
"""Of one role, on one machine. They stand for the rest."""
ASK_S = 1.0


class Sampled(Struct, tag_field="type", tag="sampled"):
    """One group of one machine's processes, around some requests."""

    t_s: float
    group: str
    """A controller's name, or else a role."""
    processes: int
    offsets_s: list[float]
    counts: list[Counts]


class Timed(Struct, tag_field="type", tag="timed"):
    """An event's timeline, which counts from `t_s`. A later one replaces an earlier."""

    t_s: float
    id: str
    timeline: Timeline


async def sample_processes(
    scenario: Scenario,
    blueprint: Blueprint,
    nodes: Nodes,
    clock: HistoryRecorder,
    keep: Callable[[Sampled], None],
) -> None:
    if not scenario.events:
        return
    log = blueprint.folders.log("sampler")
    helper = await Helper.start(f"{__package__}.sampler", log, lambda _: None)
    try:
        for requests_s in _bunches(scenario.events):
            await clock.until(requests_s[0] - BEFORE_S)
            groups = _pids(blueprint, nodes)
            chosen = {name: x[:: ceil(len(x) / MOST_SAMPLED)] for name, x in groups.items()}
            until_s = min(requests_s[-1] + AFTER_S, scenario.duration_s - ASK_S)
            order = SampleProcesses(
                chosen, [clock.zero + x for x in requests_s], clock.zero + until_s
            )
            samples = await helper.ask(order, Samples)
            offsets_s = [at - samples.at[0] for at in samples.at]
            for name, counts in samples.counts.items() if offsets_s else ():
                t_s = samples.at[0] - clock.zero
                keep(Sampled(t_s, name, len(groups[name]), offsets_s, counts))
    finally:
        await helper.close()


def _pids(blueprint: Blueprint, nodes: Nodes) -> dict[str, list[int]]:
    """A guard has no part in an event."""
    groups = defaultdict[str, list[int]](list)
    for unit, pid in nodes.pids.items():
        if unit.role == "controller":
            groups[blueprint.name_of(unit)].append(pid)
        elif unit.role != "guard":
            groups[unit.role].append(pid)
    return groups


def _bunches(events: Sequence[ScenarioEvent]) -> Iterator[list[float]]:
    """The times of requests that are close enough to be sampled together."""
    bunch: list[float] = []
    for at_s in sorted(event.at_s for event in events):
        if bunch and at_s - BEFORE_S > bunch[-1] + AFTER_S:
            yield bunch
            bunch = []
        bunch.append(at_s)
    if bunch:
        yield bunch


async def follow_timelines(
    scenario: Scenario, profile: Profile, clock: HistoryRecorder, keep: Callable[[Timed], None]
) -> None:
    """Each is read soon after its answer, since a drill may end with its controllers dead."""

    async def follow(name: str, event: ScenarioEvent) -> None:
        await clock.until(event.at_s + ASK_S)
        while clock.now_s() < event.at_s + event.notice_s + event.deadline_s + WATCH_S + AFTER_S:
            with suppress(ApiError):
                view = await client.event(name)
                if timeline := view.timeline:
                    keep(Timed(clock.time_of(timeline.received), name, timeline))
                    if timeline.logged_s and (timeline.servers or view.result == "refused"):
                        return
            await asyncio.sleep(ASK_S)

    async with AsyncClient(profile, timeout_s=AFTER_S) as client, asyncio.TaskGroup() as group:
        for event in scenario.events:
            group.create_task(follow(event.id, event))
            if event.take_offer:
                group.create_task(follow(offer_id(event.id), event))
