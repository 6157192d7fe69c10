"""What a store keeps for a restored log."""

from contextlib import closing

from wattlease.model.copies import Fence
from wattlease.model.papers import INVENTORY, PaperNews
from wattlease.shards.disk import ShardDisk
from wattlease.store.papers import LISTED_BYTES, PaperFile
from wattlease.system.logs import Log


def opened(folder):
    return closing(ShardDisk(folder, "one", Log("a")))


def test_papers_outlast_a_restart_and_a_new_history_and_go_with_their_jobs(tmp_path):
    large = bytes(LISTED_BYTES)
    with opened(tmp_path) as disk:
        file = PaperFile(disk)
        assert file.answer(PaperNews(), {1, 2}, set()).wanted == (2, 1)
        file.answer(PaperNews({INVENTORY: b"site", 1: large, 2: b"two", 3: b"three"}), {1, 2}, {3})
        file.answer(PaperNews(), {1, 2}, set())
        assert disk.save_fences([], [], 5)
    with opened(tmp_path) as disk:
        file = PaperFile(disk)
        pages = [file.answer(PaperNews(list_from=n), {1, 2, 3}, set()).listed for n in (0, 2, 4)]
    assert pages == [{INVENTORY: b"site", 1: large}, {2: b"two", 3: b""}, {}]


def test_a_store_forgets_its_history_once_an_earlier_release_has_run_on_its_folder(tmp_path):
    with opened(tmp_path) as disk:
        assert disk.save_fences([Fence(1, 2, 3)], [], 5)
    (tmp_path / "drafts").mkdir()
    with opened(tmp_path) as disk:
        assert (disk.history(), disk.fences()) == (0, [Fence(1, 2, 3)])
        assert disk.save_fences([], [], 6)
    with opened(tmp_path) as disk:
        assert disk.history() == 6
