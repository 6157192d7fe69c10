from collections import Counter
from random import Random

from wattlease_lab.backends.local.sandbox import small_scenario
from wattlease_lab.faults.victims import choose, choose_blocks
from wattlease_lab.scenario.genesis import site_of
from wattlease_lab.scenario.schema import ScenarioFault

SITE = site_of(small_scenario())


def chosen(target, *, seed=0, faulty=(), draws_w=(), **keys) -> list[str]:
    fault = ScenarioFault("kill", target, at_s=0, **keys)
    return choose(fault, SITE, Random(seed), faulty=faulty, leader="controller-1", draws_w=draws_w)


def servers(names):
    return [SITE.servers[SITE.index_of[name]] for name in names]


def test_controllers_are_chosen_by_their_role():
    assert chosen("leader") == ["controller-1"]
    assert sorted(chosen("follower", count=2)) == ["controller-0", "controller-2"]
    assert chosen("cell", count=2) == chosen("follower", count=2)
    assert len(chosen("controller", share=1.0, faulty={"controller-0"})) == 3


def test_a_crash_takes_a_block_that_is_giving_power_if_any_is():
    crash = ScenarioFault("crash", "battery", at_s=0)
    for seed in range(10):
        assert choose_blocks(crash, Random(seed), (), {"a": 0, "b": 5, "c": -5}) == ["b"]
        assert choose_blocks(crash, Random(seed), {"a"}, {"a": 0, "b": 0}) == ["b"]


def test_a_random_pick_passes_over_nodes_that_already_have_a_fault():
    for seed in range(10):
        assert chosen("store", seed=seed, faulty={"store-0", "store-2"}) == ["store-1"]


def test_a_share_is_rounded_down():
    assert len(set(chosen("agent", share=0.05))) == 4


def test_the_hottest_draw_the_most():
    names = chosen("agent", count=2, pick="hottest", draws_w=range(96))
    assert names == [SITE.servers[95].name, SITE.servers[94].name]


def test_racks_are_whole_but_for_a_remainder():
    racks = Counter(server.rack for server in servers(chosen("agent", count=10, pick="racks")))
    assert sorted(racks.values()) == [2, 4, 4]


def test_a_hall_pick_stays_in_the_first_hall():
    assert [server.hall for server in servers(chosen("agent", count=9, pick="hall"))] == ["0"] * 9
