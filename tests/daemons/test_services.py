import asyncio
import gc
import json
import signal
import socket
import ssl
import threading
from contextlib import closing, suppress

import pytest

from tests.daemons.rig import on_loop, until
from wattlease.daemons import metering
from wattlease.daemons.switching import MAX_AT_ONCE, SwitchPool
from wattlease.model.ports import DeviceError
from wattlease.persistence.logdisk import LogDiskError
from wattlease.persistence.logwriter import LogWriter
from wattlease.raft import HardState, Write
from wattlease.system.logs import Log
from wattlease.system.service import Ticker, run_service, start_task

LOG = Log("c0")


def write(number):
    return Write(number, HardState(), 0, None, 1, [])


class SlowDisk:
    def __init__(self, full_from=None):
        self.batches, self.synced, self.full_from = [], threading.Semaphore(0), full_from

    def write(self, writes):
        self.batches.append([each.id for each in writes])
        self.synced.acquire()
        if self.full_from in self.batches[-1]:
            raise OSError("No space left on device")


@on_loop
async def test_writes_that_wait_share_a_sync_and_are_reported_only_after_it():
    disk, written = SlowDisk(), []
    with closing(LogWriter(disk, written.append)) as writer:
        writer.write(write(1))
        await until(lambda: disk.batches)
        writer.write(write(2))
        writer.write(write(3))
        early = list(written)
        disk.synced.release(2)
        await until(lambda: 3 in written)
    assert (early, written, disk.batches) == ([], [1, 3], [[1], [2, 3]])


def test_a_full_disk_is_never_acknowledged_and_stops_the_daemon(capfd):
    disk, written = SlowDisk(full_from=1), []

    async def main(stop):
        with closing(LogWriter(disk, written.append)) as writer:
            writer.write(write(1))
            await until(lambda: disk.batches)
            writer.write(write(2))
            disk.synced.release(2)
            await stop.wait()

    with pytest.raises(LogDiskError, match="No space left"):
        run_service(LOG, main)
    assert (written, disk.batches) == ([], [[1]])
    assert json.loads(capfd.readouterr().err.splitlines()[-1])["event"] == "failed"


class BrokenCore:
    wake_at = 0.0

    def tick(self, now):
        raise RuntimeError("an invariant broke")


async def broken_task():
    raise RuntimeError("an invariant broke")


@pytest.mark.parametrize("begin", [lambda: Ticker(BrokenCore()), lambda: start_task(broken_task())])
def test_a_broken_invariant_stops_the_daemon(begin):
    async def main(stop):
        _kept = begin()
        await stop.wait()

    with pytest.raises(RuntimeError, match="an invariant broke"):
        run_service(LOG, main)


def test_a_peer_that_hangs_up_on_an_abandoned_handshake_stops_no_daemon(capfd):
    async def abandon(listener, turns):
        loop, tls = asyncio.get_running_loop(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        dial = loop.create_connection(asyncio.Protocol, *listener.getsockname(), ssl=tls)
        attempt = asyncio.create_task(dial)
        for _ in range(turns):
            await asyncio.sleep(0)
            with suppress(BlockingIOError), listener.accept()[0] as peer:
                peer.shutdown(socket.SHUT_RDWR)
        attempt.cancel()
        await asyncio.gather(attempt, return_exceptions=True)

    async def main(stop):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            for turns in range(6):
                await abandon(listener, turns)
        gc.collect()
        assert not stop.is_set()

    run_service(Log("c1"), main)
    assert "ConnectionResetError" in capfd.readouterr().err


def test_a_failed_reload_is_logged_and_the_daemon_goes_on_until_sigterm(capfd):
    tried = []

    def reload():
        tried.append(1)
        raise ValueError("a bad\nfile")

    async def main(stop):
        signal.raise_signal(signal.SIGHUP)
        await until(lambda: tried)
        assert not stop.is_set()
        signal.raise_signal(signal.SIGTERM)
        await stop.wait()

    run_service(LOG, main, reload)
    lines = [json.loads(line) for line in capfd.readouterr().err.splitlines()]
    assert [line["event"] for line in lines] == ["reload_failed", "stopped"]


class Bmcs:
    def __init__(self):
        self.busy = self.most_busy = 0
        self.turned_on = []

    async def is_on(self, server):
        self.busy += 1
        self.most_busy = max(self.most_busy, self.busy)
        await asyncio.sleep(0.01)
        self.busy -= 1
        if server == "n0":
            raise DeviceError("no route")
        return False

    async def turn_on(self, server):
        self.turned_on.append(server)


@on_loop
async def test_switches_are_read_a_few_at_a_time_and_one_out_of_reach_is_not_off():
    bmcs, answers = Bmcs(), {}
    with closing(SwitchPool(bmcs, answers.__setitem__, LOG)) as board:
        for at in range(100):
            board.read(f"n{at}")
        board.turn_on("n1")
        await until(lambda: len(answers) == 100)
    assert (answers["n0"], answers["n1"]) == (None, False)
    assert (bmcs.most_busy, bmcs.turned_on) == (MAX_AT_ONCE, ["n1"])


@on_loop
async def test_without_switches_every_server_is_out_of_reach():
    answers = {}
    with closing(SwitchPool(None, answers.__setitem__, LOG)) as board:
        board.read("n0")
        await until(lambda: answers)
    assert answers == {"n0": None}


@on_loop
async def test_a_failed_meter_reading_is_left_out():
    class Meter:
        poll_s, polls = 0.001, 0

        async def read_w(self):
            self.polls += 1
            if self.polls == 2:
                raise DeviceError("timed out")
            return self.polls

    readings = []
    task = start_task(metering.poll(Meter(), lambda: True, readings.append, LOG))
    await until(lambda: len(readings) >= 2)
    task.cancel()
    assert readings[:2] == [1, 3]
