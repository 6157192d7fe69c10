"""What controllers say of themselves, beside the log."""

from msgspec import Struct

from wattlease.model.views import SelfCheck


class Members(Struct, frozen=True, array_like=True, tag="m.members"):
    """Any controller to a store, which then dials them all."""

    position: tuple[int, int]
    """The sender's term and commit index. The highest list is the newest."""
    addresses: dict[str, str]


class Checked(Struct, frozen=True, array_like=True, tag="m.checked"):
    """Each controller to the others, so that any leader can show it."""

    check: SelfCheck


class Listening(Struct, frozen=True, array_like=True, tag="m.listening"):
    """A controller that is not yet a member, to the others."""

    address: str
