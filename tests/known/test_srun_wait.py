"""It runs itself as a program in namespaces of its own, where Slurm may be started."""

import subprocess
import sys
from pathlib import Path

from tests.adapters.slurm import test_real_slurm
from tests.adapters.slurm.daemons import RealSlurm
from tests.adapters.slurm.inside_namespaces import OnRealSlurm
from tests.known.marks import known, require
from tests.runner.harness import eventually

pytestmark = test_real_slurm.pytestmark


def is_spared(folder: Path) -> bool:
    slurm = RealSlurm(folder, ["g1"])
    (folder / "inner.sh").write_text("srun --wait=30 sh -c 'echo begun; sleep 900'", "utf-8")
    job = slurm.submit("sh inner.sh", "--ntasks=2")
    eventually(lambda: "begun" in slurm.output(job), 60)
    world = OnRealSlurm()
    eventually(lambda: world.run() or world.cluster.live, 60)
    return world.cluster.live[0].spec.full_speed


@known("Slurm shows nobody a step's own --wait, and this one is not in the batch script")
def test_a_job_whose_srun_kills_stragglers_is_not_slowed(tmp_path_factory):
    inside = [*test_real_slurm.UNSHARE, "sh", "-c", test_real_slurm.PREPARE, "sh"]
    program = [sys.executable, "-m", "tests.known.test_srun_wait", tmp_path_factory.mktemp("s")]
    said = subprocess.check_output([*inside, *program], text=True).split()
    require(said[-1:] in (["True"], ["False"]), said)
    assert said[-1] == "True"


if __name__ == "__main__":
    print(is_spared(Path(sys.argv[1])))
