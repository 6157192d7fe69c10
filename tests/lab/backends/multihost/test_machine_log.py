"""Machines' records, read back and brought to one clock."""

from pathlib import Path

import pytest

from wattlease_lab.backends.multihost.layout import SpreadError
from wattlease_lab.backends.multihost.machine_log import (
    CLIENTS,
    Closed,
    Listed,
    MachineLog,
    Skew,
    read_machine_runs,
)


def test_times_are_moved_by_the_measured_difference_from_the_clients(tmp_path: Path) -> None:
    for writer, ahead_s in ((CLIENTS, -0.25), ("early", 0.25), ("late", -0.5)):
        machine_log = MachineLog(0.0, tmp_path, writer, "cluster", 100.0)
        machine_log.write(Skew(-3, ahead_s))
        machine_log.write(Listed(10, 9, [], []))
    looks = {
        machine_run.opened.writer: machine_run.entries[1]
        for machine_run in read_machine_runs([tmp_path], "cluster")
    }
    times_s = {writer: (look.since_s, look.t_s) for writer, look in looks.items()}
    assert times_s == {CLIENTS: (9, 10), "early": (8.5, 9.5), "late": (9.25, 10.25)}


def test_a_line_cut_short_and_another_drills_record_are_left_out(tmp_path: Path) -> None:
    MachineLog(0.0, tmp_path, "a", "another", 50.0)
    machine_log = MachineLog(0.0, tmp_path, "a", "cluster", 100.0)
    machine_log.write(Closed(1))
    machine_log.path.write_bytes(machine_log.path.read_bytes() + b'{"type":"clo')
    assert [machine_run.entries for machine_run in read_machine_runs([tmp_path], "cluster")] == [
        [Closed(1)]
    ]


def test_different_start_times_are_refused(tmp_path: Path) -> None:
    MachineLog(0.0, tmp_path, "a", "cluster", 100.0)
    MachineLog(0.0, tmp_path, "b", "cluster", 101.0)
    with pytest.raises(SpreadError, match="different start times"):
        read_machine_runs([tmp_path], "cluster")
