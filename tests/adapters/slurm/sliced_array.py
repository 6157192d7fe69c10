"""A job array on real Slurm, at a quarter of its speed. `test_sliced_array.py` runs this."""

from tests.adapters.slurm.daemons import RealSlurm
from tests.runner.harness import eventually, job_python
from tests.runner.programs.hash_chain import link
from tests.runner.slices import Servers, workers
from wattlease.model.jobs import JobSpec

MESSAGE_TIMEOUT_S = 5


def test_each_task_is_sliced_and_gives_the_right_result(yard, tmp_path):
    slurm = RealSlurm(yard.results, ["a", "b"], f"MessageTimeout={MESSAGE_TIMEOUT_S}")
    servers = Servers(yard, tmp_path, "ab", cgroups=False)
    program = f"{job_python()} {yard.folder}/hash_chain.py $SLURM_ARRAY_TASK_ID {yard.results}/stop"
    array = slurm.submit(f"srun -n1 {program}", "--array=1-2")
    eventually(lambda: all("begun" in slurm.output(f"{array}_{task}") for task in "12"))
    job_on = dict(map(str.split, slurm.run("squeue", "-h", "-o%N %A").splitlines()))
    for node, runner in zip("ab", servers.runners, strict=True):
        runner.launch(yard.start(JobSpec("w", external=f"slurm:{job_on[node]}")))
    found = workers("hash_chain.py", yard.folder, 2, but="srun")
    servers.hold(found, 5 * MESSAGE_TIMEOUT_S)
    (yard.results / "stop").touch()
    slurm.wait_for("COMPLETED", *job_on.values())
    for task in "12":
        said = slurm.output(f"{array}_{task}")
        assert said.count("SIGCONT") <= 1
        # The last resume wakes srun too, and its notice races with the task's result.
        said = said.replace("srun: got SIGCONT\n", "")
        digest, (links, result) = task.encode(), said.split()[-2:]
        for _ in range(int(links)):
            digest = link(digest)
        assert digest.hex() == result
