"""The native back end does just what the one in Python does, whatever arrives.

`make fuzz-native` runs this for longer, with the module built under the sanitizers.
"""

import os
import select
import socket
import sys
import tracemalloc
from contextlib import ExitStack
from random import Random

import pytest

from wattlease.transport import sealing, sealing_in_python
from wattlease.transport.sealing_in_python import MAX_DATAGRAM_BYTES, NONCE_BYTES, TAG_BYTES

NATIVE, PYTHON = sealing.BACK_END, sealing_in_python
needs_native = pytest.mark.native
EITHER = [pytest.param(PYTHON, id="python"), pytest.param(NATIVE, id="native", marks=needs_native)]
MUTATIONS = int(os.environ.get("FUZZ_MUTATIONS", 20_000))
KEY, FORMATS, SOURCE = bytes(range(32)), bytes([4, 5]), ("127.0.0.1", 9)
HEADER = b"\x05\x00\x01\x02n0"
HEADERS = HEADER, b"\x04\x00\x01\x00", b"\x05\xff\xff\xff" + 255 * b"x"
LONGEST_BODY = MAX_DATAGRAM_BYTES - len(HEADER) - NONCE_BYTES - TAG_BYTES


def senders_of(back_end):
    return {header[1:]: (number, back_end.load_key(KEY)) for number, header in enumerate(HEADERS)}


@pytest.fixture
def bind():
    with ExitStack() as stack:

        def bound_to(host="127.0.0.1"):
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            try:
                bound = stack.enter_context(socket.socket(family, socket.SOCK_DGRAM))
                bound.bind((host, 0))
            except OSError:
                if family == socket.AF_INET:
                    raise
                pytest.skip("this machine's loopback has no IPv6")
            bound.setblocking(False)
            return bound

        yield bound_to


def arrivals(back_end, bound, count):
    """Loopback can deliver a datagram a moment after it was sent."""
    opened = []
    while len(opened) < count:
        assert select.select([bound], [], [], 30)[0]
        opened += back_end.receive(bound, senders_of(back_end), FORMATS, count - len(opened))
    return opened


@pytest.mark.parametrize("host", ["127.0.0.1", "127.100.20.255", "::1"])
@pytest.mark.parametrize("reader", EITHER)
@pytest.mark.parametrize("writer", EITHER)
def test_a_batch_from_several_sockets_arrives_whole(bind, writer, reader, host):
    far, key, one, other = bind(host), writer.load_key(KEY), bind(host), bind(host)
    sent = [(other if 40 <= n < 43 else one, bytes([n]) * (n + 1)) for n in range(80)]
    assert writer.send([(near, far.getsockname(), key, HEADER, body) for near, body in sent]) == 0
    opened = [*arrivals(reader, far, 33), *arrivals(reader, far, 47)]
    assert sorted(opened) == [(0, 5, body, near.getsockname()) for near, body in sent]
    assert reader.receive(far, senders_of(reader), FORMATS, 100) == []


@pytest.mark.parametrize("back_end", EITHER)
def test_a_datagram_that_cannot_be_sent_holds_up_no_other(bind, back_end):
    far, near, closed = bind(), bind(), bind()
    closed.close()
    there, key = far.getsockname(), back_end.load_key(KEY)
    tries = [
        (near, there, b"first"),
        (closed, there, b"lost"),
        (near, ("127.0.0.1", 0), b"lost"),
        (near, there, bytes(LONGEST_BODY + 1)),
        (near, there, bytes(LONGEST_BODY)),
    ]
    assert back_end.send([(bound, to, key, HEADER, body) for bound, to, body in tries]) == 3
    assert {each[2] for each in arrivals(back_end, far, 2)} == {b"first", bytes(LONGEST_BODY)}


@pytest.mark.parametrize("back_end", EITHER)
def test_no_two_datagrams_of_a_batch_share_a_nonce(bind, back_end):
    far, nonces = bind(), set()
    far.settimeout(30)
    for _ in range(3):
        back_end.send([(bind(), far.getsockname(), back_end.load_key(KEY), HEADER, b"same")] * 70)
        nonces |= {far.recv(100)[len(HEADER) :][:NONCE_BYTES] for _ in range(70)}
    assert len(nonces) == 210


