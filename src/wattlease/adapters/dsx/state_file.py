"""What the adapter keeps through a restart. The log has the targets, but not their messages."""

from pathlib import Path

import msgspec
from msgspec import Struct

from wattlease.adapters.dsx.breaches import FeedBreach
from wattlease.adapters.dsx.timeline import FeedTimeline
from wattlease.system.files import write_private
from wattlease.system.logs import Log

NAME = "targets.msgpack"


class FlexState(Struct):
    """Both are by the feed's tag."""

    timelines: dict[str, FeedTimeline] = {}
    breaches: dict[str, FeedBreach | None] = {}

    @classmethod
    def read(cls, folder: Path, log: Log) -> "FlexState":
        try:
            return msgspec.msgpack.decode((folder / NAME).read_bytes(), type=cls)
        except FileNotFoundError:
            return cls()
        except ValueError as error:  # To stop here would leave every later target unheard too.
            log("state_damaged", file=folder / NAME, why=str(error))
            return cls()

    def write(self, folder: Path) -> None:
        write_private(folder / NAME, msgspec.msgpack.encode(self))
