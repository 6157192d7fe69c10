"""A log that takes no line holds up no cap."""

import threading

from tests.agent.fakes import Machine
from wattlease.daemons.narration import NarratedPower
from wattlease.system.logs import BACKLOG_LINES, Log, unblocking_log


def test_a_cap_is_set_before_it_is_logged():
    machine, seen = Machine(), []
    NarratedPower(machine, Log("n0", lambda _: seen.append(machine.cap_w))).set_cap(400)
    assert seen == [400]


def test_caps_go_on_while_the_log_hangs_and_its_backlog_is_bounded():
    machine, back, lines = Machine(), threading.Event(), []
    with unblocking_log("n0", lambda line: lines.append(back.wait() and line)) as log:
        power = NarratedPower(machine, log)
        for cap_w in range(1, 3 * BACKLOG_LINES):
            power.set_cap(cap_w)
            assert machine.cap_w == cap_w
        back.set()
    assert b'"cap_w":1,' in lines[0] and len(lines) <= BACKLOG_LINES + 1
