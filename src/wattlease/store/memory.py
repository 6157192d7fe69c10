"""A store's disk held in memory, for simulation and tests."""

from msgspec import Struct

from wattlease.model.copies import Fence
from wattlease.model.jobs import ShardKey
from wattlease.store.core import Copy


class MemoryDisk(Struct):
    blobs: dict[Copy, object] = {}
    """Whatever stands for each copy's content. The host adds it before `Store.commit`."""
    saved: dict[int, Fence] = {}
    full: bool = False

    def clone(self) -> "MemoryDisk":
        return MemoryDisk(dict(self.blobs), dict(self.saved), self.full)

    def fences(self) -> list[Fence]:
        return list(self.saved.values())

    def copies(self) -> list[Copy]:
        return list(self.blobs)

    def save_fences(self, fences: list[Fence], ended: list[int]) -> bool:
        if self.full:
            return False
        self.saved.update((fence.job, fence) for fence in fences)
        for job in ended:
            self.saved.pop(job, None)
        return True

    def remove(self, key: ShardKey, digest: bytes) -> None:
        self.blobs.pop((key, digest), None)

    def has_room(self) -> bool:
        return not self.full
