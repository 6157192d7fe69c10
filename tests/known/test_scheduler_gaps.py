"""Clocks that nobody moves, and starts that nobody grants."""

from tests.adapters.kubernetes.fakes import KubeWorld
from tests.adapters.kubernetes.test_grants import cron_run
from tests.adapters.slurm.fakes import DAY_S, OVERTIME_S, World
from tests.known.marks import known, require


@known("a loan for a failure passes no gate, since to refuse it would kill the job")
def test_time_that_is_lent_for_a_failure_carries_no_job_into_a_booking():
    world = World(default={"pause": "never"})
    world.cluster.book(1500 + OVERTIME_S, 60)
    world.slurm.add(1, limit_min=18)
    world.run(5)
    require(world.running() and not world.cluster.asked, "the job needed a grant")
    world.cluster.down = True
    world.run(900)
    world.cluster.down = False
    world.run(600 + OVERTIME_S)
    assert not world.running()


@known("it is registered anew as a tenant, and no stop is measured just before an event")
def test_a_job_keeps_its_measured_stop_when_it_is_suspended_for_another_before_a_booking():
    world = World()
    world.slurm.add(1, "g1")
    world.cluster.book(DAY_S, 60)
    world.run(2)
    measured = [view.id for view in world.cluster.live]
    require(measured, "the job is not registered")
    world.slurm.change("1", state="SUSPENDED")
    world.slurm.add(2, "g1", limit_min=10, runs_s=10)
    world.run(15)
    world.slurm.change("1", state="RUNNING")
    world.run(5)
    assert [view.id for view in world.cluster.live] == measured


@known("it passes no gate, so to spare it could break the promise")
def test_a_pod_of_another_namespace_is_not_capped_against_its_cronjobs_next_run():
    world = KubeWorld()
    world.add("large", "g1", 56)
    world.arm_reserve()
    world.add("outsider", "g1", namespace="web", **cron_run(world, "Replace"))
    world.run(20)
    assert world.specs()["g1"].full_speed


@known("only the namespaces that have opted in are gated")
def test_a_pod_of_another_namespace_takes_no_slices_that_a_promise_counts_on():
    world = KubeWorld()
    world.add("large", "g1", 32)
    world.arm_reserve()
    before = world.sliced_share()
    require(before > 0, "the node is not throttled")
    world.add("outsider", "g1", 32, namespace="web")
    world.run(20)
    assert world.sliced_share() == before
