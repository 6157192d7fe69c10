"""What members send each other. Any message may be lost, repeated or late."""

from typing import Annotated

from msgspec import Meta, Struct

from wattlease.raft.records import MAX_TERM, Entry, Position, Snapshot

Count = Annotated[int, Meta(ge=0)]


class Head(Struct, frozen=True, array_like=True):
    """The sender's hard state when it made the message."""

    epoch: Count
    term: Annotated[int, Meta(ge=0, le=MAX_TERM)]
    boots: dict[str, Count]


class Slice(Struct, frozen=True, array_like=True):
    """A run of the sender's log, which follows the entry at `after_index`."""

    after_index: Count
    after_term: Count
    entries: list[Entry]
    commit_index: Count
    oldest: bool
    """What comes before is only in the sender's snapshot."""


class _Message(Struct, array_like=True):
    head: Head


class Notice(_Message, tag="r.notice"):
    """Tells a sender that its epoch or term is over."""


class PreVote(_Message, tag="r.poll"):
    """The pre-vote: would you vote for me in the next term?"""

    position: Position
    asked_at: float


class PreVoteGranted(_Message, tag="r.support"):
    asked_at: float


class RequestVote(_Message, tag="r.canvass"):
    position: Position


class Vote(_Message, tag="r.vote"):
    """Only ever in favour."""


class Append(_Message, tag="r.append"):
    """With no entries it is a heartbeat."""

    serial: Count
    sent_at: float
    slice: Slice


class Accepted(_Message, tag="r.accepted"):
    """Quotes the newest `Append`. Sent at once, and again when the disk has caught up."""

    serial: Count
    sent_at: float
    received: Count
    durable: Count


class Rejected(_Message, tag="r.rejected"):
    serial: Count
    sent_at: float
    retry_after: Count


class Recover(_Message, tag="r.recover"):
    """A restarted member asks for term and log. Its new boot id is in the head."""


class RecoveryResponse(_Message, tag="r.answer"):
    position: Position
    blank: bool
    """The sender knows that it lost its disk, so it vouches for nothing."""


class FetchEntries(_Message, tag="r.fetch"):
    after_index: Count


class Copy(_Message, tag="r.copy"):
    position: Position
    slice: Slice


class FetchChunk(_Message, tag="r.fetch_chunk"):
    index: Count
    offset: Count


class Chunk(_Message, tag="r.chunk"):
    part: Snapshot
    """The sender's snapshot, with only the data from `offset` on that fits a message."""
    offset: Count
    size: Count


Message = (
    Notice
    | PreVote
    | PreVoteGranted
    | RequestVote
    | Vote
    | Append
    | Accepted
    | Rejected
    | Recover
    | RecoveryResponse
    | FetchEntries
    | Copy
    | FetchChunk
    | Chunk
)
