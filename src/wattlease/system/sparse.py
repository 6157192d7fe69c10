"""Files with holes."""

import errno
import os
from collections.abc import Iterator

BLOCK_BYTES = 512
"""The unit of `st_blocks`, on every filesystem."""


def has_holes(found: os.stat_result) -> bool:
    return found.st_blocks * BLOCK_BYTES < found.st_size


def data_spans(file: int, size: int) -> Iterator[tuple[int, int]]:
    """The offset and length of each stretch that is not a hole. It moves the file's position."""
    end = 0
    while end < size:
        try:
            start = os.lseek(file, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:  # The rest is a hole.
                return
            raise
        end = min(os.lseek(file, start, os.SEEK_HOLE), size)
        if start < end:
            yield start, end - start
