"""Format 2, as release 0.2.0 reads it. A job that may be sliced becomes one that never pauses."""

from collections.abc import Callable
from typing import Any

from msgspec import UNSET, structs

from wattlease.model.api import AmendEvent
from wattlease.model.older_format import OlderFormat
from wattlease.model.older_types import Mend

_WITH_PAUSE = ("wattlease.model.jobs.JobSpec", "wattlease.model.api.ReserveStart")


class Format2(OlderFormat):
    def __init__(self) -> None:
        super().__init__(2, reading_columns=18)

    def layouts(self) -> Any:
        layouts = super().layouts()
        for name in _WITH_PAUSE:
            layouts[name]["pause"].append("slice")
        return layouts

    def decoder(self, kind: Any, /) -> Callable[[bytes], Any]:
        decode = super().decoder(kind)
        if kind is AmendEvent:  # In 0.2.0 any amendment could end its event.
            return lambda data: structs.replace(decode(data), may_end=True)
        return decode

    def mends(self) -> dict[str, Mend]:
        return super().mends() | dict.fromkeys(_WITH_PAUSE, _unslice)


def _unslice(job: Any) -> None:
    if job.pause == "slice":
        job.pause = "never"
    for limit in {"least_run", "longest_stall_s"}.intersection(job.__struct_fields__):
        setattr(job, limit, UNSET)
