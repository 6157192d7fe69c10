"""Following one job's trough, from made-up readings of a square wave under its cap."""

import pytest

from wattlease.control.smoothing.troughs import LOST_S, GangReading, JobSwing

PERIOD_S, ALLOWED_W, NOISE_W, PEAK_W, TOP_W = 6.0, 100.0, 10.0, 10_200.0, 10_000.0


class Watch:
    """Caps the job as the smoother would. Its scouts have room to go all the way."""

    def __init__(self, trough_w=None):
        self.now = 0.0
        self.swing = JobSwing(PERIOD_S + 1, trough_w or 4900.0, trough_w and 2500.0, self.now)
        self.swing.began_capped = True

    def run(self, seconds, low_w, event_cap_w=PEAK_W, holds_at=1.0):
        for _ in range(round(seconds * 5)):
            self.now += 0.2
            cap_w = PEAK_W if self.swing.scouting else self.swing.trough_w + ALLOWED_W
            cap_w = min(cap_w, event_cap_w)
            want_w = low_w if self.now % PERIOD_S < PERIOD_S / 2 else TOP_W
            draw_w = min(want_w, cap_w * holds_at)
            self.swing.note(
                GangReading(draw_w, draw_w, cap_w, NOISE_W, PEAK_W), ALLOWED_W, self.now
            )
        return self.swing.trough_w


def test_scouts_find_the_trough_and_the_step_within_a_period():
    watch = Watch()
    assert watch.run(PERIOD_S + 1.4, low_w=7400) == pytest.approx(7400, abs=NOISE_W)
    assert watch.swing.found and watch.swing.step_w == pytest.approx(2600, abs=NOISE_W)


def test_scouts_see_a_slow_swing_to_the_top_of_its_first_rise():
    swing = JobSwing(52.0, 4650.0, None, 0.0)
    swing.began_capped = True
    for tick in range(150):
        draw_w = min(max(5850.0 + 280 * (tick - 115), 5850.0), 7250.0)
        swing.note(GangReading(draw_w, draw_w, PEAK_W, NOISE_W, PEAK_W), ALLOWED_W, tick / 5)
    assert swing.found and swing.step_w == pytest.approx(1400, abs=NOISE_W)


@pytest.mark.parametrize(("first_w", "then_w"), [(5800.0, 7200.0), (7200.0, 5800.0)])
def test_scouts_that_are_first_read_half_way_along_an_edge_wait_for_the_whole_step(first_w, then_w):
    swing = JobSwing(31.0, 4650.0, None, 0.0)
    swing.began_capped = True
    for tick, draw_w in enumerate([6500.0] * 10 + [first_w] * 65 + [then_w] * 75 + [first_w] * 9):
        if not swing.found:
            swing.note(GangReading(draw_w, draw_w, PEAK_W, NOISE_W, PEAK_W), ALLOWED_W, tick / 5)
    assert swing.found and swing.step_w == pytest.approx(1400, abs=NOISE_W)


def test_a_trough_that_falls_is_followed_before_the_next_rise():
    assert Watch(7400).run(PERIOD_S * 1.1, low_w=6500) == pytest.approx(6500, abs=NOISE_W)


def test_a_trough_that_rises_far_is_scouted_again():
    assert Watch(5000).run(LOST_S + 3 * PERIOD_S, low_w=9000) == pytest.approx(9000, abs=NOISE_W)


def test_after_one_deep_dip_the_trough_is_back_within_a_few_periods():
    watch = Watch(7400)
    assert watch.run(PERIOD_S, low_w=3000) < 3100
    assert watch.run(4 * PERIOD_S, low_w=7400) == pytest.approx(7400, abs=NOISE_W)


def test_one_rise_is_no_swing():
    swing = JobSwing(PERIOD_S + 1, 5000.0, None, 0.0)
    for tick in range(200):
        draw_w = min(max(3000.0 + 1400 * (tick - 33), 3000.0), TOP_W)
        swing.note(GangReading(draw_w, draw_w, PEAK_W, NOISE_W, PEAK_W), ALLOWED_W, tick / 5)
    assert swing.step_w == 0


def test_an_events_cap_hides_the_trough_and_does_not_move_it():
    watch = Watch(7400)
    assert watch.run(600, low_w=7400, event_cap_w=5000) == 7400 and not watch.swing.scouting


def test_hardware_that_stays_under_its_cap_is_not_ratcheted_down():
    watch = Watch(7400)
    assert min(watch.run(5, low_w=7400, holds_at=0.97) for _ in range(100)) > 7400 - ALLOWED_W
