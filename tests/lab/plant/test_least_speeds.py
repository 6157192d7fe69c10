"""The plant's count of jobs that run slower than their least speed."""

import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec, start
from tests.lab.plant.test_spread_jobs import SpreadSite
from tests.lab.scenario.test_schema import JOBS
from wattlease_lab.plant.record import merge_samples

TRUTH = {"speed_caps_w": {("flat", 0.7): 500.0}}


def service(servers=2, **keys):
    rig = Rig(spec(servers, least_speed=0.7), truth=TRUTH, pause_settle_s=0, **keys)
    rig.run(3)
    return rig


def counts(rig, seconds):
    return [rig.run(0.05).jobs_too_slow for _ in range(round(seconds * 20))]


def test_only_a_site_with_such_a_job_has_the_column():
    assert "jobs_too_slow" not in Rig(spec()).plant.header
    rig = service()
    assert rig.plant.header.endswith("hall1_w,jobs_too_slow")
    assert rig.run(0).row().endswith(",900.0,0")


@pytest.mark.parametrize(("speed", "too_slow"), [(0.685, 0), (0.675, 1)])
def test_a_job_may_be_two_hundredths_under(speed, too_slow):
    rig = service()
    rig.servers[1].set_share(speed ** (1 / 1.05))
    assert rig.run(3).jobs_too_slow == too_slow


def test_it_goes_by_the_mean_of_two_seconds():
    rig = service()
    rig.servers[0].pause()
    assert counts(rig, 1) == [0] * 12 + [1] * 8  # Stopped for over 0.64 s.
    rig.servers[0].resume()
    assert counts(rig, 2)[::10] == [1, 1, 1, 0]


def test_a_save_excuses_it_for_two_seconds_and_no_longer():
    rig = service()
    rig.servers[0].set_share(0.2)
    rig.servers[1].set_moving(True)
    assert not any(counts(rig, 5))
    rig.servers[1].set_moving(False)
    assert counts(rig, 2.5).index(1) == approx(40, abs=1)


def test_a_start_excuses_it_until_two_seconds_after_its_last_rank():
    rig, job = Rig(truth=TRUTH), spec(2, least_speed=0.7)
    rig.servers[0].set_share(0.2)
    rig.servers[0].launch(start(1, job))
    assert not any(counts(rig, 5))
    rig.servers[1].launch(start(1, job, rank=1))
    assert counts(rig, 2.5).index(1) == approx(40, abs=1)


def test_the_next_job_on_its_servers_is_not_held_to_it():
    rig = service(1)
    assert rig.plant.speed_caps_w().tolist() == [500, 0]
    rig.servers[0].stop("done")
    rig.servers[0].launch(start(2, spec()))
    rig.servers[0].set_share(0.2)
    assert not any(counts(rig, 5))
    assert not rig.plant.speed_caps_w().any()


def test_the_counts_of_separate_plants_add_up():
    rigs = service(), service()
    for rig in rigs:
        rig.servers[0].pause()
    (merged,) = merge_samples([[rig.run(3)] for rig in rigs], [])
    assert merged.jobs_too_slow == 2


def test_a_scenarios_least_speed_reaches_the_job_and_its_cap_keeps_that_speed():
    site = SpreadSite(others=JOBS + "count = 1\nleast_speed = 0.88")
    job = site.genesis.running[-1]
    cap_w = site.plant.speed_caps_w()[job.servers[0]]
    assert (job.spec.least_speed, cap_w) == (0.88, approx(100 + 800 * 0.9**2))
