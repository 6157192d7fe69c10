"""A cap at a job's trough looks as if it worked, for half of each swing."""

from wattlease.agent.capping import Capper
from wattlease.model.timing import Ratings


class SwingingServer:
    """It takes no cap."""

    now = 0.0

    def read_w(self):
        return 10_000.0 if self.now % 6 < 3 else 7480.0

    def set_cap(self, cap_w):
        pass

    def cap_pending(self):
        return False


def test_a_cap_that_fails_at_the_top_of_each_swing_counts_as_stuck_throughout():
    capper, faulty = Capper(Ratings(), server := SwingingServer()), []
    capper.set(7500, 0.0)
    for second in range(60):
        server.now = second + 0.2
        capper.check(server.now)
        faulty.append(capper.faulty)
    assert all(faulty[25:])
