"""Each second's bounds stay with an event, and stay true however long it lasts."""

from math import inf

import numpy as np
import pytest

from tests.ledger.test_ledger import NOON, apply
from tests.ledger.test_verdicts import accepted, guessed, read, watched
from wattlease.ledger.records import Point, State
from wattlease.ledger.seconds import (
    ROW,
    extended,
    packed_seconds,
    page_of_seconds,
    sealed,
    shortened,
)
from wattlease.ledger.state import Ledger, decode, encode
from wattlease.ledger.traces import LASTING_RUNS, MAX_POINTS, RUNS_A_POINT, drop_trace
from wattlease.model.seconds import SecondsRun

NOON_S = int(NOON.timestamp())


def logged(*batches):
    changes = (watched(points, closed=points is batches[-1]) for points in batches)
    ledger = apply(Ledger(State()), accepted(), *changes)
    return decode(encode(ledger.state)).events["e"]


def all_runs(event):
    pages = [page_of_seconds(event, 0)]
    while not pages[-1].complete:
        pages.append(page_of_seconds(event, pages[-1].next_s))
    return [run for page in pages for run in page.runs]


def test_a_snapshot_keeps_each_second_once():
    event = logged(guessed([0, 1], 99, 98, 100), guessed([1, 4], 70, 0, inf))
    assert all_runs(event) == [
        SecondsRun(NOON_S, 1, 98, 99, 100),
        SecondsRun(NOON_S + 1, 1, 98, 99, 100),
        SecondsRun(NOON_S + 4, 1, 0, 70, None),
    ]


def test_a_long_event_takes_bounded_room_and_keeps_its_one_excess_sharp():
    hours = [read(range(3600 * hour, 3600 * hour + 3600), 99) for hour in range(10)]
    hours[1][7] = read([3607], 150)[0]
    runs = all_runs(logged(*hours))
    assert len(runs) <= RUNS_A_POINT * MAX_POINTS
    assert sum(run.count for run in runs) == 36_000
    assert SecondsRun(NOON_S + 3607, 1, 150, 150, 150) in runs


def test_an_old_event_keeps_a_few_runs_for_good():
    event = logged(read(range(100), 200) + read(range(100, 1900), 99))
    drop_trace(event)
    runs = all_runs(event)
    assert len(runs) <= LASTING_RUNS
    assert sum(run.count for run in runs if run.high_w == 99) == 1800


@pytest.mark.parametrize("most_rows", [1, 7, 200])
def test_joined_runs_bound_every_second_and_claim_nothing_of_a_gap(most_rows):
    rng = np.random.default_rng(most_rows)
    power_w = {s: int(rng.integers(50, 150)) for s in range(1000) if rng.random() > 0.02}
    points = [Point(s + 0.5, w, 0, 1, w - 1, w + 1) for s, w in power_w.items()]
    event = logged([])
    event.seconds = sealed(shortened(extended(b"", NOON_S, points), most_rows))
    assert len(packed_seconds(event)) <= most_rows * ROW.itemsize
    run_of = {x.first_s - NOON_S + n: x for x in all_runs(event) for n in range(x.count)}
    assert run_of.keys() >= power_w.keys()
    for second, run in run_of.items():
        if second in power_w:
            assert run.low_w < power_w[second] < (run.high_w or inf)
        else:
            assert (run.low_w, run.high_w) == (0, None)
