"""A large site's round is done in pieces, and neither status nor the grid waits for its end."""

import pytest

from tests.control.live import DAY_S, LiveSite
from wattlease.control.leader import RELAYS_LOST_S
from wattlease.model import api
from wattlease.replication.pieces import MOST_CUT, OF_LAST, LongWork
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.slow_rounds import SlowRounds
from wattlease_lab.backends.simulated.world import LATENESS_S

pytestmark = pytest.mark.slow

PIECE_S = 0.05


class Large(SlowRounds):
    piece_s = (0.0, 0.0)


@pytest.fixture
def live():
    return LiveSite(parts=Parts(replica=Large))


def begin_slow_round(live):
    """It returns before the next piece's timer has rung, which would be ahead of any request."""
    core, seen = live.cluster.leader().core, live.leader.latest
    core.piece_s = PIECE_S, PIECE_S
    while live.leader.latest is seen:
        live.wait(LATENESS_S[0])
    assert core.long_work.under_way
    return core


def ask_the_leader(live, request):
    controller, outcomes = live.cluster.leader(), []
    controller.call(controller.life, controller.request, request, outcomes.append)
    return outcomes


def test_status_is_answered_between_two_pieces(live):
    core, seen = begin_slow_round(live), live.leader.latest
    outcomes = ask_the_leader(live, api.GetStatus())
    while not outcomes:
        live.wait(0.001)
    assert isinstance(outcomes[0], bytes)
    assert core.long_work.under_way and live.leader.latest is seen


def test_an_urgent_event_waits_only_for_the_piece_that_is_under_way(live):
    core = begin_slow_round(live)
    ask_the_leader(live, api.SubmitEvent(api.EventRequest("e", 2, 5, drop_mw=0.02)))
    live.wait(1.5 * PIECE_S)
    assert "e" in live.leader.commitments
    core.piece_s = Large.piece_s
    live.wait(0.5)
    live.assert_kept(live.ask(api.GetEvent("e")))


def test_a_leader_does_not_resign_for_want_of_the_digests_that_wait_for_its_round(live):
    term = live.leader.term
    core = begin_slow_round(live)
    core.piece_s = 0.25, 0.25
    live.wait(RELAYS_LOST_S)
    assert core.long_work.under_way
    live.wait(6)
    assert live.leader.term == term


def test_a_round_sees_neither_an_entry_nor_a_report_until_it_ends(live):
    core = begin_slow_round(live)
    heard, applied = live.leader.server_table.readings["heard"].copy(), core._applied_index
    index = core.node.propose(b"", live.cluster.leader().clock.read())
    live.wait(4 * PIECE_S)
    assert core.long_work.under_way and core.node.commit_index >= index
    assert core._applied_index == applied
    assert (live.leader.server_table.readings["heard"] == heard).all()
    live.wait(1)
    assert core._applied_index >= index
    assert (live.leader.server_table.readings["heard"] > heard).any()


def test_an_urgent_event_does_not_pay_for_the_time_that_far_ones_have_taken(live):
    controller, far = live.cluster.leader(), live.world.calendar(DAY_S)
    judge = live.leader.events.judge

    def slow_judge(request, *given):
        controller.compute(0.1 * (request.start == far))
        return judge(request, *given)

    live.leader.events.judge = slow_judge
    for number in range(40):
        request = api.EventRequest(f"far-{number}", 600, 60, drop_mw=99, start=far)
        ask_the_leader(live, api.SubmitEvent(request))
        live.wait(0.1)
    while not controller.busy_s:
        live.wait(0.001)
    ask_the_leader(live, api.SubmitEvent(api.EventRequest("e", 1, 5, drop_mw=0.02)))
    live.wait(0.15)
    assert "e" in live.leader.commitments


def test_an_answer_does_not_wait_for_the_five_percent_that_may_be_cut_off(live):
    live.wait(12)
    live.cluster.network.cut.update([live.cluster.servers[0].name])
    asked_s = live.world.t_s
    event = live.take_offer("e", 10, hold_s=5)
    assert live.world.t_s - asked_s < 0.3
    live.assert_kept(event)


def test_an_answer_does_not_wait_for_a_straggler_that_would_cap_itself_in_time(live):
    live.wait(12)
    live.cluster.network.cut.update(server.name for server in live.cluster.servers[:3])
    asked_s = live.world.t_s
    event = live.event("e", 10, hold_s=5, drop_mw=0.015)
    assert live.world.t_s - asked_s < 0.3
    live.assert_kept(event)


def test_a_flood_of_events_leaves_most_rounds_whole():
    work, cut = LongWork(), []
    for number in range(10 * OF_LAST):
        work.begin(iter([None] * 3), given_up=lambda number=number: cut.append(number))
        while work.busy:
            work.cut_short()
            work.go_on(0.0)
    assert 0 < len(cut) <= 10 * MOST_CUT


def test_a_stream_of_bookings_leaves_the_rounds_their_turns(live):
    sampled_s = live.leader.history.last_s
    for number in range(80):
        live.event(f"far-{number}", 600, notice_s=DAY_S + 3600 * number, drop_mw=0.01)
        live.wait(0.02)
    assert live.leader.history.last_s > sampled_s + 1


def test_slow_turns_of_the_loop_do_not_keep_digests_waiting_for_every_piece():
    work, heard_at = LongWork(), []
    work.begin(iter([None] * 10), given_up=None)
    work.afterwards(heard_at.append, 0.0)
    for turn in range(12):
        work.go_on(0.3 * turn)
    assert heard_at[0] < 1
