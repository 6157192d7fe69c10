import threading
import time
from contextlib import closing
from types import SimpleNamespace

from tests.devices.fakes import eventually
from tests.devices.sites import GPU
from tests.devices.test_power import reads_under
from tests.known.marks import known, require
from wattlease.agent.capping import STUCK_AFTER, Capper
from wattlease.devices.power import ServerPower
from wattlease.model.timing import Ratings


@known("a cap that is still under way counts as taken")
def test_a_low_reading_from_before_a_cap_that_hangs_proves_nothing():
    back = threading.Event()
    control = SimpleNamespace(
        hung_calls=0, sample_s=600, draw_w=lambda: 2000, set_cap=lambda _: back.wait()
    )
    with closing(ServerPower(control, GPU, ())) as power:
        require(reads_under(power, 2001), "the meter gave no reading")
        capper = Capper(Ratings(), power)
        capper.set(2500, 0.0)
        time.sleep(1.0)
        for _ in range(STUCK_AFTER):
            capper.check(capper.settled_at)
        stuck = capper.stuck
        back.set()
        assert stuck and eventually(lambda: capper.check(capper.settled_at) or not capper.stuck)
