"""Moving many jobs out of a hall does not take a pass over the site for each."""

from tests.control.live import LiveSite
from wattlease.control.jobs.capacity import Capacity
from wattlease_lab.scenario.schema import JobGroup


class CountingCapacity(Capacity):
    judged = 0

    def objection(self, *given, **named):
        self.judged += 1
        return super().objection(*given, **named)


def test_like_moves_are_put_to_the_agenda_once():
    live = LiveSite(40, layout={"halls": 2}, jobs=(JobGroup("work", 12), JobGroup("work", 4, 2)))
    assert live.event("e", 10, notice_s=60, drop_mw=0.01).result == "accepted"
    capacity, inventory = CountingCapacity(live.agenda()), live.leader.inventory
    jobs = live.leader.ledger.state.jobs.values()
    leaving = [job for job in jobs if inventory.hall[inventory.site.index_of[job.servers[0]]] == 0]
    assert [capacity.promise(job, [1]) for job in leaving] == [1] * 8
    assert capacity.judged == 2
