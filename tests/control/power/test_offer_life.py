from tests.control.live import LiveSite
from wattlease_lab.scenario.schema import JobGroup


def test_an_offer_is_accepted_for_two_seconds_though_a_job_is_submitted():
    live = LiveSite(jobs=(JobGroup("work", 12),))
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    live.submit("new", servers=8, pause="never")
    live.wait(1.8)
    assert live.event("e", 10, drop_mw=offer_mw).result == "accepted"


def after_a_job_has_ended_in_an_event():
    live = LiveSite()
    assert live.event("first", 2, hold_s=60, drop_mw=0.002).result == "accepted"
    live.wait(15)
    offer_mw = live.event("?", 10, drop_mw=99).feasible_mw
    live.end_jobs(2)
    live.wait(1.5)
    return live, offer_mw


def test_an_offer_stands_though_load_is_found_to_have_ended_since_its_baseline():
    live, offer_mw = after_a_job_has_ended_in_an_event()
    assert live.fallen_mw() > 0.009
    live.assert_kept(live.event("e", 10, drop_mw=offer_mw))


def test_asking_again_and_again_does_not_keep_an_old_offer_standing():
    live, offer_mw = after_a_job_has_ended_in_an_event()
    for number in range(4):
        live.event(f"again{number}", 10, drop_mw=99)
        live.wait(0.5)
    assert live.event("e", 10, drop_mw=offer_mw).result == "refused"