def mutations(count):
    """Good datagrams, and ones that are cut, padded, spliced or changed, most often in front."""
    rng, key = Random(1), PYTHON.load_key(KEY)
    for _ in range(count):
        body = rng.randbytes(rng.choice([0, 1, 15, 16, 17, rng.randrange(600)]))
        datagram = bytearray(PYTHON.seal(key, rng.choice(HEADERS), body))
        for _ in range(rng.randrange(3)):
            at = rng.randrange(rng.choice([5, len(datagram) + 1]))
            taken, put = rng.choice([(1, 1), (1, 1), (len(datagram), 0), (0, 40), (9, 3)])
            datagram[at : at + taken] = rng.randbytes(put)
        yield bytes(datagram)


@needs_native
def test_both_make_the_same_of_any_datagram():
    known, kinds = {each: senders_of(each) for each in (NATIVE, PYTHON)}, set()
    for datagram in mutations(MUTATIONS):
        native, python = (each.unseal(datagram, SOURCE, known[each], FORMATS) for each in known)
        assert native == python, datagram
        kinds.add(python if isinstance(python, str) else "opened")
    assert kinds == {"opened", "garbled", "other_version", "unknown_sender", "bad_mac"}


@needs_native
def test_both_make_the_same_of_any_burst_at_a_socket(bind):
    far, near, known = bind(), bind(), senders_of(PYTHON)
    datagrams = list(mutations(MUTATIONS // 10))
    for burst in (datagrams[at : at + 50] for at in range(0, len(datagrams), 50)):
        for datagram in burst:
            near.sendto(datagram, far.getsockname())
        expected = [PYTHON.unseal(each, near.getsockname(), known, FORMATS) for each in burst]
        assert sorted(arrivals(NATIVE, far, len(burst)), key=repr) == sorted(expected, key=repr)


@needs_native
@pytest.mark.parametrize("wrong", [None, -1, "text", b"short", (), (1, 2), [0]])
def test_wrong_arguments_raise(bind, wrong):
    near, sealed = bind(), NATIVE.seal(KEY, HEADER, b"body")
    for call in (
        lambda: NATIVE.seal(wrong, HEADER, b"body"),
        lambda: NATIVE.unseal(sealed, SOURCE, wrong, FORMATS),
        lambda: NATIVE.unseal(sealed, SOURCE, {HEADER[1:]: wrong}, FORMATS),
        lambda: NATIVE.unseal(sealed, SOURCE, {HEADER[1:]: (0, wrong)}, FORMATS),
        lambda: NATIVE.send([wrong]),
        lambda: NATIVE.send([(near, wrong, KEY, HEADER, b"body")]),
        lambda: NATIVE.send([(near, near.getsockname(), wrong, HEADER, b"body")]),
        lambda: NATIVE.receive(wrong, {}, FORMATS, 1),
    ):
        with pytest.raises((TypeError, ValueError, SystemError)):
            call()


@needs_native
def test_the_native_back_end_keeps_no_memory_and_no_reference(bind):
    near, peer = bind(), object()
    known = {HEADER[1:]: (peer, KEY)}
    tries = (KEY, HEADER), (KEY[::-1], HEADER), (KEY, HEADERS[1]), (KEY, b"\x01" + HEADER[1:])
    batch = [(near, near.getsockname(), *each, b"body") for each in tries]

    def references():
        return [sys.getrefcount(each) for each in (peer, near, *known.values(), *batch)]

    def exchange():
        NATIVE.send(batch)
        NATIVE.receive(near, known, FORMATS, 100)

    before = references()
    tracemalloc.start()
    for _ in range(2000):
        exchange()
    ours = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, __file__)])
    tracemalloc.stop()
    assert len(ours.traces) < 500 and references() == before


@pytest.mark.parametrize(
    ("source", "why"),
    [
        (None, "is not installed"),
        ("raise ImportError('libgcrypt.so.20 is missing')", "libgcrypt.so.20 is missing"),
        ("INTERFACE = 0", "another release"),
    ],
)
def test_python_stands_in_for_a_module_that_cannot_be_used(tmp_path, monkeypatch, source, why):
    name = f"native_{len(why)}_{bool(source)}"
    if source:
        (tmp_path / f"{name}.py").write_text(source, "utf-8")
    monkeypatch.syspath_prepend(tmp_path)
    back_end, said = sealing.choose(name)
    assert back_end is PYTHON and why in said
