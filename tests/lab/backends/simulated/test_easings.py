"""An easing takes effect at some time between its request and its answer."""

from math import inf

from wattlease_lab.backends.simulated.commitments import Commitment


def test_a_miss_is_judged_by_the_first_of_those_times_and_a_verdict_of_missed_by_the_last():
    commitment = Commitment(None, None, 0, 10, 50, [(-inf, 1.0)])
    commitment.retarget(2.0, sent_s=20, answered_s=32, within_s=10)
    assert commitment.spans() == [(10, 20, 1.0), (20, 60, 2.0)]
    assert commitment.with_late_easings().spans() == [(10, 32, 1.0), (32, 60, 2.0)]
