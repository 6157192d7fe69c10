"""The Slurm adapter, and where it keeps the note that says which one is active."""

from collections.abc import Container
from functools import partial

from wattlease.adapters.common.adapter import SeatedAdapter
from wattlease.adapters.common.ports import ClusterApi, LogPort
from wattlease.adapters.common.seat import NOTE, AdapterSeat, SeatNote
from wattlease.adapters.slurm.active import ActiveAdapter
from wattlease.adapters.slurm.ports import Slurm
from wattlease.adapters.slurm.promised import PromisedSpans
from wattlease.adapters.slurm.rules import SlurmSettings
from wattlease.model.schedulers import part_of
from wattlease.model.site import Site


class NodeCommentBoard:
    """One node's `Comment`. A reservation would do, but each change of one restarts backfill."""

    def __init__(self, slurm: Slurm, servers: Container[str]) -> None:
        self._slurm = slurm
        self._servers = servers
        self._place: tuple[str, str] | None = None
        """The node that has the note or is to get it, and the rest of its comment."""
        self._promised: PromisedSpans | None = None

    def announce(self, promised: PromisedSpans) -> None:
        self._promised = promised

    def read(self) -> SeatNote | None:
        comments = {x: it for x, it in self._slurm.node_comments().items() if x in self._servers}
        notes = [(note, x) for x, it in comments.items() if it and (note := SeatNote.find(it))]
        newest, node = max(notes) if notes else (None, min(comments, default=""))
        self._place = (node, NOTE.sub("", comments[node])) if node else None
        return newest

    def write(self, note: SeatNote) -> None:
        if self._place:
            node, rest = self._place
            if self._promised is not None:
                rest = self._promised.written_into(rest)
            self._slurm.comment_node(node, f"{rest} {note}".lstrip())


class SlurmAdapter(SeatedAdapter):
    def __init__(
        self,
        name: str,
        site: Site,
        settings: SlurmSettings,
        slurm: Slurm,
        cluster: ClusterApi,
        log: LogPort,
    ) -> None:
        """No other adapter that is running may have this `name`."""
        site = part_of(site, "slurm")
        board = NodeCommentBoard(slurm, site.index_of)
        seat = AdapterSeat(name, board, settings.poll_s)
        activate = partial(ActiveAdapter, site, settings, slurm, cluster, board.announce)
        super().__init__("slurm", site, seat, activate, cluster, log)
