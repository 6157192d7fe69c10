"""Servers that fail their jobs, and the checks that watch what follows."""

import pytest

from tests.lab.backends.simulated.sites import play, site
from tests.lab.backends.simulated.stored import stored_plans
from wattlease.agent.core import Agent
from wattlease.control.leader import Leader
from wattlease.control.replica import Replica
from wattlease.ledger.entries import JobCancelled
from wattlease_lab.backends.simulated.draw import finish
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.plan import Order, SimFault, SimPlan
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.schema import JobGroup, ScenarioFault

JOBS = (JobGroup("work", 1, nodes=2), JobGroup("work", 1))


class SilentAgent(Agent):
    """Tells of no save or restore that has failed."""

    def __init__(self, kind, ratings, timing, relays, ports, send, *rest):
        def send_good_news(relay, report):
            report.replies = tuple(x for x in report.replies if not getattr(x, "cause", ""))
            send(relay, report)

        super().__init__(kind, ratings, timing, relays, ports, send_good_news, *rest)


class WastefulLeader(Leader):
    """Is rid of a job, and its checkpoint, as soon as it has failed."""

    def applied(self, change, jobs, now):
        super().applied(change, jobs, now)
        for job in (job for job in jobs if job.failed_on and job.state == "queued"):
            self.decisions.append(JobCancelled(job.number), "", lambda: None)


WASTEFUL = type("WastefulReplica", (Replica,), {"leader_type": WastefulLeader})


def everywhere(kind):
    fault = ScenarioFault(kind, "agent", at_s=1, share=1, for_s=8)
    return SimPlan(site(8, jobs=JOBS, faults=(fault,)), "wild", orders=(Order("move", 2),))


@pytest.mark.parametrize("kind", ["failed_save", "full_server", "bad_server", "agent_disk"])
def test_no_work_is_lost_to_a_fault_aimed_at_a_move(kind):
    faults = tuple(SimFault(kind, at_s, 6) for at_s in (1, 9))
    assert play(site(8, jobs=JOBS), "wild", sim_faults=faults).stops["moved"]


@pytest.mark.parametrize(
    ("plan", "parts", "rule"),
    [
        (everywhere("failed_save"), Parts(agent=SilentAgent), "orders"),
        (
            SimPlan(site(8, jobs=JOBS), "wild", (SimFault("full_server", 1, 8),) * 3),
            Parts(agent=SilentAgent),
            "orders",
        ),
        (everywhere("bad_server"), Parts(replica=WASTEFUL), "copies"),
    ],
    ids=["a silent save", "a silent restore", "a deleted checkpoint"],
)
def test_the_checks_catch_a_planted_bug(plan, parts, rule):
    assert Run(finish(plan), parts).play().violations[0].rule == rule


def test_a_save_that_is_repeated_after_its_hold_was_lifted_loses_no_work():
    outcome = Run(stored_plans()[901535]).play()
    assert [each for each in outcome.violations if each.rule == "progress"] == []


def test_an_unpausable_gang_that_is_given_a_bad_server_starts_again_without_it():
    jobs = (JobGroup("work", 1, nodes=3, pausable=False, arrive_s=2),)
    fault = ScenarioFault("bad_server", "agent", at_s=1, pick="hall", for_s=20)
    assert play(site(4, jobs=jobs, faults=(fault,)), "wild").stops == {"crashed": 1}
