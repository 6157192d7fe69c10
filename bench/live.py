"""A real 12,000-server cluster held open, and a checked load of status reads on it."""

import asyncio
import multiprocessing
import time
from contextlib import contextmanager
from itertools import count, cycle

import shared
import uvloop
from msgspec.structs import replace

from wattlease.api import ApiError, AsyncClient
from wattlease.model.api import EventRequest
from wattlease_lab.backends.local.sandbox import Sandbox

READS_PER_S = 500
RAMP_FACTOR = 100
"""Only so that the site is back at full power sooner, for the next event."""
PATIENCE_S = 60


def open_site(name, seed, out, like="calm", scale=1):
    scenario = shared.scenario_named(like, name=name, seed=seed, events=(), faults=())
    scenario = shared.scaled(scenario, scale)
    site = replace(scenario.site, ramp_mw_per_s=scenario.site.ramp_mw_per_s * RAMP_FACTOR)
    return Sandbox(replace(scenario, site=site), shared.folder_of(scenario, out))


def until_whole(box, share=0.99):
    """Wait until every controller answers, and power and work are back to this share."""
    give_up_at = time.monotonic() + PATIENCE_S
    while True:
        status = box.client.status()
        present = all(node.role != "silent" for node in status.controllers)
        if present and min(status.power_mw / status.baseline_mw, status.work_share) >= share:
            return status
        if time.monotonic() > give_up_at:
            raise SystemExit(f"the site did not recover: {status.servers}; {status.doing}")
        time.sleep(0.1)


def event_id(number):
    return f"event-{number}"


def ask(box, number, drop_mw, deadline_s):
    return box.client.submit_event(EventRequest(event_id(number), deadline_s, 60, drop_mw))


class Reads:
    """Reads at a fixed rate over all controllers, from a process of its own.

    Set `accepted.value` to each accepted event's number: a later read that lacks it is stale.
    """

    def __init__(self, context, profile, per_s):
        self._profile, self._per_s = profile, per_s
        self.accepted, self.answered, self.failed, self.stale = (
            context.RawValue("q") for _ in range(4)
        )

    def run(self):
        uvloop.run(self._keep_reading())

    async def _keep_reading(self):
        clients = [
            AsyncClient(replace(self._profile, controllers=(address,)), timeout_s=3, retry=False)
            for address in self._profile.controllers
        ]
        began = time.monotonic()
        async with asyncio.TaskGroup() as group:
            for turn, client in zip(count(1), cycle(clients)):
                group.create_task(self._read(client))
                await asyncio.sleep(began + turn / self._per_s - time.monotonic())

    async def _read(self, client):
        newest = self.accepted.value
        try:
            status = await client.status()
        except ApiError:
            self.failed.value += 1
            return
        self.answered.value += 1
        self.stale.value += bool(newest and event_id(newest) not in status.accepted_ids)


@contextmanager
def reading(box, table, wanted_per_s=READS_PER_S):
    context = multiprocessing.get_context("spawn")
    reads = Reads(context, box.cluster.profile("read"), wanted_per_s)
    process = context.Process(target=reads.run, daemon=True)
    process.start()
    try:
        while reads.answered.value < wanted_per_s and process.is_alive():
            time.sleep(0.1)
        began, before = time.monotonic(), reads.answered.value
        yield reads
        per_s = (reads.answered.value - before) / (time.monotonic() - began)
        table.add("status reads answered", per_s, "a second", min)
        table.require(process.is_alive(), "the reader died")
        table.require(not reads.stale.value, f"{reads.stale.value} reads lacked an accepted event")
        box.cluster.check()
    finally:
        process.kill()
        process.join()
