"""Only the owner's check says "saved" or "done"."""

import re
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, fails_its_check, refusal, scan, stands_still
from tests.runner.test_habits import MATURE, job, kept, starts, tell
from wattlease.model.jobs import Shard
from wattlease.runner.check import DONE, NONE, parse
from wattlease.runner.rehearsal import LEVEL_ORDERS

STEP = "cat state || echo none"
DUMPS_BY_ITSELF = """
listen()
step = int(Path("state").read_text()) if os.path.exists("state") else 0
print("ready from", step, flush=True)
while not told:
    step += 1
    time.sleep(0.01)
    if os.path.exists("dump"):
        Path("draft").write_text(str(step)); os.rename("draft", "state"); os.unlink("dump")
"""
SAVES = "listen(); wait(); Path('state').write_text(({}).pop(os.path.exists('state')))"
SAVES_TWICE = """
listen(); wait(); step = int(Path('state').read_text()) if os.path.exists('state') else 0
if step < 2 or os.path.exists('new'): Path('state').write_text(str(step + 1))
"""


def dump(yard):
    (order := yard.work() / "dump").touch()
    eventually(lambda: not order.exists())
    return (yard.work() / "state").read_text()


@pytest.mark.parametrize(
    ("output", "progress"),
    [("0\n", 0), (" 12 ", 12), ("1.5e3", 1500), ("done\n", DONE), ("none", NONE)],
)
def test_what_a_check_may_print(output, progress):
    assert parse(output) == (progress, "", True)


@pytest.mark.parametrize("output", ["", "-1", "nan", "inf", "1\n2", "step 3", "Done"])
def test_anything_else_means_that_the_files_are_no_good(output):
    assert parse(output).fault


@pytest.mark.parametrize("check", ["echo 1", "echo done"])
def test_a_check_that_needs_no_files_fails_the_job_before_it_runs(yard, check):
    [runner] = yard.launch_gang(job(yard, "wait()", check=check))
    assert fails_its_check(runner) and scan(runner).hopeless
    assert "in an empty folder" in scan(runner).cause and "ready" not in runner.log(1)


def test_so_does_one_that_cannot_be_run_though_another_server_may_have_it(yard):
    spec = job(yard, "wait()")
    [runner] = yard.launch_gang(replace(spec, on_exit=replace(spec.on_exit, check=("/no/such",))))
    assert exit_code(runner) == 127 and "/no/such" in scan(runner).cause
    assert not scan(runner).hopeless


def test_a_program_is_not_told_while_its_check_cannot_be_run(yard):
    (check := yard.folder / "check").write_text("#!/bin/sh\necho none\n")
    check.chmod(0o755)
    spec = job(yard, "listen(); wait(); save()")
    [runner] = yard.launch_gang(replace(spec, on_exit=replace(spec.on_exit, check=(str(check),))))
    starts(runner, 1)
    check.unlink()
    runner.save(1, hold=True)
    assert "cannot be run" in refusal(runner, 1) and not (yard.work() / "state").exists()


@pytest.mark.parametrize(
    ("check", "cause"),
    [
        ("echo 7; echo 'bad sum' >&2; exit 3", "exits with 3: bad sum"),
        ("echo about 7", "prints 'about 7'"),
        ("seq 1000; printf '%300s' 7", "prints '..."),
        ("sleep 999", "gives no answer"),
    ],
)
def test_a_check_that_fails_says_why_and_the_working_folder_is_kept(yard, hasten, check, cause):
    hasten("check.PATIENCE_S = 2" * ("sleep" in check))
    spec = job(yard, "listen(); wait(); save()", check=f"[ -e state ] || exit; {check}")
    runner = tell(yard, spec, hold=True)
    assert fails_its_check(runner) and cause in scan(runner).cause
    runner.stop("crashed")
    assert (yard.work() / "state").exists()


def test_progress_that_goes_back_is_no_checkpoint(yard):
    runner = tell(yard, job(yard, SAVES.format(["20", "19"]), check=STEP))
    assert kept(runner) == "20" and starts(runner, 2)
    runner.save(2, hold=False)
    assert fails_its_check(runner, 2) and "19, and its last checkpoint is at 20" in runner.log(1)


def test_nor_is_it_after_a_move(yard):
    spec = job(yard, SAVES.format(["20", "19"]), check=STEP)
    [moved] = yard.move([tell(yard, spec, hold=True)], spec, 1)
    starts(moved, 1)
    moved.save(2, hold=False)
    assert fails_its_check(moved, 2)


def test_a_restored_checkpoint_that_fails_its_check_is_not_resumed(yard):
    spec = job(yard, "wait()", check=STEP)
    runner, start = yard.runner(), replace(yard.start(spec), shard=Shard(0, b"", ()))
    Path(runner.restore_folder(start), "state").write_text("torn")
    runner.launch(start)
    assert fails_its_check(runner) and "ready" not in runner.log(1)


