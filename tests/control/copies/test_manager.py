from collections import Counter

import pytest
from msgspec.structs import replace

from tests.control.copies.world import World, digest_of, site_with
from wattlease.model.copies import Synced
from wattlease.model.jobs import Shard, ShardKey
from wattlease.store.memory import MemoryDisk


def busy_world(**options):
    world = World(**options)
    for ranks in (1, 1, 2, 4, 8) * 8:
        world.start(ranks)
    world.run(1)
    return world


def halls_of(world, names):
    return {store.hall for store in world.site.stores if store.name in names}


def test_choices_span_halls_and_spread_evenly():
    world = World()
    choices = [world.copy_manager.choose(world.now) for _ in range(600)]
    assert all(len(set(names)) == 4 and len(halls_of(world, names[:2])) == 2 for names in choices)
    load = Counter(name for names in choices for name in names[:2])
    assert max(load.values()) - min(load.values()) <= 2


def test_one_hall_still_gives_two_stores():
    world = World(halls="aaa")
    assert len(set(world.copy_manager.choose(world.now))) == 3


def test_silent_and_full_stores_are_not_chosen():
    world = World(halls="abc")
    world.down.add("s0")
    world.disks["s1"].full = True
    world.run(3)
    assert world.copy_manager.choose(world.now) == ("s2",)
    assert world.copy_manager.up(world.now) == {"s0": False, "s1": True, "s2": True}


def test_a_receipt_counts_only_while_its_store_is_heard_in_the_same_boot():
    world = World()
    shard, boots = Shard(1, b"", ("s0", "s2")), (world.stores["s0"].boot, world.stores["s2"].boot)
    assert world.copy_manager.vouches(shard, boots, world.now)
    assert not world.copy_manager.vouches(shard, boots, world.now + 2)
    assert not world.copy_manager.vouches(Shard(1, b"", ("s0",)), boots[:1], world.now)
    assert not world.copy_manager.vouches(Shard(1, b"", ("s0", "s0")), boots[:1] * 2, world.now)
    assert not world.copy_manager.vouches(Shard(1, b"", ("s0", "other")), boots, world.now)
    world.restart("s2", MemoryDisk())
    world.run(0.5)
    world.copy_manager.receive("s2", Synced(1, 1, boots[1], (), True), world.now)
    assert not world.copy_manager.vouches(shard, boots, world.now)


def test_a_new_token_is_fenced_on_every_store_without_waiting_for_a_tick():
    world = busy_world()
    job = world.state.jobs[1]
    old = job.token
    world.next_token(job)
    assert not world.copy_manager.fenced(job, world.now)
    assert all(message.fences[0].token == job.token for _, message in world.to_stores[-6:])
    world.run(0.1)
    assert world.copy_manager.fenced(job, world.now)
    assert all(store.is_stale(1, old) for store in world.stores.values())


def test_a_dead_store_delays_a_start_briefly_and_is_fenced_on_its_return():
    world = busy_world()
    job = world.state.jobs[1]
    world.down.add("s0")
    world.next_token(job)
    world.elect()
    world.run(1)
    assert not world.copy_manager.fenced(job, world.now)
    world.run(1.5)
    assert world.copy_manager.fenced(job, world.now)
    world.restart("s0", MemoryDisk())
    world.run(1)
    assert world.stores["s0"].is_stale(1, job.token - 1)


def test_shards_go_only_once_a_newer_manifest_is_committed():
    world = World()
    job = world.start()
    under_way = ShardKey(1, world.next_number(), 0)
    world.write(under_way, job.token, ("s0",))
    world.copy_manager.audit(world.now)
    world.run(5)
    assert world.held_keys() == {world.key(job), under_way}
    world.checkpoint(job)
    world.checkpoint(job)
    world.run(1)
    assert world.held_keys() == {world.key(job)}


@pytest.mark.parametrize("ending", ["given up", "a new leader"])
def test_an_attempt_that_is_over_frees_its_shards_and_takes_no_more(ending):
    world = World()
    job = world.start(2)
    acknowledged, number = world.held_keys(), world.next_number()
    world.write(ShardKey(1, number, 0), job.token, ("s0", "s2"))
    world.down.add("s2")
    if ending == "given up":
        world.copy_manager.attempt_over(1, number)
    else:
        world.elect()
    later = ShardKey(1, world.next_number(), 0)
    world.write(later, job.token, ("s0",))
    world.run(3)
    world.restart("s2")
    world.run(1)
    assert world.held_keys() == acknowledged | {later}
    assert world.stores["s1"].admit_write(ShardKey(1, number, 1), job.token) == "superseded"


