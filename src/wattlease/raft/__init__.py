"""The replicated log: Raft without I/O, with a restart rule that trusts no disk."""

from wattlease.raft.errors import BusyError, DivergedError, NotLeaderError
from wattlease.raft.messages import Message
from wattlease.raft.node import Effects, Node, Role
from wattlease.raft.records import (
    Entry,
    Member,
    Snapshot,
    Standing,
    Stored,
    Write,
    genesis,
    refound,
)
from wattlease.raft.rules import Limits

__all__ = [
    "BusyError",
    "DivergedError",
    "Effects",
    "Entry",
    "Limits",
    "Member",
    "Message",
    "Node",
    "NotLeaderError",
    "Role",
    "Snapshot",
    "Standing",
    "Stored",
    "Write",
    "genesis",
    "refound",
]
