from msgspec import structs

from tests.control.copies.world import site_with
from wattlease.model.members import Members
from wattlease.model.site import Controller
from wattlease.store.controllers import KnownControllers


def test_a_store_follows_the_newest_members_and_keeps_its_own_route_to_one_that_stays():
    filed = Controller("a", "proxy:1", ""), Controller("b", "b:1", "")
    known = KnownControllers(structs.replace(site_with(()), controllers=filed))
    known.hear(Members((2, 5), {"a": "a:1", "b": "b:1"}))
    known.hear(Members((2, 7), {"a": "a:1"}))
    known.hear(Members((2, 9), {"a": "a:1", "b": "moved:1", "new": "new:1"}))
    known.hear(Members((1, 99), {"gone": "gone:1"}))
    assert known.addresses == {"a": "proxy:1", "b": "moved:1", "new": "new:1"}
