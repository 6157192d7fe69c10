"""A cluster as the adapters of the grid's protocols see it, and what else their tests share."""

import asyncio
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from functools import cache
from pathlib import Path

import trustme
from msgspec.structs import replace

from tests.api.fakes import STANDING, STATUS
from wattlease.api.errors import ApiError
from wattlease.config import sitefile
from wattlease.model.api import PlanLimits
from wattlease.model.standing import StandingLimitRequest
from wattlease.model.standing_views import LimitReceipt, LimitView
from wattlease.system.logs import Log

FLOOR_MW, DEADLINE_S = 20, 4
PATIENCE_S = 60


def until(condition):
    give_up_at = time.monotonic() + PATIENCE_S
    while not (found := condition()):
        assert time.monotonic() < give_up_at, "it never happened"
        time.sleep(0.02)
    return found


@cache
def _site():
    return sitefile.load(Path(__file__).parents[2] / "examples/site.toml")


def site_with(**sections):
    return replace(_site(), sections=sections)


def certify(folder, *names):
    """Writes `ca.pem`, and a certificate and key for each name, good for loopback too."""
    authority = trustme.CA()
    authority.cert_pem.write_to_path(folder / "ca.pem")
    for name in names:
        leaf = authority.issue_cert(name, "127.0.0.1")
        leaf.cert_chain_pems[0].write_to_path(folder / f"{name}.pem")
        leaf.private_key_pem.write_to_path(folder / f"{name}.key")
        (folder / f"{name}.key").chmod(0o600)


@contextmanager
def running(work):
    """Runs an adapter in a thread, and raises what it raised."""
    stop = threading.Event()

    async def main():
        task = asyncio.create_task(work())
        await asyncio.to_thread(stop.wait)
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task

    with ThreadPoolExecutor(1) as pool:
        ended = pool.submit(asyncio.run, main())
        try:
            yield
        finally:
            stop.set()
            ended.result()


class Lines(list):
    def __init__(self):
        self.log = Log("test", lambda line: self.append(json.loads(line)))

    def of(self, event):
        return [line for line in self if line["event"] == event]


class LimitCluster:
    """Stands in for `AsyncClient`. It has the standing limits `site` and `hall`."""

    def __init__(self, calendar=time.time):
        self.calendar = calendar
        self.figures = {"power_mw": 31.9}
        self.latest = {"site": None, "hall": None}
        self.taken = []
        self.plans = dict.fromkeys(self.latest, (None, ()))
        self.turn = 0
        self.check_ins, self.adapter = 0, None
        self.sent_at = None
        self.error = None
        self.loses_answers = False
        self.asked, self.commits = threading.Event(), threading.Event()
        self.commits.set()

    def now(self):
        return datetime.fromtimestamp(self.calendar(), UTC)

    def limit_mw(self, id="site"):
        return self.latest[id] and self.latest[id].limit_mw

    def take(self, id, limit_mw, number):
        firm_mw = None if limit_mw is None else max(limit_mw, FLOOR_MW)
        self.latest[id] = LimitView(number, limit_mw, firm_mw, self.now(), self.now(), "grid")
        self.taken.append(limit_mw)

    def set_by_hand(self, limit_mw):
        self.take("site", limit_mw, self.latest["site"].number + 1 if self.latest["site"] else 1)

    async def warm(self):
        pass

    async def status(self):
        if self.error:
            raise self.error
        standing = [self._view(id) for id in self.latest]
        return replace(STATUS, at=self.now(), standing_limits=standing, **self.figures)

    def _view(self, id):
        terms = StandingLimitRequest(id, FLOOR_MW, DEADLINE_S, hall={"hall": "hall0"}.get(id))
        latest, owed_mw = self.latest[id], self.limit_mw(id)
        view = replace(STANDING, id=id, request=terms, latest=latest, owed_mw=owed_mw)
        return replace(view, adapter=self.adapter, turn=self.turn, plan_number=self.plans[id][0])

    async def standing_limit(self, id):
        if self.error:
            raise self.error
        return replace(self._view(id), plan=self.plans[id][1])

    async def plan_limits(self, id, number, limits):
        if self.error:
            raise self.error
        self.plans[id] = number, PlanLimits(id, number, tuple(limits)).limits
        return self._view(id)

    async def check_in(self, id, adapter):
        if self.error:
            raise self.error
        self.check_ins, self.adapter = self.check_ins + 1, adapter
        return self._view(id)

    async def set_limit(self, id, limit_mw, *, number, sent_at, mandatory):
        self.asked.set()
        while not self.commits.is_set():
            await asyncio.sleep(0.01)
        if self.error:
            raise self.error
        if limit_mw is not None and limit_mw < FLOOR_MW and not mandatory:
            raise ApiError("invalid", "under the floor")
        if self.latest[id] is None or number > self.latest[id].number:
            self.take(id, limit_mw, number)
            self.sent_at = sent_at
        if self.loses_answers:
            raise ApiError("unavailable", "no answer")
        latest = self.latest[id]
        accepted = latest.number == number and not latest.by_default
        if accepted and latest.limit_mw != limit_mw:
            raise ApiError("conflict", "another limit has that number")
        return LimitReceipt(id, number, "accepted" if accepted else "superseded", latest)
