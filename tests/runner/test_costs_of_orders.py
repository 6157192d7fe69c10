"""An order to save takes neither a job's memory nor its end, and no loss by one is silent."""

import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, job_python, refusal, scan, snapshot, stop
from tests.runner.test_habits import MATURE, job, kept, starts, tell
from tests.runner.test_owners_check import SAVES_TWICE, STEP, rehearsed
from wattlease.model.jobs import Shard

DUMPS_UNTIL_CALM = """
listen()
def dump():
    Path("draft").write_text(str(step)); os.rename("draft", "state")
step = first = int(Path("state").read_text()) if os.path.exists("state") else 0
last = None
while step != last:
    step += 1
    time.sleep(0.05)
    os.path.exists("calm") or dump()
    step == first + 60 and print("ready", flush=True)
    last = last or (step + 4 if told else None)
"""


def test_the_check_does_not_use_up_the_jobs_memory(yard):
    loads = f"{job_python()} -c 'import time; state = b\"x\" * 90_000_000; time.sleep(2.5)'"
    body = "state = b'x' * 50_000_000; listen(); save('big'); wait(); os.unlink('big'); save()"
    spec = job(yard, body, check=f"[ -e big ] && {loads}; [ -e state ] && echo 1 || echo none")
    runner = tell(yard, replace(spec, memory_gb=0.08), hold=True)
    assert kept(runner) == "saved"


def test_the_programs_own_memory_is_still_limited(yard):
    spec = job(yard, "state = b'x' * 90_000_000; wait()")
    [runner] = yard.launch_gang(replace(spec, memory_gb=0.08))
    assert exit_code(runner) == 137 and "over its limit" in scan(runner).cause


def test_a_program_that_has_saved_before_still_needs_room_for_its_declared_size(yard):
    spec = replace(job(yard, "listen(); wait()", check=STEP), checkpoint_gb=1e6)
    runner, start = yard.runner(), replace(yard.start(spec), shard=Shard(0, b"", ()))
    Path(runner.restore_folder(start), "state").write_text("5")
    runner.launch(start)
    starts(runner, 1)
    runner.save(1, hold=False)
    assert "bytes free" in refusal(runner, 1) and starts(runner, 1)


def test_an_order_that_brings_nothing_new_is_reported_as_a_loss(yard):
    runner = rehearsed(yard, job(yard, SAVES_TWICE, check=STEP))
    assert starts(runner, 3) and not scan(runner).went_back
    runner.save(3, hold=False)
    assert snapshot(runner, 3) and "prints 2 as it did before" in scan(runner).went_back
    starts(runner, 4)
    (yard.work() / "new").touch()
    runner.save(4, hold=False)
    assert snapshot(runner, 4) and not scan(runner).went_back


@pytest.mark.full
@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("saves", [False, True], ids=["only dumps", "saves when told"])
def test_a_pass_among_quick_dumps_is_tested_again_when_they_cease(yard, hasten, saves, servers):
    hasten(f"{MATURE}; from wattlease.runner import rehearsal; rehearsal.LONGEST_LAPSE_S = 0")
    body = DUMPS_UNTIL_CALM + "dump()" * saves
    spec = job(yard, body, check=STEP, servers=servers, independent=True)
    gang = yard.launch_gang(spec)
    starts(gang[0], 1)
    gang[0].save(1, hold=False)
    starts(gang[0], 2)
    runner, *_ = yard.move(gang, spec, 2)
    assert starts(runner, 1) and not scan(runner).unmovable
    for rank in range(servers):
        (yard.work(f"moved{rank}") / "calm").touch()
    assert "rehearsed again" in eventually(lambda: scan(runner).unmovable, 60)
    runner.save(3, hold=False)
    assert snapshot(runner, 3) and scan(runner).rehearsal == ("passed" if saves else "failed")


@pytest.mark.full
@pytest.mark.parametrize("ending", ["save('again')", ""], ids=["writes again", "writes nothing"])
def test_one_pause_in_a_programs_steps_does_not_fail_it(yard, hasten, ending):
    hasten(MATURE)
    runner = tell(yard, job(yard, DUMPS_UNTIL_CALM + ending, files=("state", "again"), check=STEP))
    starts(runner, 2)
    runner.save(2, hold=False)
    starts(runner, 3)
    (yard.work() / "calm").touch()
    eventually(lambda: scan(runner).unmovable, 60)
    runner.save(3, hold=False)
    assert snapshot(runner, 3) and scan(runner).rehearsal == "passed"


@pytest.mark.full
def test_a_rank_that_never_dumps_is_not_tried_again_for_another_that_does(yard, hasten):
    hasten(MATURE)
    body = f"rank and save('calm'){DUMPS_UNTIL_CALM}dump()"
    gang = tell(yard, job(yard, body, check=STEP, servers=2, independent=True))
    starts(gang[0], 2)
    gang[0].save(2, hold=False)
    starts(gang[0], 3)
    time.sleep(15)
    assert (scan(gang[1]).rehearsal, scan(gang[1]).unmovable) == ("passed", "")


