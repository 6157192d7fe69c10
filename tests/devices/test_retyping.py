"""A server's devices follow the type that the log gives it."""

from contextlib import closing

from msgspec.structs import replace

from tests.daemons.rig import small_site
from tests.devices.fakes import FakeServer, eventually
from tests.devices.sites import CHIPS, CPU, GPU
from wattlease.daemons.assignments import AssignmentFile
from wattlease.devices.factory import open_power
from wattlease.model.roster import Assignment


def test_a_server_that_has_become_a_gpu_server_caps_its_gpus(tmp_path):
    server, types = FakeServer(), CHIPS["types"] | {"cpu": {"rapl": "cap", "rest_w": "100W"}}
    free_w = sum(server.gpu_limits_w)
    with closing(open_power({"devices": {"types": types}}, CPU, "n0", server.machine)) as power:
        AssignmentFile(tmp_path, power.follow).write(
            replace(Assignment.of(small_site(), 0), kind=GPU)
        )
        power.set_cap(GPU.min_cap_w)
        assert eventually(lambda: sum(server.gpu_limits_w) < free_w / 2)
