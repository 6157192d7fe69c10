"""Store processes, with a copy manager behind real links as their leader."""

import asyncio
import multiprocessing
import shutil
import socket
from random import Random

import pytest
from msgspec import structs

from tests.ports import free_addresses
from wattlease.control.copies.manager import CopyManager
from wattlease.daemons.store import run_store
from wattlease.ledger.records import JobRecord, State
from wattlease.model.copies import FromStore, first_number
from wattlease.model.jobs import JobSpec, Manifest, ShardKey
from wattlease.model.site import Controller, Relay, Server, Site, Store
from wattlease.security.keys import ClusterKey
from wattlease.shards.shipper import StoreShipper
from wattlease.system import clock
from wattlease.system.logs import Log
from wattlease.transport.links import Links
from wattlease_lab.driver import shard_survey

NUMBER = first_number(1) + 1


class Cluster:
    def __init__(self, root):
        leader, *others = free_addresses(4)
        self.site = Site(
            "test",
            (),
            (),
            (Server("gpu", "", "", "", ""),),
            (Controller("leader", leader, ""),),
            (Relay("relay", ""),),
            tuple(Store(name, address, name) for name, address in zip("abc", others, strict=True)),
        )
        self.key = ClusterKey.new("test")
        self.folders = {name: root / name for name in "abc"}
        self.job = JobRecord("job", 1, JobSpec("w"), state="running", token=1)
        self.processes = {}

    def start(self, name):
        arguments = self.site, self.key.issue(self.site, "store", name), self.folders[name]
        process = multiprocessing.get_context("spawn").Process(target=run_store, args=arguments)
        self.processes[name] = process
        process.start()

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].join()

    async def lead(self):
        self.links = Links(
            self.key.issue(self.site, "controller", "leader"),
            {"store": FromStore},
            lambda store, message: self.copy_manager.receive(store, message, clock.now()),
            Log("leader"),
        )
        state = State(jobs={1: self.job}, last_job=1)
        self.copy_manager = CopyManager(
            self.site, state, 1, self.links.send, self.relocate, Random(1), clock.now()
        )
        await self.links.listen(self.site.controllers[0].address)

    def commit(self, shard):
        self.job.checkpoint = Manifest(NUMBER, 1, 0.0, (shard,))
        self.copy_manager.changed(self.job, clock.now())

    def relocate(self, moves):
        self.commit(structs.replace(self.job.checkpoint.shards[0], stores=moves[0].stores))

    async def until(self, condition):
        async with asyncio.timeout(60):
            while not condition():
                self.copy_manager.tick(clock.now(), yielding=False)
                await asyncio.sleep(0.1)


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    for name in cluster.folders:
        cluster.start(name)
    yield cluster
    for name in cluster.processes:
        cluster.kill(name)


@pytest.mark.main_job
def test_a_wiped_store_is_made_good_and_a_fence_outlives_a_kill(cluster, tmp_path):
    (tmp_path / "job").mkdir()
    (tmp_path / "job" / "state").write_text("step 7")
    shipper = StoreShipper(cluster.site, cluster.key.issue(cluster.site, "agent", "gpu"))

    async def upload(number, stores=("a", "b")):
        transfer = shipper.upload(ShardKey(1, number, 0), 1, str(tmp_path / "job"), stores)
        await asyncio.to_thread(transfer.wait, 60)
        return transfer

    async def story():
        await cluster.lead()
        copy_manager, job = cluster.copy_manager, cluster.job
        await cluster.until(
            lambda: not copy_manager.unsurveyed() and all(copy_manager.up(clock.now()).values())
        )
        first = await upload(NUMBER)
        await cluster.until(lambda: copy_manager.vouches(first.shard, first.boots, clock.now()))
        cluster.commit(first.shard)
        cluster.kill("b")
        shutil.rmtree(cluster.folders["b"])
        cluster.start("b")
        await cluster.until(lambda: len(shard_survey.holders(cluster.folders, 1, NUMBER, 1)) == 2)
        job.token = 2
        copy_manager.changed(job, clock.now())
        await cluster.until(
            lambda: copy_manager.fenced(job, clock.now()) and copy_manager.up(clock.now())["a"]
        )
        cluster.links.close()
        cluster.kill("a")
        cluster.start("a")
        await cluster.until(lambda: listening(cluster.site.stores[0].address))
        assert (await upload(NUMBER + 1, ("a",))).fenced

    asyncio.run(story())
    cluster.processes["a"].terminate()
    cluster.processes["a"].join(30)
    assert cluster.processes["a"].exitcode == 0


def listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0
