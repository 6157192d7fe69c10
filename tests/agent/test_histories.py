"""An agent across a restore of the log."""

import pytest
from msgspec.structs import replace

from tests.agent.fakes import Bench, Machine
from wattlease.model.tasks import Describe, Described, Stop


def grant(bench, history, *arguments, **fields):
    bench.deliver(replace(bench.lease(*arguments, **fields), history=history))


@pytest.mark.parametrize("term", [3, 7])
def test_a_later_history_outranks_every_term_of_an_earlier_one(term):
    bench = Bench()
    bench.sequence = 100
    bench.grant(rise=True, term=7)
    bench.sequence = 0
    grant(bench, 5, 800, term=term)
    bench.grant(500, term=99)
    assert (bench.machine.cap_w, bench.report.history, bench.report.term) == (800, 5, term)


def test_a_token_that_the_replaced_history_spent_may_start_in_the_new_one():
    bench = Bench(Machine(running=False))
    bench.grant(tasks=[Stop(50, "fenced", 1, 0)])
    grant(bench, 5, tasks=[bench.start(9)])
    grant(bench, 5, rise=True)
    assert bench.machine.launched == [9]


def test_it_describes_a_rank_as_far_as_it_knows_it():
    running, waiting = Bench(), Bench(Machine(running=False))
    running.grant(tasks=[Describe(6), Describe(7)])
    start = waiting.start(9)
    waiting.grant(tasks=[start, Describe(9)])
    assert running.replies == [Described(7, 1, 0)]
    assert waiting.replies == [Described(9, 1, 0, "job", start.spec, began_with=start.number)]
