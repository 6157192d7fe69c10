"""Jobs that an earlier release took. An unmodified program of that time has no check."""

from msgspec.structs import replace

from tests.runner.harness import eventually, exit_code, refusal
from tests.runner.test_exit_mode import scripted
from wattlease.job.mailbox import Mailbox
from wattlease.model.jobs import Shard

WAITING = "echo up; until [ -f stop ] || [ -f end ]; do sleep 0.02; done; ls"


def unchecked(servers):
    spec = scripted(WAITING, servers=servers)
    return replace(spec, on_exit=replace(spec.on_exit, check=(), saved_codes=(85,)))


def test_a_gang_with_no_check_goes_on_and_is_not_told(yard):
    gang = [yard.runner("a"), yard.runner("b")]
    for rank, runner in enumerate(gang):
        runner.launch(yard.start(unchecked(2), rank))
    for runner in gang:
        eventually(lambda runner=runner: "up" in runner.log(1))
        runner.save(1, hold=True)
    for name, runner in zip("ab", gang, strict=True):
        assert "no check" in refusal(runner, 1) and not (yard.work(name) / "stop").exists()
        (yard.work(name) / "end").touch()
    assert [exit_code(runner) for runner in gang] == [0, 0]


def test_one_that_was_parked_resumes_from_its_checkpoint(yard):
    runner, start = yard.runner(), replace(yard.start(unchecked(1)), shard=Shard(0, b"", ()))
    runner.restore_folder(start)
    runner.launch(start)
    assert (exit_code(runner), runner.log(1)) == (0, "resumed\n")


def test_a_restarted_worker_takes_over_a_status_that_has_a_field_since_dropped(tmp_path):
    mailbox = Mailbox(tmp_path)
    mailbox.outbox.mkdir()
    mailbox.status.write_text('{"saved": 3, "ended_when_told": false}')
    assert mailbox.read_earlier_status().saved == 3
