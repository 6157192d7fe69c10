"""Faults that leave a server's agent alone, and spoil what it does with jobs."""

from typing import Literal, get_args

Ailment = Literal["failed_save", "full_disk", "bad_server"]
AILMENTS: tuple[Ailment, ...] = get_args(Ailment)

STOP_SAVES: tuple[Ailment, ...] = ("failed_save", "full_disk")
STOP_LAUNCHES: tuple[Ailment, ...] = ("bad_server", "full_disk")


class RefusedDownload:
    """The `Transfer` of a restore to a full disk."""

    finished, shard, boots, error = True, None, (), "this server's disk is full"

    def cancel(self) -> None:
        """It is over already."""
