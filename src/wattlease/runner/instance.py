"""One launched rank: its record, its files and its processes."""

from wattlease.model.ports import Rank
from wattlease.runner.folders import KEEPER_LOST, InstanceRecord, RankFolder
from wattlease.runner.groups import Group


class Instance:
    def __init__(self, record: InstanceRecord, folder: RankFolder, group: Group) -> None:
        self.record = record
        self.folder = folder
        self.group = group

    def settle(self) -> bool:
        """Bring the processes in line with the pause marker. True if they are frozen."""
        if self.record.pause == "step":
            return False
        while True:
            wanted = self.folder.paused.exists()
            frozen = wanted and self.group.freeze()
            if not wanted:
                self.group.thaw()
            # The other daemon may have changed its mind, and acted, in between.
            if self.folder.paused.exists() == wanted:
                return frozen

    def look(self, boot: str) -> Rank | None:
        """None if a reboot ended it."""
        record, folder = self.record, self.folder
        stopping = folder.stopping.exists()
        # In this order, since the keeper writes the code before it ends.
        gone = not (stopping or folder.exit.exists() or self.group.alive())
        exit_code = None if stopping else folder.read_exit_code()
        if gone and exit_code is None:
            if record.boot != boot:
                return None
            exit_code = KEEPER_LOST
        status, orders = folder.read_status(), folder.read_orders()
        paused = folder.paused.exists()
        working = paused and exit_code is None and not stopping and not self.settle()
        return Rank(
            token=record.token,
            job=record.job,
            rank=record.rank,
            pausable=record.pause != "never",
            paused=paused,
            pausing=working and not (record.pause == "step" and status.waiting),
            held=orders.save if orders.hold and status.held == orders.save else 0,
            progress_s=status.progress_s,
            exit_code=exit_code,
        )
