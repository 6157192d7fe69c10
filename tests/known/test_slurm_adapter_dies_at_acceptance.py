import pytest

from tests.adapters.slurm.fakes import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the adapter can lend time")
def test_a_frozen_job_outlasts_an_event_that_was_accepted_as_the_adapter_died():
    world = World(default={"pause": "freeze"})
    world.slurm.add(1, "g1", limit_min=2)
    world.run()
    world.cluster.begin_event(300)
    world.run(300, adapter=False)
    assert world.running() == ["1"]
