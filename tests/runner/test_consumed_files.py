"""A resume that renames or unpacks the kept file leaves nothing to keep until the next save."""

import pytest

from tests.runner.harness import eventually, refusal
from tests.runner.test_habits import job, kept, starts, tell
from tests.runner.test_long_waits import hasten  # noqa: F401

SAVES_BY_ITSELF = """
def log(): print('a line', file=open('log', 'a'), flush=True)
log(); listen()
if os.path.exists('state'): save('input'); os.unlink('state')
elif not os.path.exists('input'): save()
print('ready', flush=True)
while not told:
    if os.path.exists('dump'): save(); os.unlink('dump'); print('dumped', flush=True)
    time.sleep(0.01)
log(); os._exit(0)
"""


@pytest.mark.parametrize("files", [("state",), ("state", "log")], ids=["alone", "beside a log"])
def test_a_program_whose_file_was_unpacked_is_left_to_write_the_next(yard, hasten, files):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S, exit_mode.LONGER = 0.01, 10**6; outcomes.YOUNG_S = 999")
    runner = tell(yard, job(yard, SAVES_BY_ITSELF, files=files))
    assert kept(runner) == "saved"
    for number in (2, 3):
        starts(runner, number)
        runner.save(number, hold=False)
        assert "'state' is gone" in refusal(runner, number)
    starts(runner, 4)
    runner.save(4, hold=False)
    assert "left to run" in refusal(runner, 4)
    (yard.work() / "dump").touch()
    eventually(lambda: "dumped" in runner.log(1))
    runner.save(5, hold=True)
    assert kept(runner, number=5) == "saved"


def test_a_program_that_is_killed_as_it_loads_its_unpacked_file_gives_no_checkpoint(yard, hasten):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01; telling.PROMPT_S = 999")
    body = "if os.path.exists('input'): print('loading', flush=True); time.sleep(999)"
    wrapper = (
        "trap 'kill -USR1 $p' USR1; cp state input && rm state; PROGRAM & p=$!; wait $p; wait $p"
    )
    runner = tell(yard, job(yard, f"{body}\nlisten(); wait(); save()", wrapper))
    assert kept(runner) == "saved"
    eventually(lambda: "loading" in runner.log(1))
    runner.save(2, hold=True)
    assert "'state' is gone" in refusal(runner, 2)


def test_a_file_may_be_replaced_by_one_of_another_name(yard):
    body = "old = list(Path().glob('state*')); listen(); wait(); save(f'state{len(old)}')"
    runner = tell(yard, job(yard, f"{body}; [x.unlink() for x in old]", files=("state*",)))
    assert kept(runner, "state0") == "saved" and starts(runner, 2)
    runner.save(2, hold=True)
    assert kept(runner, "state1", 2) == "saved"


@pytest.mark.parametrize("then", ["", "open('state', 'w')"], ids=["gone", "opened empty"])
def test_a_file_that_was_only_renamed_is_put_back(yard, hasten, then):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01; outcomes.YOUNG_S = 999")
    body = f"if os.path.exists('state'):\n os.rename('state', 'input'); {then}\nelse: save()"
    runner = tell(yard, job(yard, f"{body}\nlisten(); wait(); os._exit(0)"))
    assert kept(runner) == "saved" and starts(runner, 2)
    runner.save(2, hold=True)
    assert kept(runner, number=2) == "saved" and not (yard.work() / "input").exists()


def test_a_rank_whose_file_is_gone_fails_the_save_of_its_gang(yard, hasten):  # noqa: F811
    hasten("exit_mode.HANDLER_PATIENCE_S = 0.01; outcomes.YOUNG_S = 999")
    body = "again = rank and os.path.exists('state'); again and os.unlink('state')"
    gang = tell(yard, job(yard, f"{body}; listen(); wait(); again or save()", servers=2))
    assert all(kept(runner) and starts(runner, 2) for runner in gang)
    for runner in gang:
        runner.save(2, hold=True)
    assert "'state' is gone" in refusal(gang[1], 2)


def test_a_queue_may_delete_its_tasks_and_add_a_line_for_each(yard):
    body = "os.path.exists('todo') or (os.mkdir('todo'), [save(f'todo/{x}') for x in 'abc'])"
    body += "\nlisten(); wait(); task = min(Path('todo').iterdir()); task.unlink()"
    body += "\nprint(task.name, file=open('results', 'a'), flush=True)"
    runner = tell(yard, job(yard, body, files=("todo", "results")))
    assert kept(runner, "results") == "a\n" and starts(runner, 2)
    runner.save(2, hold=True)
    assert kept(runner, "results", 2) == "a\nb\n"
