"""What a store remembers of jobs whose shards it may never have held."""

from tests.shards.test_papers import opened
from wattlease.model.copies import Fence, Sync, first_number
from wattlease.model.papers import LastHeard
from wattlease.store import witness
from wattlease.store.memory import MemoryDisk
from wattlease.store.witness import Witness


def tell(store, term, numbers, ended=(), survey=False):
    fences = tuple(Fence(job, 1, number, progress_s=2.0) for job, number in numbers.items())
    store.hear(Sync(term, 1, fences, format=4, survey=survey), ended)


def test_it_outlasts_a_restart_and_a_damaged_file_is_dropped(tmp_path):
    with opened(tmp_path) as disk:
        tell(store := Witness(disk), 3, {1: 7, 2: 8, 3: 0})
        tell(store, 3, {}, ended=(2, 3))
        disk.testimony_file.write()
    with opened(tmp_path) as disk:
        kept = LastHeard(3, False, number=7, progress_s=2.0)
        assert Witness(disk).page(0) == {1: kept, 2: LastHeard(3, True)}
    (tmp_path / "testimony").write_bytes((tmp_path / "testimony").read_bytes()[:-1])
    with opened(tmp_path) as disk:
        assert Witness(disk).page(0) == {}


def test_neither_a_late_message_nor_a_roll_call_takes_back_what_it_has_heard():
    tell(store := Witness(MemoryDisk()), 3, {1: 7, 2: 7})
    tell(store, 3, {}, ended=(2,))
    heard = store.page(0)
    tell(store, 3, {1: 6, 2: 7})
    tell(store, 9, {1: 6, 2: 7}, survey=True)
    assert store.page(0) == heard
    tell(store, 9, {1: first_number(9) + 1}, survey=True)
    tell(store, 9, {2: 6})
    assert [each.number for each in store.page(0).values()] == [first_number(9) + 1, 6]


def test_it_keeps_only_the_numbers_of_the_jobs_that_ended_first_and_all_of_a_live_one(monkeypatch):
    monkeypatch.setattr(witness, "ENDED_KEPT", 2)
    tell(store := Witness(MemoryDisk()), 3, dict.fromkeys(range(1, 5), 7))
    tell(store, 3, {}, ended=(4, 2, 3))
    assert [job for job, heard in store.page(0).items() if heard.term] == [1, 2, 3]
    assert store.page(3) == {3: LastHeard(3, True), 4: LastHeard(0, True, through=4)}


def test_of_ends_long_ago_it_keeps_the_numbers_and_no_others(monkeypatch):
    monkeypatch.setattr("wattlease.store.witness.ENDED_KEPT", 1)
    store = Witness(disk := MemoryDisk())
    for job in (3, 1, 6, 2, 5, 9):
        store.hear(Sync(3, 1, (), ()), [job], fenced=[job])
    spans = {1: LastHeard(0, True, through=3), 5: LastHeard(0, True, through=6)}
    assert Witness(disk).page(0) == spans | {9: LastHeard(3, True)}
    tell(store := Witness(disk), 4, {1: 7})
    assert {job: (x.ended, x.through) for job, x in store.page(0).items() if job < 5} == {
        1: (False, 0),
        2: (True, 3),
    }
