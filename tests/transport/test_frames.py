import contextlib
import os

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.daemons.rig import keyrings, small_site
from wattlease.security.keys import Keyring
from wattlease.transport.frames import MAX_FRAME_BYTES, LinkError, Session

SITE = small_site()
RINGS = keyrings(SITE)
FUZZ = settings(derandomize=True, max_examples=300, deadline=None)


def shake(dialling, listening, expected=None):
    """Both ends, and everything that the dialler sent."""
    dialler = Session(dialling, os.urandom(16), expected or (listening.role, listening.name))
    listener = Session(listening, os.urandom(16))
    hello = dialler.handshake_bytes()
    list(listener.feed(hello))
    list(dialler.feed(listener.handshake_bytes()))
    proof = dialler.handshake_bytes()
    list(listener.feed(proof))
    return dialler, listener, hello + proof


def refusal(action, *arguments):
    with pytest.raises(LinkError) as caught:
        list(action(*arguments))
    return caught.value.kind


@FUZZ
@given(st.lists(st.binary(max_size=50), max_size=6), st.integers(1, 40))
def test_frames_arrive_however_the_stream_is_split(bodies, step):
    dialler, listener, _ = shake(RINGS["c0"], RINGS["r0"])
    stream = b"".join(map(dialler.seal, bodies))
    pieces = [stream[at : at + step] for at in range(0, len(stream), step)]
    assert [body for piece in pieces for body in listener.feed(piece)] == bodies
    assert listener.peer == ("controller", "c0")


def test_a_frame_cannot_be_repeated_skipped_or_reflected():
    dialler, listener, _ = shake(RINGS["c0"], RINGS["c1"])
    frame = dialler.seal(b"grant")
    assert refusal(dialler.feed, frame) == "bad_mac"
    assert list(listener.feed(frame)) == [b"grant"]
    assert refusal(listener.feed, frame) == "bad_mac"
    dialler, listener, _ = shake(RINGS["c0"], RINGS["c1"])
    dialler.seal(b"lost")
    assert refusal(listener.feed, dialler.seal(b"next")) == "bad_mac"


def test_a_recorded_connection_cannot_be_played_again():
    dialler, _, recording = shake(RINGS["c0"], RINGS["r0"])
    victim = Session(RINGS["r0"], os.urandom(16))
    assert refusal(victim.feed, recording + dialler.seal(b"grant")) == "bad_mac"
    assert not victim.proven


@pytest.mark.parametrize("thief", ["r1", "s0"])
@pytest.mark.parametrize(("role", "name"), [("controller", "c0"), ("relay", "r2"), ("store", "s1")])
def test_a_relay_or_store_cannot_pass_for_another_node(thief, role, name, tmp_path):
    path = tmp_path / "key"
    RINGS[thief].save(path)
    was = f'"role":"{RINGS[thief].role}","name":"{thief}"'
    path.write_text(path.read_text().replace(was, f'"role":"{role}","name":"{name}"'))
    impostor = Keyring.load(path)
    assert (impostor.role, impostor.name) == (role, name)
    assert refusal(shake, impostor, RINGS["c1"]) == "bad_mac"
    assert refusal(shake, RINGS["c1"], impostor) == "bad_mac"


def test_strangers_are_refused():
    assert refusal(shake, keyrings(SITE)["c0"], RINGS["r0"]) == "bad_mac"
    assert refusal(shake, RINGS["n0"], RINGS["c0"]) == "unknown_sender"
    assert refusal(shake, RINGS["c0"], RINGS["r1"], ("relay", "r0")) == "wrong_peer"
    assert refusal(Session(RINGS["r0"], bytes(16)).feed, b"GET / HTTP/1.1\r\n") == "garbled"


def test_another_version_is_refused_by_name():
    hello = Session(RINGS["c0"], bytes(16), ("relay", "r0")).handshake_bytes()
    with pytest.raises(LinkError, match="link version 1, and this release speaks 2"):
        list(Session(RINGS["r0"], bytes(16)).feed(b"WLK\x01" + hello[4:]))


def test_a_long_frame_is_refused_from_its_length_alone():
    _, listener, _ = shake(RINGS["c0"], RINGS["r0"])
    assert refusal(listener.feed, (MAX_FRAME_BYTES + 1).to_bytes(4)) == "oversized"
    hello = Session(RINGS["c0"], bytes(16), ("relay", "r0")).handshake_bytes()
    assert refusal(Session(RINGS["r0"], bytes(16)).feed, hello + (1).to_bytes(4)) == "oversized"


@FUZZ
@given(st.integers(0, 70), st.binary(max_size=80), st.integers(0, 70))
def test_a_mangled_handshake_proves_nothing(start, noise, end):
    _, _, recording = shake(RINGS["c0"], RINGS["r0"])
    victim = Session(RINGS["r0"], os.urandom(16))
    with contextlib.suppress(LinkError):
        assert not list(victim.feed(recording[:start] + noise + recording[end:]))
    assert not victim.proven


@FUZZ
@given(st.integers(0, 24), st.binary(min_size=1, max_size=40))
def test_a_mangled_frame_yields_nothing_new(start, noise):
    dialler, listener, _ = shake(RINGS["c0"], RINGS["r0"])
    got = []
    with contextlib.suppress(LinkError):
        got.extend(listener.feed(dialler.seal(b"grant")[:start] + noise))
    assert got in ([], [b"grant"])
