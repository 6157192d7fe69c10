import pytest

from tests.control.power.test_gaps import by_phase
from tests.control.ramp.test_after_the_window import steepest_after_w, take_whole_offer, wait_until
from tests.control.ramp.test_worst_gap import FITS_W, mixed_site
from tests.known.marks import known, setting_up

pytestmark = [pytest.mark.full, pytest.mark.virtual]


@known("room is kept for a gap of 5% of the servers, and nothing bounds how many jobs end at once")
def test_the_ramp_limit_holds_when_the_jobs_of_15_servers_of_one_phase_finish():
    with setting_up():
        live = mixed_site(FITS_W, gpus=80)
        _, end_s = take_whole_offer(live)
        wait_until(live, end_s - 6)
        names = [job.servers[0] for job in by_phase(live) if job.spec.workload == "work"]
        plant, site = live.cluster.plant, live.cluster.site
        for name in names[:15]:
            plant._vacate(plant._board.column(site.index_of[name]), "done", live.world.now)
        live.wait(10)
    assert steepest_after_w(live, end_s - 6) <= FITS_W
