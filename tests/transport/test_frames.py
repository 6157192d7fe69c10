import contextlib
from datetime import UTC, datetime

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st
from OpenSSL import SSL

from tests.daemons.rig import keyrings, small_site
from tests.transport.sessions import meet, shake
from wattlease.model.release import THIS
from wattlease.security.keys import Keyring, derive
from wattlease.transport.frames import MAX_FRAME_BYTES, MAX_HANDSHAKE_BYTES, LinkError, Session

SITE = small_site()
RINGS = keyrings(SITE)
FUZZ = settings(derandomize=True, max_examples=300, deadline=None)


def hello_of(fields):
    body = msgspec.msgpack.encode(fields)
    return b"WLT" + len(body).to_bytes(2) + body


def split_hello(first_flight):
    end = 5 + int.from_bytes(first_flight[3:5])
    return msgspec.msgpack.decode(first_flight[5:end]), first_flight[end:]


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


def test_a_handshake_ends_though_it_comes_a_byte_at_a_time():
    ends = Session(RINGS["n0"], ("store", "s0")), Session(RINGS["s0"])
    for sender, receiver in (ends, ends[::-1], ends):
        assert not receiver.proven
        for byte in sender.handshake_bytes():
            list(receiver.feed(bytes([byte])))
    assert all(end.proven for end in ends)


def test_a_frame_cannot_be_repeated_skipped_or_reflected():
    dialler, listener, _ = shake(RINGS["c0"], RINGS["c1"])
    frame = dialler.seal(b"grant")
    assert b"grant" not in frame
    assert refusal(dialler.feed, frame) == "bad_mac"
    assert list(listener.feed(frame)) == [b"grant"]
    assert refusal(listener.feed, frame) == "bad_mac"
    dialler, listener, _ = shake(RINGS["c0"], RINGS["c1"])
    dialler.seal(b"lost")
    assert refusal(listener.feed, dialler.seal(b"next")) == "bad_mac"


def test_a_recorded_connection_cannot_be_played_again():
    dialler, _, recording = shake(RINGS["c0"], RINGS["r0"])
    victim = Session(RINGS["r0"])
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
    assert refusal(Session(RINGS["r0"]).feed, b"GET / HTTP/1.1\r\n") == "garbled"
    assert refusal(Session(RINGS["r0"]).feed, b"WLT\x04\x00" + b"\x91" * 1024) == "garbled"


def test_a_hello_copied_from_the_wire_does_not_stand_in_for_the_key():
    controllers, _ = split_hello(Session(RINGS["c0"], ("controller", "c1")).handshake_bytes())
    relay, victim = Session(RINGS["r0"], ("controller", "c1")), Session(RINGS["c1"])

    def swap_hello(flight):
        return hello_of(controllers) + split_hello(flight)[1]

    assert refusal(meet, relay, victim, swap_hello) == "bad_mac"
    assert not relay.proven and not victim.proven


def dial_with_plain_tls(listener, pair, key, version=SSL.TLS1_3_VERSION):
    """The documented format, from a client that takes any listener and signs with `key`."""
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_max_proto_version(version)
    context.set_alpn_protos([b"wattlease/%d" % THIS.newest])
    if key is not None:
        name, now = x509.Name.from_rfc4514_string("CN=any"), datetime.now(UTC)
        draft = x509.CertificateBuilder(name, name, key.public_key(), 7, now, now)
        context.use_certificate(draft.sign(key, None))
        context.use_privatekey(key)
    client = SSL.Connection(context)
    client.set_connect_state()
    with contextlib.suppress(SSL.WantReadError):
        client.do_handshake()
    hello = hello_of(["controller", "c0", "r0", 1, derive(pair, "key id"), "a later field"])
    list(listener.feed(hello + client.bio_read(1 << 16)))
    client.bio_write(listener.handshake_bytes())
    client.sendall(b"\0\0\0\5grant")
    return list(listener.feed(client.bio_read(1 << 16)))


