import asyncio
from contextlib import ExitStack

from msgspec.structs import replace

from tests.daemons.rig import on_loop
from tests.daemons.test_controller import Cluster
from wattlease.model.api import GetStatus
from wattlease.persistence import genesis


@on_loop
async def test_a_bad_address_that_is_already_in_the_log_stops_no_controller(tmp_path):
    failures = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: failures.append(context))
    with ExitStack() as stack:
        cluster = Cluster(stack, tmp_path)
        *good, last = cluster.site.controllers
        logged = replace(cluster.site, controllers=(*good, replace(last, address="no-port")))
        folders = {node.name: tmp_path / node.name for node in logged.controllers}
        genesis.create_logs(logged, "id", folders)
        for index in range(3):
            await cluster.start(cluster.site, index)
        await cluster.ready()
        assert isinstance(await cluster.follower().request(GetStatus(), "reader"), bytes)
    assert failures == []
