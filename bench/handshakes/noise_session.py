"""A trial: `Session` on Noise NNpsk0, with the pair key as its pre-shared key.

Needs `pip install noiseprotocol`. It has no size limits, and its errors are not translated.
"""

import struct

import msgspec
from noise.connection import NoiseConnection

PATTERN = b"Noise_NNpsk0_25519_AESGCM_SHA256"
MAX_PLAIN_BYTES = 65_535 - 16
SHORT, LONG = struct.Struct("!H"), struct.Struct("!I")


def packet(data):
    return SHORT.pack(len(data)) + data


class Session:
    def __init__(self, keys, peer=None, versions=(3,), max_frame_bytes=None):
        self.peer, self.generation, self.version = peer, keys.current, None
        self._keys, self._versions, self._dialling = keys, versions, peer is not None
        self._noise, self._outgoing = None, b""
        self._buffer, self._parts, self._missing = bytearray(), [], None
        if peer is not None:
            hello = msgspec.msgpack.encode((keys.role, keys.name, self.generation, versions))
            self._start(hello)
            self._outgoing = packet(hello) + packet(self._noise.write_message())

    @property
    def proven(self):
        return self.version is not None

    def handshake_bytes(self):
        outgoing, self._outgoing = self._outgoing, b""
        return outgoing

    def seal(self, body):
        plain, packets = LONG.pack(len(body)) + body, [self.handshake_bytes()]
        for at in range(0, len(plain), MAX_PLAIN_BYTES):
            sealed = self._noise.encrypt(plain[at : at + MAX_PLAIN_BYTES])
            packets += SHORT.pack(len(sealed)), sealed
        return b"".join(packets)

    def feed(self, data):
        buffer = self._buffer
        buffer += data
        while len(buffer) >= 2 and len(buffer) >= (end := 2 + SHORT.unpack_from(buffer)[0]):
            message = bytes(memoryview(buffer)[2:end])
            del buffer[:end]
            if not self.proven:
                self._shake_hands(message)
            elif (body := self._gather(self._noise.decrypt(message))) is not None:
                yield body

    def _gather(self, plain):
        if self._missing is None:
            (self._missing,), plain = LONG.unpack_from(plain), plain[LONG.size :]
        self._parts.append(plain)
        self._missing -= len(plain)
        if self._missing:
            return None
        body, self._parts, self._missing = b"".join(self._parts), [], None
        return body

    def _start(self, hello):
        noise = self._noise = NoiseConnection.from_name(PATTERN)
        noise.set_as_initiator() if self._dialling else noise.set_as_responder()
        noise.set_psks(self._keys.pair(*self.peer, self.generation))
        noise.set_prologue(hello)
        noise.start_handshake()

    def _shake_hands(self, message):
        if self._noise is None:
            role, name, self.generation, theirs = msgspec.msgpack.decode(message)
            self.peer, self._common = (role, name), max({*theirs} & {*self._versions})
            self._start(message)
        elif self._dialling:
            (version,) = self._noise.read_message(message)
            self._outgoing, self.version = packet(self._noise.encrypt(b"")), version
        elif not self._noise.handshake_finished:
            self._noise.read_message(message)
            self._outgoing = packet(self._noise.write_message(bytes([self._common])))
        else:
            # The first message could be a replay, so only this one proves the dialler.
            self._noise.decrypt(message)
            self.version = self._common
