from wattlease.model.jobs import JobSpec
from wattlease.model.slices import LONGEST_STALL_S, pattern_of
from wattlease.runner.timetable import Timetable

LATE_S = 0.036
"""How late a thaw has been on busy cores."""


def test_the_longest_stall_holds_though_a_thaw_is_late():
    """A job that says nothing has 0.37 s to spare. This one agrees to run less."""
    pattern = pattern_of(JobSpec("w", pause="slice", least_run=0.05))
    timetable, stopped_at = Timetable(pattern, 0.0), pattern.run_s
    assert not timetable.runs_at(stopped_at), "its slice has not ended"
    assert timetable.next_edge_s(stopped_at) + LATE_S <= LONGEST_STALL_S
