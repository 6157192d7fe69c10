from tests.agent.fakes import SHARD, Bench, Machine
from wattlease.model.leases import Phase, same_boot
from wattlease.model.tasks import Release, Save, Saved, ShutDown, Stop, Stopped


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
    assert bench.replies == [Saved(7, 20, SHARD, (1, 2), 12.0)]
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
