"""How daemons learn of a controller that their site files do not list."""

from msgspec import Struct


class Members(Struct, frozen=True, array_like=True, tag="m.members"):
    """Any controller to a store, which then dials them all."""

    position: tuple[int, int]
    """The sender's term and commit index. The highest list is the newest."""
    addresses: dict[str, str]


class Listening(Struct, frozen=True, array_like=True, tag="m.listening"):
    """A controller that is not yet a member, to the others."""

    address: str
