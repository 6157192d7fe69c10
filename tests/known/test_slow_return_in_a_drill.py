import numpy as np

from tests.known.marks import known
from tests.lab.checks.test_checks import Run


@known("a drill takes 3 s with no rise for the end of a return")
def test_a_return_that_stands_still_for_a_while_has_no_free_seconds():
    run = Run()
    left = np.interp(run.t_s, [45, 49, 55, 75], [0, 0.15, 0.15, 0])
    run.halls_mw -= left * 2.04 / 2
    run.work -= left * 0.05
    run.ask("second", 65, drop_mw=2, baseline_mw=10, hold_s=5)
    run.shed(2.04, 65, 80)
    assert "baseline" not in run.rules()
