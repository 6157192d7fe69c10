"""Makes the plant feel a server's checkpoint traffic."""

from collections.abc import Callable

from wattlease.model.jobs import Shard, ShardKey
from wattlease.model.ports import Shipper, Transfer
from wattlease_lab.plant.ailments import RefusedDownload
from wattlease_lab.plant.server import PlantServer


class PlantShipper:
    """Wraps an agent's `Shipper`. `fenced` tells if a failed upload had its token refused."""

    def __init__(
        self, shipper: Shipper, server: PlantServer, fenced: Callable[[Transfer], bool]
    ) -> None:
        self.server = server
        self._shipper = shipper
        self._fenced = fenced
        self._open: set[_Watched] = set()
        server.set_moving(False)

    def upload(self, key: ShardKey, token: int, folder: str, stores: tuple[str, ...]) -> Transfer:
        return self._watch(self._shipper.upload(key, token, folder, stores), writes=True)

    def download(self, key: ShardKey, token: int, shard: Shard, folder: str) -> Transfer:
        if self.server.disk_is_full:
            return RefusedDownload()
        return self._watch(self._shipper.download(key, token, shard, folder), writes=False)

    def _watch(self, transfer: Transfer, writes: bool) -> Transfer:
        watched = _Watched(self, transfer, writes)
        self._open.add(watched)
        self.server.set_moving(True)
        return watched

    def close(self, watched: "_Watched") -> None:
        if watched not in self._open:
            return
        self._open.remove(watched)
        self.server.set_moving(bool(self._open))
        transfer = watched.transfer
        failed = transfer.finished and transfer.shard is None
        if watched.writes and failed and self._fenced(transfer):
            self.server.note_rejection()


class _Watched:
    def __init__(self, shipper: PlantShipper, transfer: Transfer, writes: bool) -> None:
        self.transfer = transfer
        self.writes = writes
        self._shipper = shipper
        self._finished = False

    @property
    def finished(self) -> bool:
        """Never becomes true while the server is paused, so a pause yields no checkpoint."""
        if not self._finished and self.transfer.finished and not self._shipper.server.paused:
            self._finished = True
            self._shipper.close(self)
        return self._finished

    @property
    def shard(self) -> Shard | None:
        return self.transfer.shard

    @property
    def boots(self) -> tuple[int, ...]:
        return self.transfer.boots

    @property
    def error(self) -> str:
        return self.transfer.error

    def cancel(self) -> None:
        self._shipper.close(self)
        self.transfer.cancel()