def test_a_failed_jobs_checkpoint_is_kept_repaired_and_counted_until_the_log_drops_it():
    world = World()
    job = world.start(3)
    job.state = "failed"
    world.copy_manager.changed(job, world.now)
    world.restart(job.checkpoint.shards[0].stores[0], MemoryDisk())
    world.elect()
    world.run(5)
    assert (world.least_copies(), world.copy_manager.view(0, world.now).kept_gb) == (2, 6e-9)
    world.finish(job)
    world.run(1)
    assert (world.held_keys(), world.copy_manager.view(0, world.now).kept_gb) == (set(), 0)


def test_a_repair_goes_to_the_same_hall_if_the_other_has_too_little_room():
    world = World(halls="aabb")
    lost = max(world.start().checkpoint.shards[0].stores)
    world.down.add(lost)
    world.disks["s2" if lost == "s3" else "s3"].capacity_bytes = 0
    world.run(30)
    assert (world.least_copies(), world.copy_manager.counts()) == (2, (0, 0))


def test_the_two_stores_with_most_room_are_always_among_the_choices():
    world = World(halls="aabbccdd")
    for name, disk in world.disks.items():
        disk.capacity_bytes = 10**9 if name in ("s0", "s1") else 1
    world.run(1)
    assert all({"s0", "s1"} <= set(world.copy_manager.choose(world.now)) for _ in range(50))


@pytest.mark.parametrize(
    ("free_gb", "down", "room_gb"),
    [
        ((10, 10, 10), (), 10),
        ((1, 10, 100), (), 1),
        ((4, 6, 8, 100), (), 9),
        ((0, 10, 100), (), 0),
        ((1, 10, 100), ("s0",), 10),
        ((10, 10, 10), ("s0", "s1"), 0),
    ],
)
def test_room_is_for_two_copies_with_the_roomiest_store_lost(free_gb, down, room_gb):
    world = World(halls="a" * len(free_gb))
    for disk, size_gb in zip(world.disks.values(), free_gb, strict=True):
        disk.capacity_bytes = size_gb * 10**9
    world.down.update(down)
    world.run(3)
    assert world.copy_manager.room_gb(world.now) == room_gb


@pytest.mark.parametrize("fault", ["stopped", "wiped"])
@pytest.mark.parametrize("term_s", [0.5, 6, 100])
def test_single_copies_are_counted_for_as_long_as_there_are_any(fault, term_s):
    world = busy_world()
    if fault == "stopped":
        world.down.add("s0")
        world.run(2.5)
    else:
        world.restart("s0", MemoryDisk())
        world.run(0.3)
    for step in range(1, 600):
        if step % round(term_s / 0.05) == 0:
            world.elect()
        single = [job for job in world.state.jobs.values() if world.least_copies(job) < 2]
        assert world.copy_manager.counts()[0] >= len(single)
        assert all(world.copy_manager.copies(job) == 1 for job in single)
        world.run(0.05)
    assert world.least_copies() == 2 or (fault, term_s) == ("stopped", 0.5)


def test_a_job_that_was_dropped_while_a_store_was_away_is_cleaned_up():
    world = busy_world()
    world.down.add("s0")
    for number in range(1, 40):
        world.finish(world.state.jobs[number])
        del world.state.jobs[number]
    world.run(1)
    world.elect()
    world.restart("s0")
    world.run(2)
    assert {key.job for key in world.held_keys()} == {40}
    assert list(world.disks["s0"].saved) == [40]


def test_replaying_every_old_message_deletes_nothing_newer():
    world = busy_world()
    world.elect()
    world.run(2)
    old = list(world.to_stores)
    for job in list(world.state.jobs.values()):
        world.checkpoint(job)
    world.start(4)
    for name in world.disks:
        world.restart(name)
    for name, message in reversed(old):
        world.stores[name].receive("deposed", message)
    assert world.least_copies() == 2