def test_a_program_that_its_check_calls_done_is_left_to_end(yard):
    runner = tell(yard, job(yard, "listen(); save('done'); wait(); print('cut short')"))
    assert "left to end" in refusal(runner, 1) and "cut short" not in runner.log(1)


def rehearsed(yard, spec):
    runner = tell(yard, spec, hold=True)
    assert kept(runner) == "1" and scan(runner).rehearsal == "due"
    runner.release()
    starts(runner, 2)
    runner.save(2, hold=False)
    assert kept(runner, number=2) == "2" and scan(runner).rehearsal == "passed"
    return runner


def test_two_saves_with_new_progress_pass_the_rehearsal(yard):
    assert starts(rehearsed(yard, job(yard, SAVES_TWICE, check=STEP)), 3)


def test_a_program_that_has_only_just_resumed_may_have_nothing_new(yard):
    runner = rehearsed(yard, job(yard, SAVES_TWICE, check=STEP))
    starts(runner, 3)
    runner.save(3, hold=True)
    assert kept(runner, number=3) == "2" and scan(runner).rehearsal == "passed"


class TestAnOrderThatMeetsAProgramsOwnDump:
    """It has passed its rehearsal, and now has nothing new unless there is a file `new`."""

    @pytest.fixture
    def order(self, yard, hasten):
        hasten(MATURE)
        runner, numbers = rehearsed(yard, job(yard, SAVES_TWICE, check=STEP)), count(3)

        def order(hold=False):
            starts(runner, number := next(numbers))
            runner.save(number, hold)
            step, rehearsal = kept(runner, number=number), scan(runner).rehearsal
            runner.release()
            return step, rehearsal

        return order

    def test_it_is_parked_from_that_dump_however_often(self, order):
        assert {order(hold=True) for _ in range(LEVEL_ORDERS + 3)} == {("2", "passed")}

    def test_it_is_given_up_only_after_several_in_a_row(self, yard, order):
        assert {order() for _ in range(LEVEL_ORDERS + 1)} == {("2", "passed")}
        (yard.work() / "new").touch()
        assert order() == ("3", "passed")
        (yard.work() / "new").unlink()
        assert {order() for _ in range(LEVEL_ORDERS + 2)} == {("3", "passed")}
        assert order() == ("3", "failed")


@pytest.mark.parametrize("independent", [False, True])
def test_only_independent_ranks_may_be_at_different_numbers(yard, independent):
    body = "listen(); wait(); Path('state').write_text(str(5 + rank))"
    gang = tell(yard, job(yard, body, servers=2, check=STEP, independent=independent), hold=True)
    if independent:
        assert [kept(runner) for runner in gang] == ["5", "6"]
    else:
        assert fails_its_check(gang[0]) and gang[1].snapshot(1) is None


def test_a_gang_with_a_finished_rank_saves_if_the_check_calls_that_rank_done(yard):
    body = "listen(); rank and (save('done'), print('ready', os.getpid()), sys.exit())"
    gang = yard.launch_gang(job(yard, f"{body}; wait(); save()", files=("*",), servers=2))
    assert all(starts(runner, 1) for runner in gang)
    eventually(lambda: not Path("/proc", gang[1].log(1).split()[1]).exists())
    gang[0].save(1, hold=False)
    assert kept(gang[0]) == kept(gang[1], "done") == "saved" and starts(gang[0], 2)
    assert starts(gang[1], 1)


