"""What a job's owner is told of it."""

import pytest

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.jobs import MAX_SPEC_BYTES, ExitCheckpoint
from wattlease_lab.scenario.schema import JobGroup


def test_a_job_whose_throttle_is_being_timed_says_so():
    live, reasons = LiveSite(20, jobs=()), set()
    for number in range(12):
        live.submit(f"j{number}")
    for _ in range(120):
        live.wait(0.25)
        reasons |= {x.why for x in live.ask(api.ListJobs()).items if x.sliced}
    assert any("to measure what its cap or throttle gives" in why for why in reasons)


def test_a_job_that_a_booking_keeps_waiting_is_listed_as_held_back():
    live = LiveSite(20, jobs=(JobGroup("work", 12),))
    offer = live.event("all?", 10, 600, notice_s=600, drop_mw=99)
    limit_mw = offer.baseline_mw - offer.feasible_mw
    assert live.event("deepest", 10, 600, notice_s=600, limit_mw=limit_mw).result == "accepted"
    for number in range(8):
        live.submit(f"j{number}", pause="never")
    live.wait(10)
    waiting = {job.id for job in live.ask(api.ListJobs(state="queued")).items}
    held = {job.id: job.why for job in live.ask(api.ListJobs(affected=True)).items}
    assert waiting and all("deepest" in held.get(name, "") for name in waiting)


@pytest.mark.parametrize(
    ("spec", "code", "words"),
    [
        ({"command": ("x" * 1000,) * (MAX_SPEC_BYTES // 1000 + 1)}, "over_limit", "bytes"),
        (
            {"checkpoint": "exit", "on_exit": ExitCheckpoint(("f",), ("x",), "BOGUS")},
            "invalid",
            "not a signal",
        ),
    ],
)
def test_a_job_that_could_never_run_is_refused_at_once(spec, code, words):
    problem = LiveSite(2).submit("j", **spec)
    assert isinstance(problem, api.Problem)
    assert problem.code == code and words in problem.message
