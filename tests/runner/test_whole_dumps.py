"""A checkpoint of an unmodified program holds one whole dump of every rank that has state."""

import os
import shlex
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.runner.harness import eventually, fails_its_check, refusal, scan, snapshot
from tests.runner.test_habits import MAPS_THE_CODE, job, kept, starts, tell
from tests.runner.test_owners_check import STEP
from wattlease.job import links
from wattlease.model.jobs import SAVERS_VARIABLE

DUMPS_ON_REQUEST = """
print("ready", flush=True)
while True:
    if os.path.exists("draft"):
        os.rename("draft", "state")
    time.sleep(0.01)
"""

DUMPS_THROUGH_A_MAP = """
import mmap
Path("field").write_bytes(b"00")
field = mmap.mmap(os.open("field", os.O_RDWR), 0)
def end_dump(step):
    Path("draft").write_text(step); os.rename("draft", "state")
field[:] = b"11"; end_dump("1")
field[:1] = b"2"
print("ready", flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
field[1:] = b"2"; end_dump("2")
while os.path.exists("restless"):
    field[:] = os.urandom(2)
    time.sleep(0.001)
time.sleep(999)
"""


def never_told(yard, body=DUMPS_ON_REQUEST, check=STEP, **options):
    gang = yard.launch_gang(job(yard, body, check=check, signal=None, **options))
    assert all(starts(runner, 1) for runner in gang)
    return gang


def dump(yard, name, step):
    (written := yard.work(name) / "written").write_text(str(step))
    os.chown(written, written.parent.stat().st_uid, -1)
    draft = written.rename(written.with_name("draft"))
    eventually(lambda: not draft.exists())


class TestARankThatPrintsNone:
    def test_it_is_not_left_out_of_the_gangs_first_dump(self, yard):
        gang = never_told(yard, servers=2)
        dump(yard, "a", 100)
        gang[0].save(1, hold=False)
        assert "yet to save" in refusal(gang[1], 1) and not refusal(gang[0], 1)
        dump(yard, "b", 100)
        gang[0].save(2, hold=False)
        assert [os.listdir(snapshot(runner, 2).folder) for runner in gang] == [["state"]] * 2

    def test_later_dumps_do_not_show_that_it_has_no_state_since_its_own_may_all_fail(self, yard):
        gang = never_told(yard, servers=2)
        for number in (1, 2, 3):
            dump(yard, "a", 100 * number)
            gang[0].save(number, hold=False)
            assert f"{SAVERS_VARIABLE}=N" in refusal(gang[1], number)

    @pytest.mark.parametrize("wrapper", [MAPS_THE_CODE, MAPS_THE_CODE.replace("exit 0", "exit 85")])
    def test_a_first_save_that_fails_behind_a_wrapper_gives_no_checkpoint(self, yard, wrapper):
        gang = tell(yard, job(yard, "listen(); wait(); rank and 1 / 0; save()", wrapper, servers=2))
        assert fails_its_check(gang[1]) and gang[0].snapshot(1) is None

    def test_nor_is_its_gang_resumed_if_somebody_else_has_told_it_to_save(self, yard):
        gang = yard.launch_gang(job(yard, "print('ready'); rank or save()", servers=2))
        assert fails_its_check(gang[1]) and "prints none" in scan(gang[1]).cause
        assert starts(gang[0], 1)

    @pytest.mark.parametrize(
        ("ending", "wrapper"),
        [
            ("os.kill(os.getpid(), 9)", "exec PROGRAM"),
            ("(save('draft'), 1 / 0)", "exec PROGRAM"),
            ("(save('draft'), os.kill(os.getpid(), 9))", MAPS_THE_CODE),
        ],
        ids=["killed", "an error", "killed under a wrapper"],
    )
    def test_its_gang_does_not_go_on_if_its_first_save_is_cut_short(self, yard, ending, wrapper):
        body = f"listen(); wait(); {ending} if rank else save()"
        gang = tell(yard, job(yard, body, wrapper, servers=2))
        assert fails_its_check(gang[1]) and "prints none" in scan(gang[1]).cause
        assert gang[0].snapshot(1) is None and starts(gang[0], 1)

    @pytest.mark.parametrize("ending", ["rank and 1 / 0; save()", "rank or save(); 1 / 0"])
    def test_nor_if_it_ends_with_an_error_before_it_has_written_anything(self, yard, ending):
        gang = tell(yard, job(yard, f"listen(); wait(); {ending}", servers=2))
        assert fails_its_check(gang[1]) and f"{SAVERS_VARIABLE}=N" in scan(gang[1]).cause
        assert scan(gang[1]).rehearsal == "failed", "a healthy gang would fail at each try"
        assert gang[0].snapshot(1) is None and starts(gang[0], 1)

    def test_nor_whatever_its_exit_code_if_its_owner_says_that_it_has_state(self, yard):
        spec = job(yard, "listen(); wait(); rank and 1 / 0; save()", MAPS_THE_CODE, servers=2)
        gang = tell(yard, replace(spec, env={SAVERS_VARIABLE: "2"}))
        assert fails_its_check(gang[1]) and gang[0].snapshot(1) is None

    @pytest.mark.parametrize("savers", ["1", "2"])
    def test_its_owners_word_needs_no_second_dump(self, yard, savers):
        spec = job(yard, DUMPS_ON_REQUEST, servers=2, check=STEP, signal=None)
        gang = yard.launch_gang(replace(spec, env={SAVERS_VARIABLE: savers}))
        assert all(starts(runner, 1) for runner in gang)
        for number in (1, 2):
            dump(yard, "a", 100 * number)
            gang[0].save(number, hold=False)
            assert snapshot(gang[1], number) if savers == "1" else refusal(gang[1], number)

    @pytest.mark.parametrize(
        ("ending", "env"),
        [
            ("sys.exit(rank)", {SAVERS_VARIABLE: "1"}),
            ("rank and os.abort()", {SAVERS_VARIABLE: "1"}),
            ("sys.exit(85)", {SAVERS_VARIABLE: "1"}),
            ("rank and save('timings')", {SAVERS_VARIABLE: "1"}),
        ],
    )
    def test_a_worker_may_end_in_any_way(self, yard, ending, env):
        no_core = "import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0))"
        body = f"{no_core}; listen(); wait(); rank or save(); {ending}"
        gang = tell(yard, replace(job(yard, body, servers=2), env=env))
        assert all(snapshot(runner, 1) and starts(runner, 2) for runner in gang)


