"""What a cluster asks of its launcher, after sending it the `Folders` and the `Blueprint`."""

from msgspec import Struct

from wattlease_lab.backends.local.blueprint import Unit


class StartUnits(Struct, tag=True):
    """Answered by the process ids."""

    units: list[Unit]


class Signal(Struct, tag=True):
    """Answered by an empty list: for SIGKILL, once the processes are gone."""

    units: list[Unit]
    number: int


class Exited(Struct):
    """A notice that a process ended by itself."""

    unit: Unit
    exit_code: int
