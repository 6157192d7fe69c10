import pytest
from msgspec.structs import replace

from tests.adapters.slurm.fakes import World
from wattlease.adapters.slurm.holds import LINGER_S


def test_jobs_are_registered_once_and_let_go_when_they_end(world):
    for id in (1, 2, 3):
        world.slurm.add(id, f"g{id}")
    world.run(2)
    world.restart()
    world.run(40)
    assert len(world.cluster.views) == 3
    del world.slurm.jobs["1"]
    world.slurm.add(4, "g1")
    world.restart()
    world.run()
    assert [job[:2] for job in world.registered()] == [
        ("slurm:2", "g2"),
        ("slurm:3", "g3"),
        ("slurm:4", "g1"),
    ]


def test_a_comment_may_write_a_workloads_accent_the_other_way(world):
    light = replace(world.site.workload_named["infer"], name="\u00fc")
    world.site = replace(world.site, workloads=(*world.site.workloads, light))
    world.restart()
    world.slurm.add(1, "g1", comment="wattlease:workload=u\u0308")
    world.run()
    assert [view.spec.workload for view in world.cluster.live] == ["\u00fc"]


def test_a_lost_answer_does_not_register_a_job_twice(world):
    world.slurm.add(1, "g1")
    world.cluster.lose_answers = True
    world.run(3)
    assert len(world.cluster.views) == 1 and "not_registered" not in world.logged


def test_a_job_that_the_cluster_has_not_placed_yet_is_not_registered_again(world):
    world.cluster.shown_as = "queued"
    world.slurm.add(1, "g1")
    world.run(20)
    world.restart()
    world.run(20)
    assert len(world.cluster.views) == len(world.cluster.live) == 1


def test_nothing_is_let_go_because_slurm_is_silent(world):
    world.slurm.add(1, "g1")
    world.run()
    world.slurm.down = True
    world.run(20)
    assert len(world.registered()) == 1 and world.logged.count("step_failed") == 2
    assert len(world.cluster.occupied) == 1


def test_a_job_is_split_by_hall_and_type_and_foreign_nodes_are_left_out(world):
    world.slurm.add(1, "g1", "g2", "g5", "c1", "login1")
    world.run()
    assert [job[1:-1] for job in world.registered()] == [("c1",), ("g1", "g2"), ("g5",)]
    assert {view.spec.workload for view in world.cluster.live} == {"train", "solve"}


def test_jobs_that_share_a_node_are_sliced_in_step_and_the_end_of_one_changes_no_other(world):
    world.slurm.add(1, "g1")
    world.run()
    world.slurm.add(2, "g1", "g2")
    world.run()
    assert world.registered() == [("slurm:@2", "g1", "slice"), ("slurm:@2", "g2", "slice")]
    assert world.sliced() == {"g1": ["1", "2"], "g2": ["2"]}
    before = [view.id for view in world.cluster.live]
    del world.slurm.jobs["1"]
    world.run()
    assert world.sliced() == {"g1": ["2"], "g2": ["2"]}
    assert [view.id for view in world.cluster.live] == before


def test_a_changed_comment_cannot_thaw_a_job_during_an_event(world):
    world.slurm.add(1, "g1")
    world.cluster.begin_event(10)
    world.run()
    world.slurm.change("1", comment="wattlease:pause=never")
    world.run(5)
    assert world.registered() == [("slurm:1", "g1", "slice")]
    world.run(10)
    assert world.registered() == [("slurm:1", "g1", "never")]


@pytest.mark.parametrize(
    ("fields", "wanted"),
    [
        ({"partitions": ("other",)}, ("train", 1, "slice")),
        ({}, ("infer", 5, "slice")),
        ({"qos": "urgent"}, ("infer", 50, "never")),
        ({"comment": "mine wattlease:weight=2,workload=train,pause=never"}, ("train", 2, "never")),
        ({"comment": "wattlease:weight=1000"}, ("infer", 8, "slice")),
        ({"comment": "wattlease:workload=solve"}, ("train", 5, "slice")),
        *(
            ({"comment": f"wattlease:{bad}"}, ("infer", 5, "slice"))
            for bad in (
                "weight=nan",
                "weight=-1",
                "pause=step",
                "x=1",
                "workload=x",
                "",
                "\udcff=1",
            )
        ),
    ],
    ids=ascii,
)
def test_a_comment_outranks_the_qos_and_that_the_partition(fields, wanted):
    world = World(
        partitions={"batch": {"workload": "infer", "weight": 5, "pause": "freeze"}},
        qos={"urgent": {"weight": 50, "pause": "never"}},
        max_comment_weight=8,
    )
    world.slurm.add(1, "g1", **fields)
    world.run()
    [view] = world.cluster.live
    assert (view.spec.workload, view.spec.weight, view.spec.pause) == wanted


