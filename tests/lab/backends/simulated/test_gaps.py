"""The ramp's one excuse is no wider than the manual says."""

import pytest

from tests.control.power.test_gaps import RAMP_W, by_phase, cut_as_slices_begin
from tests.control.power.test_spare_gangs import site_of_gangs
from wattlease.control.ramp.slice_keeper import SliceKeeper
from wattlease_lab.backends.simulated.footprint_oracle import AskedHold
from wattlease_lab.checks import ramp
from wattlease_lab.checks.findings import CheckTerms
from wattlease_lab.record import DrillRecord, MeterTrace


@pytest.mark.full
@pytest.mark.parametrize("filled", [True, False])
def test_the_first_beats_of_a_gap_are_excused_and_no_others(filled, monkeypatch):
    if not filled:
        monkeypatch.setattr(SliceKeeper, "act", lambda *_: (False, None))
    live, _ = cut_as_slices_begin(hold_s=12)
    live.wait(10)
    samples = [sample.values() for sample in live.cluster.samples if sample.t_s > 0]
    record = DrillRecord(MeterTrace.from_rows(samples), [])
    excusing = CheckTerms(13, 100, RAMP_W / 1e6, gaps=tuple(live.cluster.gap_watch.gaps))
    assert {gap.server for gap in excusing.gaps} == {
        live.cluster.site.index_of[name] for name in live.cluster.network.cut
    }
    assert any(ramp.check(record, excusing)) != filled


@pytest.mark.full
def test_a_gap_is_excused_only_while_the_site_is_held_down():
    live = site_of_gangs(pairs=0, lone=30, ramp_w=RAMP_W)
    live.take_offer("e", 2, hold_s=30)
    live.wait(8)
    crashed_s = live.world.t_s
    for job in by_phase(live)[:5]:
        live.cluster.plant.crash(live.cluster.site.index_of[job.servers[0]], live.world.now)
    live.wait(4)
    samples = [sample.values() for sample in live.cluster.samples if sample.t_s > crashed_s]
    record = DrillRecord(MeterTrace.from_rows(samples), [])

    def fails(*holds):
        gaps = live.cluster.gap_watch.in_windows(AskedHold(*each) for each in holds)
        return any(ramp.check(record, CheckTerms(13, 30, RAMP_W / 1e6, gaps=gaps)))

    assert not fails((0, 2, crashed_s + 5))
    assert not fails((0, 2, crashed_s + 0.1), (0, crashed_s, crashed_s + 5))
    assert fails((0, 2, crashed_s + 0.1))
    assert fails((0, 2, crashed_s - 1), (0, 1000, 2000))


@pytest.mark.full
def test_servers_that_only_lack_a_leader_leave_no_gap():
    live = site_of_gangs(pairs=0, lone=30, ramp_w=RAMP_W)
    offer_mw = live.event("all", 2, drop_mw=99).feasible_mw
    assert live.event("e", 2, drop_mw=offer_mw / 2).result == "accepted"
    live.wait(4)
    assert 0 < live.snapshot().run.sum() < 30
    for controller in live.cluster.controllers:
        controller.kill()
    live.wait(4)
    assert live.cluster.gap_watch.gaps == []
