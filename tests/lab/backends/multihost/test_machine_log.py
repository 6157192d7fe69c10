"""Machines' records, read back and brought to one clock."""

from pathlib import Path

import pytest

from wattlease_lab.backends.multihost.layout import SpreadError
from wattlease_lab.backends.multihost.machine_log import (
    CLIENTS,
    Closed,
    Diary,
    Listed,
    Skew,
    read_lives,
)


def test_times_are_moved_by_the_measured_difference_from_the_clients(tmp_path: Path) -> None:
    for writer, ahead_s in ((CLIENTS, -0.25), ("early", 0.25), ("late", -0.5)):
        diary = Diary(0.0, tmp_path, writer, "cluster", 100.0)
        diary.write(Skew(-3, ahead_s))
        diary.write(Listed(10, 9, [], []))
    looks = {life.opened.writer: life.entries[1] for life in read_lives([tmp_path], "cluster")}
    times_s = {writer: (look.since_s, look.t_s) for writer, look in looks.items()}
    assert times_s == {CLIENTS: (9, 10), "early": (8.5, 9.5), "late": (9.25, 10.25)}


def test_a_line_cut_short_and_another_drills_record_are_left_out(tmp_path: Path) -> None:
    Diary(0.0, tmp_path, "a", "another", 50.0)
    diary = Diary(0.0, tmp_path, "a", "cluster", 100.0)
    diary.write(Closed(1))
    diary.path.write_bytes(diary.path.read_bytes() + b'{"type":"clo')
    assert [life.entries for life in read_lives([tmp_path], "cluster")] == [[Closed(1)]]


def test_different_start_times_are_refused(tmp_path: Path) -> None:
    Diary(0.0, tmp_path, "a", "cluster", 100.0)
    Diary(0.0, tmp_path, "b", "cluster", 101.0)
    with pytest.raises(SpreadError, match="different start times"):
        read_lives([tmp_path], "cluster")
