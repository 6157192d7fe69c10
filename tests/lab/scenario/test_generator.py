from itertools import pairwise

from wattlease.model.site import SILENT_SHARE
from wattlease_lab.scenario.generator import random_scenario, random_scenario_toml
from wattlease_lab.scenario.schema import parse

SEEDS = range(150)


def test_each_is_a_valid_file_that_reads_back_the_same():
    for seed in SEEDS:
        assert parse(random_scenario_toml(seed)) == random_scenario(seed)


def test_faults_stay_inside_the_budget():
    for scenario in map(random_scenario, SEEDS):
        silent = sum(fault.count for fault in scenario.faults if fault.target == "agent")
        assert silent <= scenario.servers * SILENT_SHARE
        for targets in (("leader", "follower"), ("relay",), ("store",)):
            faults = [fault for fault in scenario.faults if fault.target in targets]
            for earlier, later in pairwise(faults):
                assert earlier.at_s + earlier.for_s < later.at_s


def test_they_cover_deadlines_from_a_second_to_ten_minutes():
    events = [event for seed in SEEDS for event in random_scenario(seed).events]
    assert {1, 600} <= {event.deadline_s for event in events}
    assert sum(event.take_offer for event in events) > len(events) / 2


def test_hidden_troubles_are_drawn_and_leave_time_to_measure():
    scenarios = list(map(random_scenario, SEEDS))
    queued = [x for x in scenarios if any(each.true_queue_s for each in x.workloads)]
    worse = [x for x in scenarios if x.physics.true_tail_share]
    assert queued and worse and min(x.events[0].at_s for x in queued + worse) >= 20
    assert any(job.pause == "default" and job.least_run for x in scenarios for job in x.jobs)
