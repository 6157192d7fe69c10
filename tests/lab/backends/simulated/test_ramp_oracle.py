"""The oracle catches rises that the book does not have, though the site stays within its limit."""

import pytest

from tests.lab.backends.simulated.planted import replica
from tests.lab.backends.simulated.sites import offer, site
from wattlease.control.leader import Leader
from wattlease.control.ramp.book import RampBook
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.plan import SimPlan
from wattlease_lab.backends.simulated.run import Run


class BooksNoCaps(RampBook):
    def grant(self, claims, *rest):
        claims.watts[1:] = 0
        return super().grant(claims, *rest)


class ForgetsWhatIsAcknowledged(RampBook):
    def narrow(self, granted, begun_by):
        self._add(-granted.watts.sum(axis=1), granted.earliest, granted.latest)


@pytest.mark.parametrize(
    ("book", "rules"),
    [(RampBook, set()), (BooksNoCaps, {"ramp book"}), (ForgetsWhatIsAcknowledged, {"ramp book"})],
)
def test_a_planted_bug_is_caught_far_under_the_limit(book, rules):
    scenario = site(layout={"ramp_mw_per_s": 0.15}, events=(offer("e", 10, 10, 3),))
    leader = type("BrokenLeader", (Leader,), {"book_type": book})
    outcome = Run(
        finish(SimPlan(scenario, "budget")), Parts(replica=replica(leader_type=leader))
    ).play()
    assert {finding.rule for finding in outcome.violations} == rules
