"""A booked drop's fall in load is priced truly, and what is unsure of it decides no verdict."""

import pytest
from msgspec.structs import replace

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import WORK
from tests.ledger.test_ledger import NOON, apply
from tests.ledger.test_verdicts import accepted, at, read, verdict, watched
from wattlease.control.metering.judge import Judge
from wattlease.ledger import entries
from wattlease.ledger.records import StartLoad, State
from wattlease.ledger.state import Ledger
from wattlease.model import api
from wattlease_lab.scenario.schema import JobGroup

SURE = StartLoad(NOON, [])


@pytest.mark.parametrize(
    ("power_w", "load", "found_w", "unheard_w", "expected"),
    [
        (58, SURE, 0, 0, "kept"),
        (61, SURE, 0, 0, "unknown"),
        (70, SURE, 0, 0, "missed"),
        (70, replace(SURE, unsure_w=20), 0, 0, "unknown"),
        (110, replace(SURE, unsure_w=200), 0, 0, "missed"),
        (58, replace(SURE, unread=True), 0, 0, "unknown"),
        (55, SURE, 2, 2, "kept"),
        (55, SURE, 8, 0, "unknown"),
        (55, SURE, 0, 8, "unknown"),
    ],
)
def test_a_target_of_100_w_whose_load_fell_by_40(power_w, load, found_w, unheard_w, expected):
    answered = accepted()
    answered.event.asked_at = at(-60)
    ledger = apply(Ledger(State()), answered, entries.EventRebased("e", 40))
    judge, points = Judge(ledger.state.events["e"], load), read(range(33), power_w)
    judge.allow_for_falls(found_w, unheard_w)
    apply(ledger, watched(points, judgement=judge.weigh(points, last=True)))
    assert verdict(ledger) == expected


def held_before_its_start(live):
    live.event("e", 10, hold_s=300, notice_s=60, drop_mw=0.02)
    live.event("now", 10, hold_s=100, drop_mw=0.015)
    live.wait(20)


def test_jobs_that_end_in_a_held_hall_count_at_what_they_drew():
    light, heavy = replace(WORK, true_busy_w=5200), replace(WORK, name="heavy", true_busy_w=7000)
    live = LiveSite(workloads=(light, heavy), jobs=(JobGroup("work", 10), JobGroup("heavy", 10)))
    held_before_its_start(live)
    for job in [x for x in live.cluster.genesis.running if x.spec.workload == "work"][:4]:
        live.ask(api.CancelJob(job.id))
    live.wait(45)
    assert live.ask(api.GetEvent("e")).fallen_mw == pytest.approx(4 * 0.00405, rel=0.05)


def test_load_of_no_known_job_that_ends_in_a_held_hall_is_a_fall():
    stray = JobGroup("work", 3, registered=False, work_s=30)
    live = LiveSite(jobs=(JobGroup("work", 17), stray))
    held_before_its_start(live)
    live.wait(45)
    assert live.ask(api.GetEvent("e")).fallen_mw == pytest.approx(3 * 0.00495, rel=0.05)
