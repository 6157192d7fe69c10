from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


def test_a_site_is_not_steady_from_a_jobs_start_until_its_throttle_is_tried():
    live = LiveSite(4, jobs=(JobGroup("work", 0),))
    live.submit("new", pause="freeze")
    steady = False
    for _ in range(300):
        steady |= live.state("new") == "running" and live.status().steady
        if tried := live.cluster.plant.throttles().min() < 1:
            break
        live.wait(0.05)
    assert tried, "it was never tried"
    assert not steady


def test_once_it_is_steady_the_offer_counts_the_new_jobs_throttles():
    live = LiveSite(4, jobs=(JobGroup("work", 0),))
    for number in range(4):
        live.submit(f"new{number}", pause="freeze")
    while "queued" in (status := live.status()).jobs or not status.steady:
        live.wait(0.05)
        assert live.world.t_s < 60
    assert live.snapshot().throttles.all()
