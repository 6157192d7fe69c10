"""Stores that share a machine, stall, or stop."""

import pytest
from msgspec.structs import replace

from tests.control.copies.world import World
from wattlease.model.copies import FetchShard
from wattlease.model.jobs import Shard
from wattlease.store.memory import MemoryDisk


def test_copies_go_to_two_machines_and_no_others_are_acknowledged():
    world = World(halls="aaaa", hosts="1122")
    for _ in range(50):
        first, second, third, fourth = (
            x in ("s0", "s1") for x in world.copy_manager.choose(world.now)
        )
        assert first == fourth != second == third
    boots = world.stores["s0"].boot, world.stores["s1"].boot
    assert not world.copy_manager.vouches(Shard(1, b"", ("s0", "s1")), boots, world.now)


def test_a_slow_store_is_given_one_large_repair_at_a_time():
    world = World(halls="ab")
    world.site = replace(world.site, storage_gb_per_s=0.05)
    for _ in range(6):
        world.start()
    world.restart("s1", MemoryDisk())
    world._fetch = lambda *_: None  # None of them ends.
    world.elect()
    world.run(3)
    assert len({x.key for _, x in world.to_stores if isinstance(x, FetchShard)}) == 1


def test_either_of_the_first_choices_has_a_stand_in_in_its_own_hall():
    world = World(halls="aaaabbbb")
    for _ in range(50):
        first, second, third, fourth = (x < "s4" for x in world.copy_manager.choose(world.now))
        assert first == fourth != second == third


def test_a_checkpoint_that_is_on_one_machine_gets_a_copy_on_another():
    world = World(halls="aaaa", hosts="1122")
    job = world.start()
    shard = world.write(world.key(job), job.token, ("s0", "s1"))
    job.checkpoint, world.yielding = replace(job.checkpoint, shards=(shard,)), True
    world.elect()
    world.run(2)
    assert world.copy_manager.counts() == (1, 0)
    world.yielding = False
    world.run(5)
    assert job.checkpoint.shards[0].stores in (("s0", "s2"), ("s0", "s3"))
    assert world.copy_manager.counts() == (0, 0)


@pytest.mark.parametrize(("hosts", "room_gb"), [("11122", 1), ("1112", 0)])
def test_room_on_one_machine_is_no_room_for_two_copies(hosts, room_gb):
    world = World(halls="a" * len(hosts), hosts=hosts)
    for disk, size_gb in zip(world.disks.values(), (10, 10, 10, 1, 1), strict=False):
        disk.capacity_bytes = size_gb * 10**9
    world.run(1)
    assert world.copy_manager.room_gb(world.now) == room_gb


def test_a_stalled_store_is_the_last_choice_but_still_one():
    world = World(halls="abc")
    world.disks["s0"].hung = True
    world.run(1)
    assert {world.copy_manager.choose(world.now)[2] for _ in range(20)} == {"s0"}


def test_a_repair_whose_store_hangs_goes_to_another():
    world = World(halls="aaaa")
    job = world.start()
    lost, kept = job.checkpoint.shards[0].stores
    world.down.add(lost)
    orders = []
    while not orders:
        world.run(0.05)
        orders = [name for name, message in world.to_stores if hasattr(message, "sources")]
    world.disks[orders[0]].hung = True
    world.run(15)
    assert world.least_copies() == 2
    assert set(job.checkpoint.shards[0].stores) == set(world.disks) - {lost, orders[0]} > {kept}


def test_a_store_whose_connection_closes_stops_counting_at_once():
    world = World(halls="abc")
    name = world.start().checkpoint.shards[0].stores[0]
    world.run(1)
    world.copy_manager.link_closed(name)
    assert (world.copy_manager.up(world.now)[name], world.copy_manager.counts()) == (False, (1, 0))
    world.run(0.5)
    assert (world.copy_manager.up(world.now)[name], world.copy_manager.counts()) == (True, (0, 0))


def test_a_store_never_shows_as_silent_while_its_copies_count():
    world = World(halls="abc")
    name = world.start().checkpoint.shards[0].stores[0]
    world.run(1)
    world.down.add(name)
    while world.copy_manager.up(world.now)[name]:
        world.run(0.05)
    assert world.copy_manager.counts() == (1, 0)
