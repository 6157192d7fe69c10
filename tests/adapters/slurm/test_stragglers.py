"""A job whose own `srun --wait` would kill a slowed task is not slowed."""

import pytest

from tests.adapters.slurm.fakes import DAY_S
from wattlease.adapters.slurm.stragglers import MARK, has_wait


@pytest.mark.parametrize(
    "script",
    [
        "srun --wait=30 train",
        "#!/bin/sh\nsrun -N2 \\\n  -W 30 train",
        'OPTIONS="--wait $PATIENCE"\nsrun $OPTIONS train',
        "export SLURM_WAIT=60",
        "srun -n ${#hosts[@]} --wait=60 train",
        "OPTIONS=(\n  --wait=60\n)",
        "cd work; /usr/bin/srun -n $((2 * N)) -W30 train",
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
        "srun -l ./draw -H 512 -W 512",
        "wget --wait=2 address",
        "id=$(sbatch --wait $next)",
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


@pytest.mark.parametrize("booked", [False, True])
def test_a_step_that_marks_its_job_has_it_spared_as_soon_as_no_promise_needs_it(world, booked):
    world.slurm.add(1, "g1", limit_min=6000)
    if booked:
        world.cluster.book(DAY_S, 60)
    world.run(5)
    world.slurm.change("1", comment=f"wattlease:weight=1 {MARK}")
    world.run(10)
    assert [view.spec.full_speed for view in world.cluster.live] == [not booked]
    world.cluster.grants = 1
    world.run(10)
    assert [view.spec.full_speed for view in world.cluster.live] == [True]
    assert all("full speed" in question for question in world.cluster.asked)
