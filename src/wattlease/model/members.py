"""What controllers say of themselves, beside the log."""

from collections.abc import Iterable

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


def waiting_in_words(awaited: Iterable[str]) -> str:
    """A controller that has started does not vote until enough others have vouched for its log."""
    return f"this controller is recovering, and is waiting to hear from {', '.join(awaited)}"