def test_a_listener_takes_only_the_diallers_key_of_the_pair_and_only_tls_1_3():
    pair, other = RINGS["c0"].pair("relay", "r0", 1), RINGS["c0"].pair("relay", "r1", 1)

    def key_of(pair, end):
        return Ed25519PrivateKey.from_private_bytes(derive(pair, "tls", end))

    right = key_of(pair, "dialler")
    assert dial_with_plain_tls(Session(RINGS["r0"]), pair, right) == [b"grant"]
    wrong = [(None,), (key_of(other, "dialler"),), (key_of(pair, "listener"),)]
    for shown in [*wrong, (right, SSL.TLS1_2_VERSION)]:
        victim = Session(RINGS["r0"])
        assert refusal(dial_with_plain_tls, victim, pair, *shown) == "bad_mac"
        assert not victim.proven


def versioned(dialler, listener):
    return Session(RINGS["c0"], ("relay", "r0"), dialler), Session(RINGS["r0"], None, listener)


@pytest.mark.parametrize(
    ("one", "two", "agreed"),
    [((3, 4), (3,), 3), ((3, 4), (4, 3), 4), ((3, 9, 10), (9, 10, 11), 10)],
)
def test_the_ends_agree_on_the_highest_version_that_both_read(one, two, agreed):
    for ends in (versioned(one, two), versioned(two, one)):
        assert [end.version for end in meet(*ends)[:2]] == [agreed, agreed]


def test_ends_with_no_version_in_common_say_so():
    with pytest.raises(LinkError, match="reads none of these formats: 5, 4"):
        meet(*versioned((4, 5), (3,)))


def test_a_listener_knows_why_a_dialler_of_another_release_hangs_up():
    for offered, why in (((3,), None), ((2,), "other_version")):
        dialler, listener = versioned(offered, (3,))
        assert [*listener.feed(dialler.handshake_bytes())] == [] and listener.handshake_bytes()
        assert getattr(listener.why_abandoned(), "kind", None) == why


def test_nobody_in_between_can_force_a_lower_version():
    def strike_out(flight):
        return flight.replace(b"wattlease/4", b"wattlease/0")

    assert refusal(meet, *versioned((3, 4), (3, 4)), strike_out) == "bad_mac"


def test_a_long_frame_is_refused_from_its_length_alone():
    dialler, listener, _ = shake(RINGS["c0"], RINGS["r0"])
    assert refusal(listener.feed, dialler.seal(bytes(MAX_FRAME_BYTES + 1))[:20_000]) == "oversized"


def test_little_is_kept_for_a_peer_that_has_proved_nothing():
    fields, _ = split_hello(Session(RINGS["c0"], ("relay", "r0")).handshake_bytes())
    unfinished = b"\x16\x03\x01\x40\x00" + b"\x01\x01\x00\x00" + bytes(MAX_HANDSHAKE_BYTES - 4)
    assert refusal(Session(RINGS["r0"]).feed, hello_of(fields) + unfinished) == "oversized"


@FUZZ
@given(st.integers(0, 2000), st.binary(max_size=80), st.integers(0, 2000))
def test_a_mangled_handshake_proves_nothing(start, noise, end):
    _, _, recording = shake(RINGS["c0"], RINGS["r0"])
    victim = Session(RINGS["r0"])
    with contextlib.suppress(LinkError):
        assert not list(victim.feed(recording[:start] + noise + recording[end:]))
    assert not victim.proven


@FUZZ
@given(st.integers(0, 31), st.binary(min_size=1, max_size=40))
def test_a_mangled_frame_yields_nothing_new(start, noise):
    dialler, listener, _ = shake(RINGS["c0"], RINGS["r0"])
    got = []
    with contextlib.suppress(LinkError):
        got.extend(listener.feed(dialler.seal(b"grant")[:start] + noise))
    assert got in ([], [b"grant"])