@pytest.mark.parametrize("new_leader", [False, True])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_store_back_on_a_bad_disk_is_made_good_by_all(disk, new_leader):
    world = busy_world()
    replacement = MemoryDisk() if disk == "empty" else world.disks["s0"].clone()
    for job in world.state.jobs.values():
        world.checkpoint(job)
    world.restart("s0", replacement)
    if new_leader:
        world.elect()
    assert world.least_copies() == 1
    world.run(4)
    assert (world.least_copies(), world.copy_manager.counts()) == (2, (0, 0))
    assert len(set(world.fetches)) == 6
    assert all(len(halls_of(world, shard.stores)) == 2 for _, shard in world.shards())
    assert world.held_keys() == {key for key, _ in world.shards()}


def test_a_corrupt_copy_is_replaced_once_repairs_stop_yielding():
    world = busy_world()
    job = world.state.jobs[1]
    world.yielding = True
    world.corrupt(job.checkpoint.shards[0].stores[0], world.key(job))
    world.run(3)
    assert (world.copy_manager.counts(), world.copy_manager.copies(job), world.fetches) == (
        (1, 0),
        1,
        [],
    )
    world.yielding = False
    world.run(2)
    assert (world.copy_manager.counts(), world.copy_manager.copies(job)) == ((0, 0), 2)
    assert (world.least_copies(), len(world.fetches)) == (2, 1)


def test_no_repair_begins_that_promised_parking_would_have_to_wait_for():
    world = busy_world()
    job = world.state.jobs[1]
    job.spec, world.needed_at = replace(job.spec, checkpoint_gb=1e5), world.now + 20
    world.corrupt(job.checkpoint.shards[0].stores[0], world.key(job))
    world.run(3)
    assert not world.fetches
    world.needed_at = world.now + 1e6
    world.run(2)
    assert world.copy_manager.copies(job) == 2


def test_a_restart_copies_nothing_and_a_long_silence_rehomes():
    world = busy_world()
    world.down.add("s0")
    world.run(15)
    world.restart("s0")
    world.run(10)
    assert world.fetches == []
    world.down.add("s0")
    world.run(25)
    assert (world.least_copies(), world.copy_manager.counts()) == (2, (0, 0))


def test_a_store_taken_out_of_the_site_is_rehomed():
    world = busy_world()
    world.down.add("s0")
    world.site = site_with(world.site.stores[1:])
    world.elect()
    world.run(5)
    assert world.least_copies() == 2


def test_a_shard_is_lost_while_both_its_stores_are_and_not_after():
    world = World()
    job = world.start()
    first, second = job.checkpoint.shards[0].stores
    world.down |= {first, second}
    world.run(25)
    assert (world.copy_manager.counts(), world.copy_manager.copies(job)) == ((0, 1), 0)
    world.restart(second)
    world.run(5)
    assert (world.least_copies(), world.copy_manager.counts()) == (2, (0, 0))


def test_a_copy_that_the_log_no_longer_names_can_save_a_shard():
    world = World()
    job = world.start()
    stores, key = job.checkpoint.shards[0].stores, world.key(job)
    stray = next(name for name in world.disks if name not in stores)
    world.disks[stray].blobs[key, digest_of(key)] = True
    for name in stores:
        world.restart(name, MemoryDisk())
    world.run(8)
    assert world.least_copies() == 2


@pytest.mark.parametrize("seed", range(25))
def test_random_faults_one_disk_at_a_time_lose_nothing(seed):
    world = busy_world(seed=seed)
    rng, old_disks = world.rng, {name: disk.clone() for name, disk in world.disks.items()}
    world.loss, world.repeat, world.delay_s = 0.15, 0.1, rng.choice([0.05, 0.4])
    for _ in range(3):
        name = rng.choice(list(world.disks))
        world.down.add(name)
        back_at = rng.choice([1, 5, 30])
        for second in range(back_at + 10):
            if second == back_at:
                world.restart(name, rng.choice([None, MemoryDisk(), old_disks[name].clone()]))
            job = rng.choice([job for job in world.state.jobs.values() if not job.finished])
            rng.choice([world.checkpoint, world.next_token, lambda _: world.start(2)])(job)
            if rng.random() < 0.1:
                world.finish(job)
            if rng.random() < 0.05:
                world.elect()
            world.run(1)
            assert world.least_copies() >= 1
        world.run(40)
        assert (world.least_copies(), world.copy_manager.counts()) == (2, (0, 0))
