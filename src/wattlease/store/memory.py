"""A store's disk held in memory, for simulation and tests."""

from collections.abc import Mapping

from msgspec import Struct, structs

from wattlease.model.copies import Fence, Room
from wattlease.model.jobs import ShardKey
from wattlease.model.papers import LastHeard
from wattlease.store.core import Copy


class MemoryDisk(Struct):
    blobs: dict[Copy, object] = {}
    """Whatever stands for each copy's content. The host adds it before `Store.commit`."""
    saved: dict[int, Fence] = {}
    full: bool = False
    saved_history: int = 0
    capacity_bytes: int | None = None
    bytes_per_gb: float = 1e9
    hung: bool = False
    filed: dict[int, bytes] = {}
    """Replaced at each change, so that clones can share it."""
    heard: Mapping[int, LastHeard] = {}

    def clone(self) -> "MemoryDisk":
        return structs.replace(self, blobs=dict(self.blobs), saved=dict(self.saved))

    def history(self) -> int:
        return self.saved_history

    def fences(self) -> list[Fence]:
        return list(self.saved.values())

    def copies(self) -> list[Copy]:
        return list(self.blobs)

    def size(self, key: ShardKey, digest: bytes) -> int:
        content = self.blobs[key, digest]
        return len(content) if isinstance(content, bytes) else 1

    def save_fences(self, fences: list[Fence], ended: list[int], history: int) -> bool:
        if self.full:
            return False
        if history != self.saved_history:
            self.saved, self.saved_history = {}, history
        self.saved.update((fence.job, fence) for fence in fences)
        for job in ended:
            self.saved.pop(job, None)
        return True

    def papers(self) -> dict[int, bytes]:
        return dict(self.filed)

    def save_papers(self, papers: Mapping[int, bytes | None]) -> bool:
        if not self.full:
            self.filed = {job: it for job, it in {**self.filed, **papers}.items() if it is not None}
        return not self.full

    def testimony(self) -> dict[int, LastHeard]:
        return dict(self.heard)

    def save_testimony(self, testimony: Mapping[int, LastHeard]) -> None:
        if not self.full:
            self.heard = testimony

    def remove(self, key: ShardKey, digest: bytes) -> None:
        self.blobs.pop((key, digest), None)

    def stalled(self) -> bool:
        return self.hung

    def has_room(self) -> bool:
        return self.fits(0)

    def fits(self, size: int) -> bool:
        capacity = self.capacity_bytes
        return not self.full and (capacity is None or self.used_bytes() + size <= capacity)

    def used_bytes(self) -> int:
        return sum(self.size(*copy) for copy in self.blobs)

    def room(self, spare_bytes: int = 0) -> Room | None:
        if self.capacity_bytes is None:
            return None
        free = max(self.capacity_bytes - self.used_bytes() + spare_bytes, 0)
        return Room(free / self.bytes_per_gb, self.capacity_bytes / self.bytes_per_gb)
