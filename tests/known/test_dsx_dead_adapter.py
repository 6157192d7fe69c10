"""Only the adapter can learn that a target was not extended, so only it ends one."""

from tests.control.events.test_planned_limits import plan
from tests.control.events.test_standing_limits import book, loaded_site, shown
from tests.known.marks import known, require, setting_up


@known("the broker may hold an extension, which the leader cannot see")
def test_a_planned_target_ends_though_its_adapter_is_dead():
    with setting_up():
        book(live := loaded_site())
    plan(live, 1, (6, 0.8), (12, None))
    live.wait(9)
    require(shown(live).latest.by_plan, "the target did not start")
    live.wait(10)
    assert shown(live).latest.limit_mw is None
