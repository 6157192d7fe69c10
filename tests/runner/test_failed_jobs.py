"""A real job that fails for good, is started again and is cancelled, all by the command line."""

import time

import pytest

from tests.runner.harness import eventually
from tests.runner.sites import real_cluster, until, wattlease

PROGRAM = """
[ -f {results}/broken ] && echo "cannot open input.dat" && exit 42
echo "from $(cat state 2>/dev/null || echo nothing)"
trap 'echo checkpoint > state; exit 85' USR1
trap 'sleep 0.5; touch {results}/tidied; exit' TERM
while :; do sleep 0.05; done
"""


@pytest.mark.full
def test_a_failed_job_says_why_and_goes_on_from_its_checkpoint(yard, tmp_path):
    (yard.folder / "job.sh").write_text(PROGRAM.format(results=yard.results))
    program = f"sh {yard.folder}/job.sh"
    options = "--id=j --workload=w --checkpoint=exit --signal=USR1 --file=state"
    check = "--check=sh -c 'grep -c checkpoint state || echo none'"
    with real_cluster(tmp_path) as box:
        rule = *options.split(), check, f"--resume={program}"
        wattlease(box, "job", "submit", *rule, *program.split())
        until(box, "j", state="running", action="none")
        eventually(lambda: box.client.job_log("j").text)
        (yard.results / "broken").touch()
        wattlease(box, "job", "move", "j")
        eventually(lambda: time.sleep(0.2) or box.client.job("j").state == "failed", 90)
        shown = " ".join(wattlease(box, "job", "show", "j").split())
        assert "exit code 42 cause cannot open input.dat" in shown and "kept until" in shown
        (yard.results / "broken").unlink()
        wattlease(box, "job", "restart", "j")
        until(box, "j", state="running", action="none")
        assert eventually(lambda: box.client.job_log("j").text) == "from checkpoint\n"
        wattlease(box, "job", "cancel", "j")
        until(box, "j", state="cancelled")
        assert (yard.results / "tidied").exists()