class TestAGangInStep:
    FINISHES = "listen(); save(); wait(); sys.exit({}) if rank else save('done')"

    def test_it_is_done_if_it_finishes_as_it_is_told(self, yard):
        gang = tell(yard, job(yard, self.FINISHES.format(0), files=("*",), servers=2))
        assert all(exit_code(runner, 20) == 0 and starts(runner, 1) for runner in gang)

    def test_no_rank_goes_on_alone_if_one_then_fails(self, yard):
        gang = tell(yard, job(yard, self.FINISHES.format(3), files=("*",), servers=2))
        assert exit_code(gang[1], 20) == 3 and gang[0].snapshot(1) is None

    @pytest.mark.parametrize("unfinished", [0, 1])
    def test_it_goes_back_if_a_rank_that_exits_with_0_may_have_work_left(self, yard, unfinished):
        body = (
            f"listen(); rank or save(); wait(); save('state' if rank == {unfinished} else 'done')"
        )
        gang = tell(yard, job(yard, body, files=("*",), servers=2))
        assert exit_code(gang[unfinished], 20) == 125 and gang[unfinished].snapshot(1) is None

    def test_it_is_not_told_once_rank_0_has_finished(self, yard):
        body = "listen(); wait() if rank else (save('done'), print('ready', os.getpid()))"
        gang = yard.launch_gang(job(yard, f"save(); {body}", files=("*",), servers=2))
        assert all(starts(runner, 1) for runner in gang)
        eventually(lambda: not Path("/proc", gang[0].log(1).split()[1]).exists())
        gang[0].save(1, hold=False)
        assert "left to end" in refusal(gang[0], 1)
        (yard.work("b") / "stop").touch()
        assert all(exit_code(runner) == 0 and starts(runner, 1) for runner in gang)


def test_an_independent_rank_that_is_done_asks_for_a_checkpoint_until_one_is_logged(yard):
    body = "listen(); wait(); save('state' if told else 'done')"
    gang = yard.launch_gang(job(yard, body, files=("*",), servers=2, independent=True))
    assert all(starts(runner, 1) for runner in gang)
    (yard.work("b") / "stop").touch()
    assert eventually(lambda: scan(gang[1]).wants_save) and not scan(gang[0]).wants_save
    gang[1].save(1, hold=False)
    assert kept(gang[1], "done") and starts(gang[0], 2) and scan(gang[1]).wants_save
    gang[1].acknowledge(1)
    eventually(lambda: not scan(gang[1]).wants_save)


@pytest.mark.parametrize("lost", [0, 1])
def test_it_says_so_though_another_ranks_server_is_lost(yard, lost):
    spec = job(yard, "listen(); wait(); save('done')", files=("*",), servers=2, independent=True)
    gang = yard.launch_gang(spec)
    assert all(starts(runner, 1) for runner in gang)
    stop(gang[lost])
    (yard.work("ba"[lost]) / "stop").touch()
    assert eventually(lambda: scan(gang[1 - lost]).wants_save)


def test_a_rank_that_the_log_knows_to_be_done_is_not_run_and_the_rest_are_still_saved(yard):
    body = "listen(); wait(); save('state' if told else 'done')"
    spec = job(yard, body, files=("*",), servers=2, independent=True)
    gang = [yard.runner(name) for name in "ab"]
    for rank, runner in enumerate(gang):
        runner.launch(replace(yard.start(spec, rank), done=rank == 1))
    starts(gang[0], 1)
    gang[0].save(1, hold=False)
    assert kept(gang[0]) == "saved" and snapshot(gang[1], 1) and starts(gang[0], 2)
    (yard.work("a") / "stop").touch()
    assert [exit_code(runner) for runner in gang] == [0, 0] and "ready" not in gang[1].log(1)


def test_a_rank_that_fails_meanwhile_stays_until_that_checkpoint_is_logged(yard):
    body = "listen(); wait(); print('ends', os.getpid()); save('done') if rank else sys.exit(3)"
    gang = yard.launch_gang(job(yard, body, files=("*",), servers=2, independent=True))
    assert all(starts(runner, 1) for runner in gang)
    (yard.work("b") / "stop").touch()
    eventually(lambda: scan(gang[1]).wants_save)
    (yard.work("a") / "stop").touch()
    eventually(lambda: "ends" in gang[0].log(1))
    eventually(lambda: not Path("/proc", gang[0].log(1).split()[-1]).exists())
    gang[1].save(1, hold=False)
    assert kept(gang[1], "done") and snapshot(gang[0], 1) and scan(gang[0]).exit_code is None
    gang[1].acknowledge(1)
    assert exit_code(gang[0]) == 3 and starts(gang[0], 1)
