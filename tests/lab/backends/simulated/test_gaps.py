"""The ramp's one excuse is no wider than the manual says."""

import pytest

from tests.control.power.test_gaps import RAMP_W, cut_as_slices_begin
from wattlease.control.ramp.slice_keeper import SliceKeeper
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
