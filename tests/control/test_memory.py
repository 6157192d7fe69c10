"""What one leader has done or seen, and its successor must not forget."""

import re

from tests.control.jobs.test_other_scheduler import SLURM, book_with_room, report
from tests.control.jobs.test_power_off import half_empty
from tests.control.live import LiveSite
from wattlease.control import memory
from wattlease.model import api
from wattlease.model.ports import DeviceError
from wattlease_lab.scenario.schema import JobGroup


def change_leader(live):
    term = live.leader.term
    live.cluster.leader().kill()
    live.wait(2.5)
    assert live.leader.term > term


def test_the_room_that_one_leader_granted_is_not_granted_again_by_the_next():
    live = LiveSite(sections=SLURM, jobs=(JobGroup("work", 10),))
    report(live)
    book_with_room(live, 0.004)
    granted = [live.ask(api.ReserveStart("work", 1)).granted for _ in range(8)]
    assert granted[0] and not granted[-1]
    change_leader(live)
    report(live)
    assert not live.ask(api.ReserveStart("work", 1)).granted
    live.wait(12)
    report(live)
    assert live.ask(api.ReserveStart("work", 1)).granted, "the unused grants have lapsed"


def test_a_server_that_failed_to_power_off_is_not_counted_on_by_the_next_leader():
    def refuse():
        raise DeviceError("no such unit")

    live = half_empty()
    for server in live.cluster.servers:
        server.agent.hardware.shut_down = refuse
    live.take_offer("e", 200)
    live.wait(170)
    live.ask(api.CancelEvent("e"))
    live.wait(60)
    failed, offered_mw = (
        live.status().failed_shutdowns,
        live.event("?", 200, drop_mw=99).feasible_mw,
    )
    assert len(failed) == 5
    change_leader(live)
    assert sorted(live.status().failed_shutdowns) == sorted(failed)
    assert live.event("??", 200, drop_mw=99).feasible_mw < 1.05 * offered_mw


def acting_site():
    live = half_empty()
    live.take_offer("e", 10, notice_s=100, hold_s=3600)
    while "e" not in live.leader.commitments.acting:
        live.wait(0.05)
    live.wait(0.05)
    return live


def test_the_next_leader_acts_for_an_event_before_it_has_heard_from_any_server():
    live = acting_site()
    live.cluster.leader().kill()
    while not (live.cluster.leader() and live.leader):
        live.wait(0.001)
    assert not live.leader.ready
    assert (
        list(live.leader.commitments.acting)
        == list(live.leader.ledger.state.memory.acting)
        == ["e"]
    )


def test_nothing_is_remembered_of_an_event_that_has_been_put_off():
    live = acting_site()
    assert live.ask(api.AmendEvent("e", 1, start=live.world.calendar(50_000))).accepted
    change_leader(live)
    assert not live.leader.commitments.acting
    live.wait(200)
    assert live.status().servers.off == 0


def test_the_next_leader_offers_no_more_reserve_from_a_baseline_that_an_event_has_lowered():
    live = LiveSite()
    live.take_offer("e", 2, hold_s=20)
    live.wait(20)
    while live.leader.history.held.any():
        live.wait(0.1)
    live.wait(1.2)
    before_mw = live.ask(api.GetReserveOffer()).firm[-1].firm_mw
    live.cluster.leader().kill()
    while not (live.cluster.leader() and live.leader and live.leader.settled):
        live.wait(0.05)
    after_mw = live.ask(api.GetReserveOffer()).firm[-1].firm_mw
    live.wait(15)
    whole_mw = live.ask(api.GetReserveOffer()).firm[-1].firm_mw
    assert max(before_mw, after_mw) < whole_mw / 2


def parts_of(part, seen):
    """The names of the classes of the leader's parts. A frozen value holds nothing to hand on."""
    kind = type(part)
    frozen = getattr(getattr(kind, "__dataclass_params__", None), "frozen", False)
    ours = kind.__module__.startswith("wattlease.control") and hasattr(part, "__dict__")
    if ours and not frozen and id(part) not in seen and not kind.__name__.startswith("_"):
        seen.add(id(part))
        yield kind.__name__
        if f"`{kind.__name__}.*`" not in memory.__doc__:
            for each in vars(part).values():
                yield from parts_of(each, seen)


def test_it_is_written_down_what_becomes_of_every_part_of_a_leader():
    listed = set(re.findall(r"`(\w+)(?:\.\*)?`", memory.__doc__))
    parts = set(parts_of(LiveSite(4).leader, set()))
    assert len(parts) > 30 and parts - listed == set()
