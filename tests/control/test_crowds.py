"""No crowd of open events, and no outage to catch up on, makes a long step on the log's loop."""

from tests.control.live import LiveSite
from wattlease.control.metering import claims, trace_recorder
from wattlease.ledger import entries, traces
from wattlease.model import api

EVENTS = 120


def test_traces_catch_up_after_an_outage_in_small_steps_and_lose_nothing(monkeypatch):
    monkeypatch.setattr(traces, "ALL_POINTS", 150 * EVENTS)
    live = LiveSite(8)
    for n in range(EVENTS):
        live.event(f"e{n}", 10, hold_s=3600, notice_s=10, limit_mw=0.045)
    live.wait(30)
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(150)
    work, credited = {}, claims.credited

    def count(kind, amount):
        key = kind, live.world.now
        work[key] = work.get(key, 0) + amount

    def counted(weighed):
        count("claims", len(weighed))
        return credited(weighed)

    def on_entry(decide):
        def deciding(self, watched: entries.EventWatched):
            count("points", len(watched.points))
            decide(self, watched)

        return deciding

    recorder = trace_recorder.TraceRecorder
    monkeypatch.setattr(claims, "credited", counted)
    monkeypatch.setattr(recorder, "_decide", on_entry(recorder._decide))
    for controller in live.cluster.controllers:
        controller.revive()
    live.wait(25)
    most = {kind: max(n for (of, _), n in work.items() if of == kind) for kind, _ in work}
    assert most["points"] <= trace_recorder.POINTS_A_STEP
    assert most["claims"] <= trace_recorder.CLAIMS_A_STEP + EVENTS
    events = live.leader.ledger.open_events.values()
    assert min(event.points[-1].offset_s for event in events) > 180
    assert max(len(event.points) for event in events) <= 150
    assert live.ask(api.GetEvent("e0")).state == "holding"
