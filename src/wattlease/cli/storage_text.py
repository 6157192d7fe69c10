"""What `wattlease status` says of the stores, and of the roll call after a restore."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from wattlease.model.views import RollCallView, Status, StorageView


def room(storage: "StorageView | None") -> str | None:
    if storage is None or storage.room_gb is None:
        return None
    kept = f"; failed jobs keep {_size(storage.kept_gb)}" if storage.kept_gb else ""
    return f"{_size(storage.room_gb)} of checkpoints, with a store lost{kept}"


def storage_alarms(status: "Status") -> Iterator[str]:
    if storage := status.storage:
        if storage.unchecked:
            names = ", ".join(storage.unchecked)
            yield f"Copies on {names} are not counted until they have been seen again."
        if full := [store.name for store in storage.stores if store.full]:
            yield f"Stores that take no more checkpoints: {', '.join(full)}."
        if unknown := storage.unknown_jobs:
            yield (
                f"The stores keep shards of jobs that the restored log lacks: {len(unknown)} "
                f"(numbers {', '.join(map(str, unknown[:10]))}). A later backup may know them."
            )
        if storage.room_gb is not None and storage.room_gb < storage.needed_gb:
            yield (
                f"The stores have room for {_size(storage.room_gb)} of checkpoints, and the "
                f"running jobs declare {_size(storage.needed_gb)}."
            )
    if status.roll_call:
        yield "The log was restored, and no job from before that is started yet."
        yield from _awaited(status.roll_call)


def _awaited(roll_call: "RollCallView") -> Iterator[str]:
    if roll_call.servers:
        names = ", ".join(roll_call.names) + ", ..." * (roll_call.servers > len(roll_call.names))
        yield (
            f"Servers not accounted for: {roll_call.servers} ({names}). Restore contact, power "
            "them off, or run `wattlease node declare-dead` once they are surely dead."
        )
    if roll_call.stores:
        yield f"Stores not accounted for: {', '.join(roll_call.stores)}."
        yield (
            "Start each on its own disk. If that is lost, start it on an empty folder, and run "
            "`wattlease node declare-dead` for it if it is still listed here."
        )
    if roll_call.unfound:
        yield f"No store has shown the checkpoint of {', '.join(roll_call.unfound)}."
    if roll_call.unlisted:
        yield "The restored inventory is out of date: run `wattlease site apply`."
    if roll_call.missing:
        yield (
            f"It lacks {', '.join(roll_call.missing)}. Apply a site file that has them, or run "
            "`wattlease node declare-dead` once they are surely dead."
        )


def _size(size_gb: float) -> str:
    units = (("PB", 1e6), ("TB", 1e3), ("GB", 1.0))
    unit, scale = next((pair for pair in units if size_gb >= pair[1]), ("MB", 1e-3))
    return f"{size_gb / scale:.1f} {unit}"
