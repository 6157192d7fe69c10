"""Old, empty and corrupt disks."""

from msgspec import structs

from wattlease.model.jobs import ShardKey
from wattlease.raft import Stored
from wattlease.store.memory import MemoryDisk
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.controllers import ControllerProcess
from wattlease_lab.backends.simulated.servers import AgentProcess
from wattlease_lab.backends.simulated.storage import CORRUPT, StoreProcess
from wattlease_lab.backends.simulated.world import SimProcess

Image = Stored | MemoryDisk


class DiskFaults:
    """With `careful`, it keeps to what the promises assume, and leaves other damage undone.

    They assume one bad controller's disk at a time, in a cluster of three members or more, and
    that a shard's last copy survives.
    """

    def __init__(self, cluster: SimCluster, careful: bool) -> None:
        self._cluster, self._careful = cluster, careful
        self._unrepaired: ControllerProcess | None = None
        self._at_zero = {each.name: self.image(each) for each in cluster.controllers}
        self._at_zero |= {each.name: self.image(each) for each in cluster.stores}

    def image(self, process: ControllerProcess | StoreProcess) -> Image:
        return process.disk.clone() if isinstance(process, StoreProcess) else process.disk.copy()

    def wipe(self, process: SimProcess) -> None:
        self.replace(process, MemoryDisk() if isinstance(process, StoreProcess) else Stored())

    def roll_back(self, process: SimProcess) -> None:
        self.replace(process, self._at_zero.get(process.name, Stored()))

    def replace(self, process: SimProcess, image: Image) -> None:
        """The process is dead. A relay keeps nothing on a disk."""
        if isinstance(process, ControllerProcess) and isinstance(image, Stored):
            if self._careful and self._is_needed(process):
                return
            self._unrepaired, process.disk = process, image.copy()
        elif isinstance(process, StoreProcess) and isinstance(image, MemoryDisk):
            lost = [copy for copy in process.disk.blobs if not image.blobs.get(copy)]
            if not self._ruin(process, [key for key, _ in lost]):
                return
            old = process.disk
            size = {name: getattr(old, name) for name in ("full", "capacity_bytes", "bytes_per_gb")}
            process.disk = structs.replace(image.clone(), **size)
        elif isinstance(process, AgentProcess):
            process.lose_disk()
        else:
            return
        self._cluster.world.note(process.name, "its disk was replaced")

    def _is_needed(self, controller: ControllerProcess) -> bool:
        other, members = self._unrepaired, [member.name for member in controller.core.node.members]
        one_of_two = len(members) < 3 and controller.name in members
        return one_of_two or bool(other and other is not controller and not other.caught_up)

    def corrupt(self, store: StoreProcess, share: float) -> None:
        for copy in list(store.disk.blobs):
            if store.rng.random() < share and self._ruin(store, [copy[0]]):
                store.disk.blobs[copy] = CORRUPT

    def _ruin(self, store: StoreProcess, keys: list[ShardKey]) -> bool:
        storage, needed = self._cluster.storage, self._cluster.plant.unfinished()
        for key in keys if self._careful else ():
            superseded = key.number < needed.get(key.job, (0, 0))[0]
            if not superseded and storage.intact(key) == [store.name]:
                return False
        storage.ruined.update((store.name, key) for key in keys)
        return True
