"""With no event no job is stopped, though the leader tries the throttle on a real cluster."""

import time

import pytest

from tests.runner.harness import eventually, job_python
from tests.runner.sites import real_cluster, until
from wattlease.model.jobs import JobSpec

pytestmark = [pytest.mark.full, pytest.mark.cluster]

JOBS = [f"job-{number}" for number in range(4)]
TRIED_WITHIN_S = 40


@pytest.mark.parametrize("cgroups", [True, False], ids=["with quotas", "with none"])
def test_programs_that_exit_when_a_call_is_interrupted_finish(yard, tmp_path, cgroups):
    end = yard.results / "end"
    spec = JobSpec("w", (job_python(), str(yard.folder / "intolerant.py"), str(end)))
    with real_cluster(tmp_path, jobs={"cgroups": cgroups}) as box:

        def is_tried():
            time.sleep(0.5)
            return any(each.lag_s is not None for each in box.client.status().throttles)

        for id in JOBS:
            box.client.submit_job(id, spec)
        for id in JOBS:
            until(box, id, state="running")
        if cgroups:
            eventually(is_tried, 3 * TRIED_WITHIN_S)
        else:
            time.sleep(TRIED_WITHIN_S)
            assert not is_tried()
        end.touch()
        assert [until(box, id, state="done").restarts for id in JOBS] == [0] * len(JOBS)
