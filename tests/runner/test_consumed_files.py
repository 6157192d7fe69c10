"""A resume that renames or unpacks the kept file leaves nothing to keep until the next save."""

import pytest

from tests.runner.harness import eventually, fails_its_check, refusal, scan
from tests.runner.test_habits import job, kept, needing, starts, tell

STATE = needing("state")
RESULTS = "[ -e results ] && wc -l < results || echo none"
WENT_BACK = "prints none, and its last checkpoint is at 1"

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
def test_a_program_whose_file_was_unpacked_is_left_to_write_the_next(yard, files):
    spec = job(yard, SAVES_BY_ITSELF, files=files, check=STATE, signal=None)
    runner = tell(yard, spec)
    assert kept(runner) == "saved"
    (yard.work() / "state").rename(yard.work() / "input")
    runner.save(2, hold=False)
    assert WENT_BACK in refusal(runner, 2)
    (yard.work() / "dump").touch()
    eventually(lambda: "dumped" in runner.log(1))
    runner.save(3, hold=False)
    assert kept(runner, number=3) == "saved" and starts(runner, 1)


TAKES_ITS_FILE = {
    "unpacked": "save('input'); os.unlink('state')",
    "renamed": "os.rename('state', 'input')",
    "renamed, beside a fresh log": "os.rename('state', 'input'); save('log')",
    "renamed, beside its like": "os.rename('state', 'input'); save('mesh')",
    "opened empty": "os.rename('state', 'input'); open('state', 'w')",
}


@pytest.mark.parametrize("how", TAKES_ITS_FILE)
def test_a_program_that_stops_with_its_file_gone_goes_back_to_its_checkpoint(yard, how):
    body = f"if os.path.exists('state'): {TAKES_ITS_FILE[how]}; listen(); wait(); os._exit(0)"
    body += "\nprint('from nothing', flush=True); listen(); wait(); save()"
    runner = tell(yard, job(yard, body, files=("state", "log", "mesh"), check=STATE))
    assert kept(runner) == "saved" and starts(runner, 2)
    runner.save(2, hold=True)
    assert fails_its_check(runner, 2) and runner.log(1).count("from nothing") == 1


def test_a_program_that_is_killed_as_it_loads_its_unpacked_file_gives_no_checkpoint(yard, hasten):
    hasten("exit_mode.STARTING_S = 0")
    body = "if os.path.exists('input'): signal.signal(10, lambda *_: os.kill(os.getpid(), 9))"
    body += "; print('loading', flush=True); time.sleep(999)"
    wrapper = (
        "trap 'kill -USR1 $p' USR1; cp state input && rm state; PROGRAM & p=$!; wait $p; wait $p"
    )
    runner = tell(yard, job(yard, f"{body}\nlisten(); wait(); save()", wrapper))
    assert kept(runner) == "saved"
    eventually(lambda: "loading" in runner.log(1))
    runner.save(2, hold=True)
    assert fails_its_check(runner, 2) and WENT_BACK in scan(runner).cause


def test_a_file_may_be_replaced_by_one_of_another_name(yard):
    body = "old = list(Path().glob('state*')); listen(); wait(); save(f'state{len(old)}')"
    check = "ls state* | tr -d a-z | grep . || echo none"
    spec = job(yard, f"{body}; [x.unlink() for x in old]", files=("state*",), check=check)
    runner = tell(yard, spec)
    assert kept(runner, "state0") == "saved" and starts(runner, 2)
    runner.save(2, hold=True)
    assert kept(runner, "state1", 2) == "saved"


def test_a_rank_whose_file_is_gone_fails_the_save_of_its_gang(yard):
    body = "again = rank and os.path.exists('state'); again and os.unlink('state')"
    gang = tell(yard, job(yard, f"{body}; listen(); wait(); again or save()", servers=2))
    assert all(kept(runner) and starts(runner, 2) for runner in gang)
    for runner in gang:
        runner.save(2, hold=True)
    assert fails_its_check(gang[1], 2) and gang[0].snapshot(2) is None


@pytest.mark.parametrize(
    "tasks",
    [["a", "b", "c"], ["a", "b"], ["task.00001", "task.00002", "task.00003"]],
    ids=["named", "down to its last", "numbered"],
)
def test_a_queue_may_delete_its_tasks_and_add_a_line_for_each(yard, tasks):
    body = f"os.path.exists('todo') or (os.mkdir('todo'), [save('todo/' + x) for x in {tasks}])"
    body += "\nlisten(); wait(); task = min(Path('todo').iterdir()); task.unlink()"
    body += "\nprint(task.name, file=open('results', 'a'), flush=True)"
    runner = tell(yard, job(yard, body, files=("todo", "results"), check=RESULTS))
    assert kept(runner, "results").split() == tasks[:1] and starts(runner, 2)
    runner.save(2, hold=True)
    assert kept(runner, "results", 2).split() == tasks[:2]
