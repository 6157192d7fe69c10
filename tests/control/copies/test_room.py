"""The stores' room, as offers and status see it."""

import msgspec
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.control.simulated import SCENARIO, Simulated
from wattlease.cli.storage_text import room, storage_alarms
from wattlease.model import api
from wattlease.model.views import Status
from wattlease_lab.scenario.schema import JobGroup

JOBS, SIZE_GB = 8, 10


def site_with_room(room_gb):
    layout = replace(SCENARIO.site, byte_scale=1e-8)
    site = Simulated(site=layout, jobs=(JobGroup("work", JOBS, checkpoint_gb=SIZE_GB),))
    for store in site.cluster.stores:
        disk = store.disk
        disk.capacity_bytes = disk.used_bytes() + round(room_gb * disk.bytes_per_gb)
    site.world.run_for(10)
    return site


def test_an_offer_counts_on_parking_only_the_jobs_that_the_stores_have_room_for():
    sites = [site_with_room(jobs * SIZE_GB + 1) for jobs in (0, JOBS // 2, JOBS, 100)]
    none, half, exact, ample = (x.ask(api.GetOffer())["firm"][-1]["firm_mw"] for x in sites)
    assert none + 0.002 < half < exact - 0.002
    assert abs(exact - ample) < 0.0005


def test_a_first_checkpoint_does_not_take_the_room_that_promised_parking_needs():
    jobs = (JobGroup("work", JOBS, checkpoint_gb=SIZE_GB),)
    live = LiveSite(JOBS + 1, layout={"byte_scale": 1e-8}, jobs=jobs)
    for disk in (store.disk for store in live.cluster.stores):
        disk.capacity_bytes = disk.used_bytes() + round(85 * disk.bytes_per_gb)
    live.submit("large", checkpoint="api", checkpoint_gb=80, pause="never")
    live.wait(30)
    taken = live.take_offer("e", 120)
    live.ask(api.CheckpointJob("large"))
    live.assert_kept(taken)
    live.wait(120)
    assert live.ask(api.GetJob("large")).checkpoint


def test_status_shows_the_room_and_warns_before_it_is_gone():
    ample, short = (
        msgspec.convert(site_with_room(room_gb).ask(api.GetStatus()), Status)
        for room_gb in (90, 70)
    )
    assert (room(ample.storage), list(storage_alarms(ample))) == (
        "90.0 GB of checkpoints, with a store lost",
        [],
    )
    assert list(storage_alarms(short)) == [
        "The stores have room for 70.0 GB of checkpoints, and the running jobs declare 80.0 GB."
    ]
