"""Jobs that arrive faster than the ramp can launch them wait in the queue, and not on servers."""

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease_lab.scenario.schema import JobGroup


def test_a_flood_of_jobs_leaves_most_of_the_offer_and_starts_at_the_ramps_pace():
    live = LiveSite(150, jobs=(JobGroup("work", 50),), layout={"ramp_mw_per_s": 0.01})

    def offer_mw():
        return next(x.firm_mw for x in live.ask(api.GetOffer()).firm if x.deadline_s == 10)

    before_mw, offers_mw = offer_mw(), []
    spec = JobSpec("work", pause="freeze")
    live.ask_together([api.SubmitJob(f"new{number}", spec) for number in range(100)])
    for _ in range(75):
        live.wait(1)
        offers_mw.append(offer_mw())
    assert min(offers_mw) > 0.6 * before_mw
    jobs = live.ask(api.ListJobs(limit=1000)).items
    assert not [job for job in jobs if job.state == "queued" or job.action == "starting"]
