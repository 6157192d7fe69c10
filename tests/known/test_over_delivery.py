import pytest

from tests.audit import plant, unusual
from tests.known.marks import known


@pytest.mark.full
@pytest.mark.virtual
@known("what the first pauses took beyond the target is not given back")
def test_power_comes_back_near_the_target_of_a_whole_offer(tmp_path):
    unusual.simulate(unusual.scenario_of("limit-offer"), tmp_path)
    lines = plant.read_lines(tmp_path / "limit-offer" / "history.jsonl")
    target_w = plant.of_type(lines, "event_answer")[-1]["target_mw"] * 1e6
    meter = plant.Meter.read(tmp_path / "limit-offer" / "meter.csv")
    assert meter.watts()[meter.t_s >= 30][0] > 0.9 * target_w
