import pytest

from tests.raft.schedules import (
    FewestAnswers,
    LocalReads,
    NoCrashVectors,
    PlainRaft,
    Schedule,
    outcome,
)
from wattlease.raft import Node


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_no_schedule_breaks_the_log(first: int) -> None:
    broken = {seed: why for seed in range(first, first + 50) if (why := outcome(Node, seed))}
    assert broken == {}


def test_a_schedule_replays_from_its_seed() -> None:
    first, second = Schedule(7), Schedule(7)
    first.run()
    second.run()
    assert (first.cluster.states, first.cluster.now) == (second.cluster.states, second.cluster.now)


@pytest.mark.parametrize(
    ("kind", "symptom"),
    [
        (PlainRaft, "was lost"),
        (NoCrashVectors, "was lost"),
        (LocalReads, "stale read"),
        pytest.param(FewestAnswers, "was lost", marks=pytest.mark.full),
    ],
)
def test_the_schedules_catch_a_planted_bug(kind: type[Node], symptom: str) -> None:
    assert any(symptom in (outcome(kind, seed) or "") for seed in range(5000))
