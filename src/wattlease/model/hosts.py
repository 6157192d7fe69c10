"""Host ranges, as Slurm and pdsh write them: `gpu[0001-4800,4900],login1`."""

import itertools
import math
import re

from wattlease.model.names import MAX_SERVERS

_ITEM = re.compile(r"(?:[^\[\],\s]|\[[^\[\]]*\])+")
_BRACKETS = re.compile(r"\[([^\]]*)\]")
_SPAN = re.compile(r"\s*([0-9]{1,9})\s*(?:-\s*([0-9]{1,9})\s*)?")


def expand(text: str) -> list[str]:
    if _ITEM.sub("", text).replace(",", "").strip():
        raise ValueError(f"{text[:80]!r} has a bracket without its partner")
    names: list[str] = []
    for item in _ITEM.findall(text):
        names += _expand_item(item, room=MAX_SERVERS - len(names))
    if not names:
        raise ValueError("no name is given")
    return names


def _expand_item(item: str, room: int) -> list[str]:
    parts = _BRACKETS.split(item)
    spans = [[_span(span) for span in inside.split(",")] for inside in parts[1::2]]
    if math.prod(sum(len(numbers) for numbers, _ in each) for each in spans) > room:
        raise ValueError(f"{item[:80]!r} makes more than {MAX_SERVERS} names")
    choices = [[part] for part in parts]
    choices[1::2] = [
        [str(number).zfill(width) for numbers, width in each for number in numbers]
        for each in spans
    ]
    return ["".join(pieces) for pieces in itertools.product(*choices)]


def _span(text: str) -> tuple[range, int]:
    """The numbers, and the width to which zeros pad them."""
    match = _SPAN.fullmatch(text)
    if match is None:
        raise ValueError(f"[{text[:80]}] is not a range like [001-120] or [1,4-6]")
    first, last = match[1], match[2] or match[1]
    if int(last) < int(first):
        raise ValueError(f"the range [{text}] runs backwards")
    if last != str(int(last)).zfill(len(first)):
        raise ValueError(f"the two ends of [{text}] are padded with zeros to different widths")
    return range(int(first), int(last) + 1), len(first)
