"""A job whose own `srun --wait` would kill a slowed task is not slowed."""

import pytest

from tests.adapters.slurm.fakes import DAY_S
from wattlease.adapters.slurm.stragglers import has_wait


@pytest.mark.parametrize(
    "script",
    [
        "srun --wait=30 train",
        "#!/bin/sh\nsrun -N2 \\\n  -W 30 train",
        'OPTIONS="--wait $PATIENCE"\nsrun $OPTIONS train',
        "export SLURM_WAIT=60",
    ],
)
def test_a_timer_for_stragglers_is_found(script):
    assert has_wait(script)


@pytest.mark.parametrize(
    "script",
    [
        "srun --wait=0 x",
        "# srun --wait=30 x",
        "sbatch --wait next.sh",
        "ping -W 1 h",
        "x --wait-for=5",
    ],
)
def test_nothing_else_passes_for_one(script):
    assert not has_wait(script)


def test_such_a_job_is_granted_and_registered_at_full_speed(world):
    world.cluster.book(DAY_S, 60)
    world.cluster.grants, world.slurm.scripts["1"] = 1, "srun --wait=30 train"
    world.slurm.add(1)
    world.run(5)
    assert "full speed" in world.cluster.asked[0]
    assert [view.spec.full_speed for view in world.cluster.views.values()] == [True]
