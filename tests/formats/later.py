"""A release after this one, whose new format shares no bytes with any before it.

`installs.py` adds this to a copy of `wattlease/model/release.py`, where a real one would go.
"""

import zlib

from msgspec import msgpack

from wattlease.model.formats import ProductRelease


class Deflated:
    def __init__(self, number):
        self._number = number

    def encode(self, value):
        return msgpack.encode([self._number, zlib.compress(msgpack.encode(value))])

    def decoder(self, kind):
        decode = msgpack.Decoder(kind).decode
        return lambda data: decode(zlib.decompress(msgpack.decode(data, type=tuple[int, bytes])[1]))


def successor(release):
    major, minor, _ = map(int, release.version.split("."))
    number = release.newest + 1
    return ProductRelease((major, minor + 1, 0), {**release.codecs, number: Deflated(number)})
