"""What Slurm or its administrator does that no grant can foresee."""

from tests.adapters.slurm.fakes import World
from tests.known.marks import known, require


@known("Slurm has no way to ask whether it would take a change")
def test_a_job_whose_limit_slurm_will_not_move_is_spared_before_an_event_counts_on_it():
    world = World(default={"pause": "freeze"})
    world.slurm.add(1, "g1", limit_min=60)
    world.slurm.unchangeable = {"1"}
    world.run(5)
    require(counted := world.registered(), "the job was not registered")
    world.cluster.begin_event(60)
    world.run(10)
    assert world.registered() == counted


@known("the adapter sees the change only once it is made")
def test_a_job_whose_limit_is_raised_into_a_booking_is_asked_for():
    world = World(default={"pause": "never"})
    world.cluster.book(7200, 60)
    world.slurm.add(1, limit_min=10)
    world.run(5)
    require(world.running() and not world.cluster.asked, "the job did not start freely")
    world.slurm.change("1", limit_min=600)
    world.run(5)
    assert world.cluster.asked


@known("a job is let in by moving it into a hold, and can be in only one reservation")
def test_a_granted_job_stays_in_the_reservation_that_has_its_licences():
    world = World()
    world.cluster.book(7200, 60)
    world.cluster.grants, world.slurm.unstartable = 1, {"1"}
    world.slurm.book("licences", "", 0, 86_400, "ANY_NODES")
    world.slurm.add(1, limit_min=600, reservation="licences")
    world.run(3)
    require(world.cluster.reserved, "the job was not granted")
    assert world.slurm.jobs["1"].reservation == "licences"


@known("held, it could not save before Slurm kills it")
def test_a_job_that_is_cancelled_in_an_event_can_be_slowed_until_it_has_gone():
    world = World()
    world.slurm.add(1, "g1")
    world.cluster.begin_event(60)
    world.run(3)
    require(world.registered(), "the job was not registered")
    world.slurm.change("1", state="COMPLETING")
    world.run(2)
    assert world.registered()
