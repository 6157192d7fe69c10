from contextlib import closing

from tests.devices.fakes import FakeServer, eventually
from tests.devices.sites import CHIPS, CPU, GPU
from tests.known.marks import known, setting_up
from wattlease.devices.factory import open_power


@known("the old type's devices are dropped with their limits as they are")
def test_a_server_that_is_retyped_lifts_the_caps_of_devices_that_it_no_longer_has():
    server, types = FakeServer(), CHIPS["types"] | {"cpu": {"rapl": "cap", "rest_w": "100W"}}
    free_w = sum(server.gpu_limits_w)
    power = open_power({"devices": {"types": types}}, GPU, "n0", server.machine)
    with closing(power), setting_up():
        power.set_cap(GPU.min_cap_w)
        assert eventually(lambda: not power.cap_pending())
        assert sum(server.gpu_limits_w) < free_w / 2
        power.follow(CPU)
        power.set_cap(CPU.peak_w)
        assert eventually(lambda: not power.cap_pending())
    assert sum(server.gpu_limits_w) == free_w
