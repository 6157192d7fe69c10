from tests.adapters.slurm.fakes import DAY_S, World
from tests.known.marks import known


@known("the note was the only record of the old limit that outlives an adapter")
def test_a_raise_that_writes_over_our_note_while_no_adapter_is_active_needs_a_grant():
    world = World(default={"pause": "never"})
    world.cluster.book(DAY_S, 60)
    world.slurm.add(1, "g1", limit_min=10)
    world.run(2)
    world.restart()
    world.slurm.change("1", limit_min=6000, admin_comment="ticket 4711")
    world.run(5)
    assert world.slurm.jobs["1"].limit_min == 10
