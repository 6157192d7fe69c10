"""A client reads an event's seconds, and they hold the plant's true power."""

from datetime import UTC, datetime

from tests.control.live import LiveSite
from wattlease.judging.judge import Judge
from wattlease.judging.sums import summed_points
from wattlease.ledger.records import EventRecord
from wattlease.model import api


def test_the_seconds_outlive_a_leader_and_give_the_sites_own_verdict():
    live = LiveSite()
    answer = live.event("e", 5, hold_s=25, drop_mw=0.02)
    live.wait(15)
    live.cluster.leader().kill()
    live.assert_kept(answer)
    live.wait(30)
    page = live.ask(api.GetSeconds("e"))
    assert page.complete
    window = [x for x in page.runs if answer.due.timestamp() < x.first_s < answer.end.timestamp()]
    assert len(window) >= 20
    for run in window:
        true_mw = live.window_mw(*(datetime.fromtimestamp(run.first_s + s, UTC) for s in (-1, 1)))
        assert run.low_w <= true_mw.max() * 1e6
        assert run.high_w is None or true_mw.min() * 1e6 <= run.high_w
    event = EventRecord(answer.request, answer.start, 0.0, "", answer.target_mw * 1e6)
    points = summed_points([page.runs], answer.start, page.runs[0].first_s, page.next_s)
    ruling = Judge(event).weigh(points, last=True)
    assert not (ruling.missed or ruling.fell_short or ruling.unwatched)
    assert live.ask(api.GetSeconds("e", page.next_s)).runs == []
    assert live.ask(api.GetSeconds("other")).code == "not_found"
