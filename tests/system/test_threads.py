"""A daemon's threads may outlive its loop, and its last line must still say why it stopped."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
import uvloop
from msgspec import msgpack

from tests.daemons.rig import keyrings, on_loop, small_site, until
from wattlease.daemons.controller import ControllerDaemon
from wattlease.daemons.fleet import FleetDaemon
from wattlease.model.formats import FormatError
from wattlease.model.release import THIS
from wattlease.persistence import genesis
from wattlease.persistence.logdisk import LogDisk
from wattlease.persistence.logwriter import LogWriter
from wattlease.raft import HardState, Write
from wattlease.security.tokens import Tokens
from wattlease.system.threads import LoopInbox, in_pool


def writers():
    return {thread for thread in threading.enumerate() if thread.name == "log writer"}


@pytest.mark.parametrize("daemon", [ControllerDaemon, FleetDaemon])
@on_loop
async def test_a_controller_that_cannot_read_its_log_leaves_no_writer_behind(daemon, tmp_path):
    site, before = small_site(), writers()
    genesis.create_logs(site, "trial", {"c0": tmp_path}, msgpack.encode([THIS.newest + 1]))
    with closing(LogDisk(tmp_path)) as disk:
        with pytest.raises(FormatError, match="install a later release"):
            daemon(site, keyrings(site)["c0"], disk, Tokens())
        assert writers() <= before


@pytest.mark.parametrize("fails", [False, True])
def test_a_write_that_ends_after_the_loop_prints_nothing(fails, monkeypatch):
    began, synced, crashes, written = threading.Event(), threading.Event(), [], []
    monkeypatch.setattr(threading, "excepthook", crashes.append)

    class Disk:
        def write(self, writes):
            began.set()
            synced.wait()
            if fails:
                raise OSError("the file has been closed")

    async def abandon():
        writer = LogWriter(Disk(), written.append)
        writer.write(Write(1, HardState(), 0, None, 1, []))
        await until(began.is_set)
        return writer

    writer = uvloop.run(abandon())
    synced.set()
    writer.close()
    assert (crashes, written) == ([], [])


@on_loop
async def test_calls_are_made_on_the_loop_in_order_until_the_inbox_is_closed():
    inbox, made = LoopInbox(), []

    def note(number):
        made.append((number, threading.current_thread()))

    await asyncio.to_thread(lambda: [inbox.post(note, number) for number in (1, 2)])
    inbox.post(note, 3)
    inbox.close()
    inbox.post(note, 4)
    await asyncio.sleep(0)
    assert made == [(number, threading.current_thread()) for number in (1, 2)]


@on_loop
async def test_work_in_a_pool_gives_its_result_or_its_error_and_is_not_begun_once_cancelled():
    free, begun = threading.Event(), []
    with ThreadPoolExecutor(1) as pool:
        first = asyncio.create_task(in_pool(pool, free.wait))
        second = asyncio.create_task(in_pool(pool, lambda: begun.append(2)))
        await asyncio.sleep(0)
        second.cancel()
        await asyncio.wait([second])
        free.set()
        assert await first is True
        with pytest.raises(ZeroDivisionError):
            await in_pool(pool, lambda: 1 / 0)
    assert begun == []
