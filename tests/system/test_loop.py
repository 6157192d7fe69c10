import os
import signal

from wattlease.daemons.watchdog import FileWatchdog
from wattlease.system import clock
from wattlease.system.loop import Alarm, Loop


def test_timers_run_in_order_and_never_early():
    loop, ran, start = Loop(), [], clock.now()
    for delay_s in (0.03, 0.01, 0.02):
        loop.call_at(start + delay_s, lambda due_s=delay_s: ran.append((due_s, clock.now())))
    loop.call_at(start + 0.04, loop.stop)
    loop.run()
    assert [due_s for due_s, _ in ran] == [0.01, 0.02, 0.03]
    assert all(at >= start + due_s for due_s, at in ran)


def test_an_alarm_rings_once_at_its_newest_time_unless_cancelled():
    loop, rings, start = Loop(), [], clock.now()
    moved, cancelled = Alarm(loop, lambda: rings.append("moved")), Alarm(loop, rings.clear)
    moved.ring_at(start + 0.02)
    moved.ring_at(start)
    moved.ring_at(start + 0.005)
    loop.call_at(start + 0.01, lambda: rings.append("between"))
    cancelled.ring_at(start + 0.02)
    cancelled.cancel()
    loop.call_at(start + 0.03, loop.stop)
    loop.run()
    assert rings == ["moved", "between"]


def test_timers_within_one_grain_ring_in_one_turn_and_none_early():
    loop, rings, start = Loop(grain_s=1.0), [], clock.now()
    for delay_s in (0.01, 0.02, 0.03):
        loop.call_at(start + delay_s, lambda: rings.append(clock.now()))
    while not rings:
        loop.turn()
    assert len(rings) == 3
    assert min(rings) >= start + 0.03


def test_a_timer_that_is_always_due_starves_no_reader():
    loop, (reader, writer) = Loop(), os.pipe()
    got = []

    def again():
        loop.call_at(0.0, again)

    again()
    os.write(writer, b"x")
    loop.watch(reader, lambda: (got.append(os.read(reader, 1)), loop.stop()))
    loop.run()
    os.close(reader)
    os.close(writer)
    assert got == [b"x"]


def test_sighup_reloads_and_sigterm_stops():
    loop, before, hangups = Loop(), signal.getsignal(signal.SIGTERM), []
    loop.call_later(0, lambda: signal.raise_signal(signal.SIGHUP))
    loop.run(lambda: (hangups.append(1), signal.raise_signal(signal.SIGTERM)))
    assert hangups == [1]
    assert signal.getsignal(signal.SIGTERM) is before


def test_the_guard_reads_what_the_agent_wrote(tmp_path):
    agents, guards = (FileWatchdog(tmp_path / "run" / "watchdog") for _ in range(2))
    assert guards.read() == 0
    agents.write(1234.5)
    assert guards.read() == 1234.5


def test_a_damaged_record_or_one_of_another_boot_reads_as_no_lease(tmp_path):
    path = tmp_path / "watchdog"
    watchdog = FileWatchdog(path)
    watchdog.write(1234.5)
    whole = path.read_bytes()
    for at in range(len(whole)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert watchdog.read() == 0
        path.write_bytes(whole[:at])
        assert watchdog.read() == 0
