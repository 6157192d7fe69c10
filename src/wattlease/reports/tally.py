"""Many verdicts as one headline."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

TONES = {"missed": "bad", "short": "bad", "unknown": "warn", "pending": "busy"}
"""The worst first."""
ALWAYS_COUNTED = "kept", "missed", "short", "unknown"


class Headline(NamedTuple):
    headline: str
    tone: str | None
    """That of the worst verdict. None if every window that opened was kept."""


def tally(verdicts: Iterable[str]) -> Headline:
    counts = Counter(verdicts)
    parts = [f"{counts[verdict]} {verdict}" for verdict in ALWAYS_COUNTED]
    if counts["pending"]:
        parts.append(f"{counts['pending']} to come")
    return Headline(", ".join(parts), next((TONES[x] for x in TONES if counts[x]), None))
