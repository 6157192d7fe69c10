"""Once an event has been said to have ended, no answer has it go on."""

from tests.control.live import LiveSite
from wattlease.control.events.views import event_view
from wattlease.model import api


def just_before_its_end(ahead_s):
    live = LiveSite(8)
    event = live.event("e", 2, hold_s=3, drop_mw=0.005)
    live.wait((event.end - live.world.calendar()).total_seconds() - ahead_s)
    return live


def states(live, count):
    """As each kind of read has it in turn."""
    seen = []
    for _ in range(count):
        status = live.status()
        seen += [status.events[0].state, "holding" if status.live_events["holding"] else "ended"]
        seen.append(live.ask(api.GetEvent("e")).state)
    return seen


def never_goes_back(seen):
    return seen == sorted(seen, key="ended".__eq__)


def test_status_is_not_reused_past_the_end_of_a_window():
    seen = states(just_before_its_end(0.04), 12)
    assert set(seen) == {"holding", "ended"} and never_goes_back(seen)


def test_an_event_holds_while_a_longer_hold_waits_for_the_disks():
    live = just_before_its_end(0.1)
    for controller in live.cluster.controllers:
        controller.least_disk_s = controller.slow_disk_s = 0.25
    live.send(api.AmendEvent("e", 1, hold_s=30))
    seen = []
    while (event := live.leader.ledger.state.events["e"]).revision == 0:
        seen.append(
            event_view(event, live.leader.commitments, live.cluster.leader().clock.read()).state
        )
        live.wait(0.01)
    assert set(seen) == {"holding"} and len(seen) > 12


def test_an_event_does_not_go_on_after_a_cancel_that_was_told_it_had_ended():
    live = just_before_its_end(0.05)
    live.cluster.network.cut.update(relay.name for relay in live.cluster.relays)
    live.send(api.AmendEvent("e", 1, hold_s=30, drop_mw=0.02, within_s=5))
    live.wait(0.1)
    answer = live.ask(api.CancelEvent("e"))
    live.cluster.network.cut.clear()
    live.wait(3)
    assert live.ask(api.GetEvent("e")).state == answer.state == "ended"
