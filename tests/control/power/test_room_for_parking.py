from tests.control.live import LiveSite
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup


def test_a_first_checkpoint_does_not_take_the_room_that_parking_was_promised():
    live = LiveSite(7, jobs=(JobGroup("work", 6, checkpoint_gb=3),))
    live.submit("large", checkpoint="api", pause="freeze", checkpoint_gb=19)
    for disk in (store.disk for store in live.cluster.stores):
        disk.capacity_bytes = disk.used_bytes() + round(20 * disk.bytes_per_gb)
    live.settle(10)
    event = live.take_offer("e", 120, hold_s=5)
    live.ask(api.CheckpointJob("large"))
    live.assert_kept(event)
