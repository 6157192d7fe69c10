from tests.adapters.slurm.fakes import World
from tests.known.marks import known


@known("a slice would wake a suspended job, so it is registered anew and loses its measure")
def test_a_job_that_a_booking_counts_on_keeps_its_measured_stop_through_a_suspension():
    """The leader keeps the measure with the registration, and makes none just before an event."""
    world = World()
    world.slurm.add(1, "g1")
    world.cluster.book(115, 20)
    world.run(2)
    measured = [view.id for view in world.cluster.live]
    for state, for_s in (("SUSPENDED", 73), ("RUNNING", 40)):
        world.slurm.change("1", state=state)
        world.run(for_s)
    assert [view.id for view in world.cluster.live] == measured
