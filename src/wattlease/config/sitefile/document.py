"""A TOML file that can say on which line a value stands."""

import bisect
import json
import re
import tomllib
from pathlib import Path
from typing import Any

from wattlease.model.site_rules import Place

MAX_FILE_BYTES = 64 << 20


class SiteFileError(ValueError):
    """Reads `FILE:LINE: cause`, or `FILE: cause` if no one line is at fault."""

    def __init__(self, path: Path, line: int | None, cause: str) -> None:
        super().__init__(f"{path}:{line}: {cause}" if line else f"{path}: {cause}")


def read_text(path: Path) -> str:
    """A byte that is no text becomes U+FFFD, which is refused wherever it would matter."""
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise SiteFileError(path, None, f"cannot be read: {error.strerror}") from error
    if len(data) > MAX_FILE_BYTES:
        raise SiteFileError(path, None, f"is larger than {MAX_FILE_BYTES >> 20} MiB")
    return data.decode(json.detect_encoding(data), errors="replace")


class Document:
    def __init__(self, path: Path) -> None:
        self.path = path
        text = read_text(path)
        self._lines = text.split("\n")
        try:
            self.root = tomllib.loads(text)
        except tomllib.TOMLDecodeError as error:
            raise self._syntax_error(str(error)) from error
        except RecursionError as error:
            raise SiteFileError(path, None, "is nested too deeply") from error

    def error(self, place: Place, cause: str) -> SiteFileError:
        return SiteFileError(self.path, self._line_of(place), cause)

    def _syntax_error(self, message: str) -> SiteFileError:
        where = re.search(r" \(at line (\d+), column \d+\)", message)
        if where is None:
            return SiteFileError(self.path, len(self._lines), f"not valid TOML: {message}")
        line = self._lines[int(where[1]) - 1].strip()
        cause = f"not valid TOML: {message.replace(where[0], '')}, in {line[:80]!r}"
        if re.match(r"[\w.]+\s*=\s*[^\"'\[{\s]", line):
            cause += '; text and quantities need straight quotes, like "7.4kW"'
        return SiteFileError(self.path, int(where[1]), cause)

    def _line_of(self, place: Place) -> int | None:
        """tomllib keeps no positions, so find the shortest head of the file that has the value."""
        while place and not _has(self.root, place):
            place = place[:-1]
        if not place:
            return None
        counts = range(len(self._lines) + 1)
        return bisect.bisect_left(counts, True, key=lambda count: _has(self._head(count), place))

    def _head(self, count: int) -> dict[str, Any]:
        for end in range(count, 0, -1):
            for closing in ("\n", "\n]"):
                try:
                    return tomllib.loads("\n".join(self._lines[:end]) + closing)
                except tomllib.TOMLDecodeError:
                    continue
        return {}


def _has(value: Any, place: Place) -> bool:
    try:
        for step in place:
            value = value[step]
    except (LookupError, TypeError):
        return False
    return True