class TestADumpThroughAMemoryMap:
    @pytest.fixture
    def runner(self, yard):
        """Its keeper has been ordered to save in the middle of a dump, and has run the check."""
        check = f"{STEP}; touch {yard.results}/checked"
        [runner] = never_told(yard, DUMPS_THROUGH_A_MAP, check, files=("state", "field"))
        (checked := yard.results / "checked").unlink()
        runner.save(1, hold=False)
        eventually(checked.exists)
        return runner

    def test_it_is_copied_once_it_has_ended(self, yard, runner):
        (yard.work() / "go").touch()
        copy = Path(snapshot(runner, 1).folder)
        assert [(copy / name).read_text() for name in ("state", "field")] == ["2", "22"]

    def test_it_is_refused_if_its_contents_go_on_changing(self, yard, runner):
        (yard.work() / "restless").touch()
        (yard.work() / "go").touch()
        assert "'field' kept changing" in refusal(runner, 1)

    def test_the_wait_for_it_ends_with_the_order(self, runner):
        runner.release()
        assert "no dump was seen to end" in refusal(runner, 1)

    def test_a_rank_with_no_map_gives_the_same_dump(self, yard):
        body = f"exec({DUMPS_ON_REQUEST!r} if rank else {DUMPS_THROUGH_A_MAP!r})"
        check = f"{STEP}; touch {yard.results}/checked$RANK"
        gang = never_told(yard, body, check, files=("state", "field"), servers=2)
        dump(yard, "b", 1)
        (checked := yard.results / "checked0").unlink()
        gang[0].save(1, hold=False)
        eventually(checked.exists)
        dump(yard, "b", 2)
        (yard.work() / "go").touch()
        assert [kept(runner) for runner in gang] == ["2", "2"]

    def test_the_ready_check_sees_a_save_that_was_ordered_and_cut_short(self, yard):
        if links._kind_of_disk(yard.folder.resolve()) in ("tmpfs", "ramfs"):
            pytest.skip("the temporary folder is in memory, so its pages are never written out")
        body = DUMPS_THROUGH_A_MAP.partition("field[:1]")[0]
        body += "listen(); wait(); time.sleep(0.05); field[:1] = b'2'; os._exit(1)"
        check = shlex.join(yard.check("step", "state", "field"))
        assert fails_its_check(tell(yard, job(yard, body, files=("state", "field"), check=check)))


def test_a_copy_holds_more_work_only_if_some_ranks_number_has_grown(yard):
    def work_s(number):
        gang[0].save(number, hold=False)
        return min(snapshot(runner, number).progress_s for runner in gang)

    gang = never_told(yard, servers=2, independent=True)
    dump(yard, "a", 1)
    dump(yard, "b", 1)
    first_s, same_s = work_s(1), work_s(2)
    dump(yard, "b", 2)
    assert 0 < first_s == same_s < work_s(3)
