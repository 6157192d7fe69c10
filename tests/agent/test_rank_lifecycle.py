import pytest

from tests.agent.fakes import SHARD, Bench, Machine
from wattlease.agent.rank_lifecycle import NOT_HELD
from wattlease.model.leases import Phase, same_boot
from wattlease.model.ports import SaveError
from wattlease.model.tasks import Failed, Release, Save, Saved, ShutDown, Stop, Stopped


def test_a_rank_is_launched_only_by_a_raise_and_only_with_its_shard():
    bench = Bench(Machine(running=False))
    bench.grant(tasks=[bench.start(8, shard=SHARD)])
    bench.grant(400, rise=True)
    assert (bench.report.phase, bench.machine.launched) == (Phase.FETCHING, [])
    bench.machine.transfers[0].finished = True
    bench.wait(0.1)
    bench.grant(400)
    assert (bench.report.phase, bench.machine.launched) == (Phase.READY, [])
    bench.grant(400, rise=True)
    assert (bench.report.phase, bench.machine.launched) == (Phase.RUNNING, [8])


def test_a_late_start_cannot_revive_a_stopped_instance():
    bench = Bench(Machine(running=False))
    bench.grant(tasks=[Stop(8, "moved", 5, 0)])
    bench.grant(tasks=[bench.start(8)])
    bench.grant(400, rise=True)
    assert Stopped(8, 5) in bench.replies
    assert bench.machine.launched == []


def test_a_start_for_an_earlier_session_is_ignored():
    bench = Bench(Machine(running=False))
    bench.grant(tasks=[bench.start(8, session=2)])
    assert bench.report.token == 0


def test_no_proof_is_given_while_a_process_is_left():
    class Undying(Machine):
        def stop(self, why):
            pass

    bench = Bench(Undying())
    bench.grant(tasks=[Stop(7, "moved", 5, 0)])
    bench.wait(1)
    assert bench.replies == []
    bench.machine.rank = None
    bench.wait(0.1)
    assert bench.replies == [Stopped(7, 5)]


def test_an_old_release_does_not_let_go_of_a_newer_hold():
    bench = Bench()
    bench.grant(tasks=[Save(7, 20, True, ("a", "b"))])
    bench.machine.transfers[0].finished = True
    bench.wait(0.1)
    assert bench.replies == [Saved(7, 20, SHARD, (1, 2), 12.0, resumed=0)]
    bench.grant(tasks=[Release(7, 19, 3)])
    assert (bench.report.phase, bench.machine.acknowledged) == (Phase.HELD, [])
    bench.grant(tasks=[Release(7, 20, 20)])
    assert (bench.report.phase, bench.machine.acknowledged) == (Phase.RUNNING, [20])


def test_a_pause_gives_up_a_checkpoint_in_progress():
    bench = Bench()
    bench.grant(tasks=[Save(7, 20, True, ("a", "b"))])
    bench.grant(run=False)
    assert [reply.shard for reply in bench.replies] == [None]
    assert bench.machine.transfers[0].shard is None
    assert not bench.machine.rank.held


def test_a_server_shuts_down_only_when_empty_and_unchanged():
    bench = Bench()
    version = bench.report.version
    bench.grant(tasks=[ShutDown(version)])
    bench.grant(tasks=[Stop(7, "parked", 5, 0)])
    bench.grant(tasks=[ShutDown(version)])
    assert not bench.machine.off
    bench.grant(tasks=[ShutDown(bench.report.version)])
    assert bench.machine.off


def test_sessions_differ_at_each_restart_and_tell_whether_the_server_rebooted():
    first, second, rebooted = (
        Bench(seed=seed, boot=boot).report.session for seed, boot in ((1, 5), (2, 5), (3, 6))
    )
    assert first != second
    assert same_boot(first, second)
    assert not same_boot(first, rebooted)


def test_a_hold_is_vouched_for_only_while_the_rank_is_held():
    bench, save = Bench(), Save(7, 20, True, ("a", "b"))
    bench.grant(tasks=[save])
    bench.machine.rank.held, bench.machine.transfers[0].finished = 0, True
    bench.wait(0.1)
    assert [(reply.shard, reply.cause) for reply in bench.replies] == [(None, NOT_HELD)]


def test_an_answer_is_repeated_only_while_its_hold_stands():
    bench, save = Bench(), Save(7, 20, True, ("a", "b"))
    bench.grant(tasks=[save])
    bench.machine.transfers[0].finished = True
    bench.wait(0.1)
    bench.grant(tasks=[save])
    bench.machine.rank.held = 0
    bench.grant(tasks=[save])
    assert [reply.shard for reply in bench.replies] == [SHARD, SHARD, None]


@pytest.mark.parametrize("call", ["save", "snapshot"])
def test_a_hold_that_fails_is_answered_with_its_cause_and_only_the_leader_lets_the_job_go(call):
    def fail(*_):
        raise SaveError("no room")

    bench = Bench(type("Failing", (Machine,), {call: fail})())
    bench.grant(tasks=[Save(7, 20, True, ("a", "b"))])
    assert bench.replies == [Saved(7, 20, None, (), 0.0, "no room")]
    assert bench.report.phase == (Phase.HELD if call == "snapshot" else Phase.RUNNING)
    bench.grant(tasks=[Release(7, 20, 0)])
    assert bench.report.phase == Phase.RUNNING


def test_a_failed_restore_is_answered_with_its_cause():
    bench = Bench(Machine(running=False))
    bench.grant(tasks=[bench.start(8, shard=SHARD)])
    bench.machine.transfers[0].cancel()
    bench.wait(0.1)
    assert (bench.replies, bench.report.token) == ([Failed(8, None, "no room", ran=False)], 0)


def test_every_report_tells_of_a_failed_rank():
    bench = Bench()
    bench.machine.rank.exit_code, bench.machine.rank.cause = 2, "no such file"
    bench.wait(3)
    assert {report.replies for report in bench.reports[-2:]} == {(Failed(7, 2, "no such file"),)}


def test_no_process_is_killed_while_its_grace_lasts():
    class Tidy(Machine):
        tidying = True

        def wind_down(self, grace_s):
            return self.tidying

    bench = Bench(Tidy())
    bench.grant(tasks=[Stop(7, "done", 5, 0, grace_s=10)])
    bench.wait(1)
    assert bench.machine.rank and not bench.replies
    bench.machine.tidying = False
    bench.wait(0.1)
    assert bench.replies == [Stopped(7, 5)]


def test_a_token_that_has_run_is_not_started_again_by_an_agent_that_has_lost_its_record():
    bench = Bench(Machine(running=False))
    bench.grant(tasks=[bench.start(8)])
    bench.grant(400, rise=True)
    bench.machine.rank = None
    successor = Bench(bench.machine, seed=2)
    successor.grant(tasks=[successor.start(8)])
    successor.grant(400, rise=True)
    assert (successor.replies, bench.machine.launched) == ([Stopped(8, 0)], [8])
