"""Kinds of entry that old logs hold, and that no longer have any effect.

Entries and records are stored as maps, so a field that is no longer wanted needs no place here.
"""

from msgspec import Struct


class StopsMeasured(Struct, frozen=True, tag=True):
    """Up to format 6: how jobs' draws fell when they were stopped."""