class TestAProgramThatEndsUntold:
    """The stop file stands for somebody else's signal, since these jobs are told by USR1."""

    SAVES_THEN_FINISHES = "listen(); again = os.path.exists('state'); again or wait()"
    SAVES_THEN_FINISHES += "; print('resumed' * again); save('done' if again else 'state')"

    @pytest.mark.parametrize("servers", [1, 2])
    def test_exit_0_with_new_progress_is_resumed_and_not_done(self, yard, servers):
        body = self.SAVES_THEN_FINISHES.replace("wait()", "print('ready')")
        gang = yard.launch_gang(job(yard, body, servers=servers))
        assert all(exit_code(each) == 0 and each.log(1).count("resumed") == 1 for each in gang)

    def test_an_independent_rank_is_resumed_without_waiting_for_the_others(self, yard):
        gang = yard.launch_gang(job(yard, self.SAVES_THEN_FINISHES, servers=2, independent=True))
        assert all(starts(runner, 1) for runner in gang)
        (yard.work("b") / "stop").touch()
        assert eventually(lambda: "resumed" in gang[1].log(1)) and scan(gang[0]).exit_code is None

    @pytest.mark.parametrize("ending", ["sys.exit(1)", "os.abort()"])
    def test_a_failure_after_its_result_is_done(self, yard, ending):
        [runner] = yard.launch_gang(job(yard, f"save('done'); {ending}"))
        assert exit_code(runner) == 0

    def test_a_failure_before_its_result_keeps_its_code(self, yard):
        [runner] = yard.launch_gang(job(yard, "save(); sys.exit(3)"))
        assert exit_code(runner) == 3 and not scan(runner).hopeless

    def test_exit_0_with_torn_files_goes_back_to_the_last_checkpoint(self, yard):
        [runner] = yard.launch_gang(job(yard, "save('a')", files=("a", "state")))
        assert fails_its_check(runner) and not scan(runner).hopeless

    @pytest.mark.parametrize(("body", "runs"), [("pass", 1), ("save()", 2)])
    def test_with_a_check_that_never_prints_done_it_fails_for_good(self, yard, body, runs):
        [runner] = yard.launch_gang(job(yard, f"print('ready'); {body}"))
        assert fails_its_check(runner) and scan(runner).hopeless and starts(runner, runs)
        assert "and not done" in scan(runner).cause

    @pytest.mark.parametrize("independent", [False, True])
    def test_a_worker_with_no_state_is_done_with_its_gang(self, yard, independent):
        spec = job(yard, "rank or save('done')", servers=2, independent=independent)
        assert [exit_code(runner) for runner in yard.launch_gang(spec)] == [0, 125 * independent]

    def test_so_is_a_rank_with_a_dump_of_its_own_and_no_result(self, yard):
        body = "print('ready'); save(); rank or save('done')"
        gang = yard.launch_gang(job(yard, body, servers=2))
        assert all(exit_code(runner) == 0 and starts(runner, 1) for runner in gang)

    def test_a_check_that_is_away_is_waited_for(self, yard):
        (check := yard.folder / "check").write_text("#!/bin/sh\nls done || echo none\n")
        check.chmod(0o755)
        spec = job(yard, "wait(); save('done'); print('finished')")
        [runner] = yard.launch_gang(
            replace(spec, on_exit=replace(spec.on_exit, check=(str(check),)))
        )
        starts(runner, 1)
        away = check.rename(yard.folder / "away")
        (yard.work() / "stop").touch()
        assert eventually(lambda: "finished" in runner.log(1)) and stands_still(runner)
        away.rename(check)
        assert exit_code(runner) == 0


class TestAProgramThatOnlySavesByItself:
    @pytest.mark.parametrize("dumped", [True, False], ids=["after a dump", "before its first"])
    def test_it_is_told_once_and_from_then_on_loses_nothing(self, yard, hasten, dumped):
        hasten(MATURE)
        [runner] = yard.launch_gang(job(yard, DUMPS_BY_ITSELF, check=STEP))
        starts(runner, 1)
        first = dump(yard) if dumped else "0"
        runner.save(1, hold=True)
        assert "cannot move" in refusal(runner, 1) and scan(runner).rehearsal == "failed"
        starts(runner, 2)
        for number in (2, 3):
            step = dump(yard)
            runner.save(number, hold=False)
            assert kept(runner, number=number) == step
        assert re.findall(r"ready from (\d+)", runner.log(1)) == ["0", first]

    @pytest.mark.parametrize("why", ["it names no signal", "an earlier instance failed"])
    def test_it_is_never_stopped_or_held(self, yard, why):
        named = why != "it names no signal"
        spec = job(yard, DUMPS_BY_ITSELF, check=STEP, signal="USR1" if named else None)
        runner = yard.runner()
        runner.launch(replace(yard.start(spec), rehearsal="failed" if named else "due"))
        starts(runner, 1)
        runner.save(1, hold=False)
        assert "no saved progress" in refusal(runner, 1)
        step = dump(yard)
        runner.save(2, hold=False)
        assert kept(runner, number=2) == step
        runner.save(3, hold=True)
        assert "cannot move" in refusal(runner, 3) and dump(yard) != step and starts(runner, 1)

    def test_an_order_as_it_starts_settles_nothing_and_is_not_repeated_at_once(self, yard):
        runner = tell(yard, job(yard, DUMPS_BY_ITSELF, check=STEP))
        assert refusal(runner, 1) and starts(runner, 2) and scan(runner).rehearsal == "due"
        runner.save(2, hold=False)
        assert len({dump(yard) for _ in range(20)}) == 20 and starts(runner, 2)

    def test_half_a_dump_fails_only_the_save(self, yard):
        body = "save('a'); wait()"
        runner = tell(yard, job(yard, body, files=("a", "state"), signal=None))
        assert "exits with" in refusal(runner, 1) and scan(runner).exit_code is None

    def test_files_that_change_as_they_are_copied_are_no_checkpoint(self, yard, hasten):
        hasten(WRITES_DURING_EACH_COPY)
        runner = tell(yard, job(yard, "save(); wait()", signal=None))
        assert "'state' kept changing" in refusal(runner, 1) and scan(runner).exit_code is None


WRITES_DURING_EACH_COPY = """
from wattlease.runner import kept_files
copy = kept_files._copy_content
def copy_and_write(path, *rest):
    copy(path, *rest)
    with open(path, "ab") as file:
        file.write(b".")
kept_files._copy_content = copy_and_write
"""
