"""A site stands by a quote to its fleet for longer than by an offer of its own."""

from tests.control.jobs.test_power_off import half_empty
from tests.fleet.live import LiveFleet
from wattlease.model import api
from wattlease.model.jobs import JobSpec
from wattlease.model.shares import QUOTE_LIFE_S


def test_the_next_leader_starts_no_job_while_a_quote_may_stand():
    fleet = LiveFleet(idle=2)
    assert fleet.ask(api.GetOffer()).firm
    lapses_s = fleet.world.t_s + QUOTE_LIFE_S - 0.2
    fleet.ask(api.SubmitJob("late", JobSpec("work", servers=2, pause="never")), 0)
    fleet.sites[0].leader().kill()
    fleet.wait(lapses_s - fleet.world.t_s)
    assert fleet.ask(api.GetJob("late"), 0).state == "queued"
    fleet.wait(10)
    assert fleet.ask(api.GetJob("late"), 0).state == "running"


def test_no_server_is_turned_on_while_a_quote_stands():
    live = half_empty()
    event = live.take_offer("e", 100, hold_s=3600)
    live.wait(105)
    off = live.snapshot().off.sum()
    assert off == 5
    live.ask(api.CancelEvent(event.id))
    live.leader.arrivals.quoted(live.snapshot().now + QUOTE_LIFE_S)
    live.wait(QUOTE_LIFE_S - 0.2)
    assert live.leader.server_table.switches.dark.sum() == off
    live.wait(15)
    assert not live.leader.server_table.switches.dark.any()
