"""`HOST:PORT` addresses."""

import re

_LABEL = r"[A-Za-z0-9_-]{1,63}"
_ADDRESS = re.compile(rf"(?:\[([0-9A-Fa-f:.]+)\]|({_LABEL}(?:\.{_LABEL})*\.?)):([0-9]{{1,5}})")


def split(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 0 < int(match[3]) < 65536:
        raise ValueError(f"{address!r} is not an address like 10.0.0.1:7400 or [fd00::1]:7400")
    return match[1] or match[2], int(match[3])