@pytest.mark.parametrize("rule", [{"workload": "x"}, {"pause": "step"}, {"wieght": 1}])
def test_a_bad_rule_in_the_site_file_is_refused(rule):
    with pytest.raises(ValueError, match="slurm"):
        World(qos={"low": rule})


def test_starts_wait_for_grants_in_priority_order_until_the_backlog_is_in(world):
    world.cluster.begin_event(60)
    world.run()
    world.slurm.add(1, priority=1)
    world.slurm.add(2, priority=9, node_count=2)
    world.slurm.add(3, priority=5)
    world.slurm.add(4, priority=10, reason="Dependency")
    world.slurm.add(5, priority=10, node_count=6)
    world.run(70)
    assert world.running() == []
    for started in (["2"], ["2", "3"], ["1", "2", "3"]):
        assert world.slurm.held
        world.cluster.grants = 1
        world.run(3)
        assert world.running() == started
    assert not world.slurm.held
    assert world.cluster.reserved == [("train", 2), ("train", 1), ("train", 1)]


def test_a_grant_that_slurm_does_not_use_is_taken_back(world):
    world.cluster.begin_event(60)
    world.cluster.grants = 5
    world.slurm.add(1)
    world.slurm.unstartable.add("1")
    world.run(15)
    world.slurm.unstartable.clear()
    world.run(15)
    assert world.running() == [] and world.cluster.grants == 4


@pytest.mark.parametrize("adapter", [True, False], ids=["never granted", "adapter dead"])
def test_the_hold_covers_the_event_and_then_ends_by_itself(world, adapter):
    world.cluster.begin_event(1800)
    world.slurm.add(1)
    world.run()
    world.run(1800, adapter)
    assert world.running() == []
    world.run(int(LINGER_S), adapter)
    assert world.running() == ["1"]


def test_a_cancelled_event_does_not_leave_its_long_hold(world):
    world.cluster.begin_event(86_400)
    world.slurm.add(1)
    world.run(5)
    world.cluster.begin_event(0)
    world.run(int(LINGER_S) + 2)
    assert world.running() == ["1"]


def test_a_paused_job_keeps_the_time_it_lost_and_no_more(world):
    world.slurm.add(1, "g1", limit_min=2, admin_comment="the site's own")
    world.slurm.add(2, "g2", limit_min=2, comment="wattlease:pause=never")
    world.slurm.add(3, "g3")
    world.run(60)
    world.cluster.begin_event(1800)
    world.run(2)
    world.add_standby()
    world.run(1700, adapter=False)
    world.restart()
    world.run(105)
    job = world.slurm.jobs["1"]
    assert job.limit_min == 32 and job.admin_comment.startswith("the site's own wattlease-lent=30")
    assert world.slurm.timed_out == ["2"] and world.logged.count("limit_set") == 6


def test_an_adapter_that_starts_late_counts_from_the_events_start(world):
    world.slurm.add(1, "g1", limit_min=20)
    world.run()
    world.cluster.begin_event(900)
    world.run(600, adapter=False)
    world.restart()
    world.run(305)
    assert world.slurm.jobs["1"].limit_min == 35


def test_limits_keep_ahead_while_no_controller_answers(world):
    world.slurm.add(1, "g1", limit_min=2)
    world.slurm.add(2, "login1", limit_min=2)
    world.run()
    world.cluster.down = True
    world.run(3590)
    world.cluster.down = False
    world.run()
    assert world.slurm.jobs["1"].limit_min == 62 and world.slurm.timed_out == ["2"]


def test_a_partitions_pause_outranks_the_default():
    world = World(default={"pause": "never"}, partitions={"batch": {"pause": "slice"}})
    world.slurm.add(1, "g1")
    world.slurm.add(2, "g2", partitions=("other",))
    world.run()
    assert world.registered() == [("slurm:1", "g1", "slice"), ("slurm:2", "g2", "never")]
