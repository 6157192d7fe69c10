"""What the driver sends, injects and writes down, seen on the simulated back end."""

import pytest
from msgspec.structs import replace

from tests.lab.backends.simulated.sites import offer, site
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.record import EventAnswer, EventCancelSent, EventSent, FaultLine, StatusRead
from wattlease_lab.scenario.schema import ScenarioFault


def record_of(duration_s, **tables):
    run = Run(SimPlan(replace(site(6, **tables), duration_s=duration_s)))
    run.play()
    return run.record


def test_an_offer_takes_over_its_events_notice_faults_and_cancel():
    record = record_of(
        6,
        events=(offer("e", 1, 2, 20, notice_s=0.5, cancel_s=5),),
        faults=(ScenarioFault("kill", "store", on_accept="e", for_s=1),),
    )
    first, taken = record.lines(EventSent)
    refusal, acceptance = record.lines(EventAnswer)
    assert first.start_s == pytest.approx(1.5)
    assert (taken.id, taken.t_s, taken.drop_mw) == ("e-offer", refusal.t_s, refusal.feasible_mw)
    assert taken.start_s == pytest.approx(refusal.t_s + 0.5, abs=1e-5)
    times_s = [line.t_s for line in record.lines(FaultLine)]
    assert times_s == pytest.approx([acceptance.t_s, acceptance.t_s + 1])
    (cancel,) = record.lines(EventCancelSent)
    assert (cancel.id, cancel.t_s) == ("e-offer", pytest.approx(5))


def test_a_refused_event_fires_no_fault_and_is_not_cancelled():
    event = replace(offer("e", 1, 2, 20, cancel_s=2), take_offer=False)
    record = record_of(3, events=(event,), faults=(ScenarioFault("kill", "store", on_accept="e"),))
    assert [answer.result for answer in record.lines(EventAnswer)] == ["refused"]
    assert [*record.lines(FaultLine), *record.lines(EventCancelSent)] == []


def test_a_fault_for_the_leader_waits_for_the_next_one():
    faults = (ScenarioFault("cut", "leader", at_s=1), ScenarioFault("kill", "leader", at_s=1))
    first, second = record_of(4, faults=faults).lines(FaultLine)
    assert len({*first.names, *second.names}) == 2
    assert second.t_s > first.t_s


def test_status_is_read_from_each_controller_and_failed_reads_are_left_out():
    record = record_of(4, faults=(ScenarioFault("kill", "follower", at_s=2),))
    (fault,), reads = record.lines(FaultLine), record.lines(StatusRead)
    before = {read.controller for read in reads if read.t_s < 2}
    assert len(before) == 3
    assert {read.controller for read in reads if read.sent_s > 2} == before - set(fault.names)
