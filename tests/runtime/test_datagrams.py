from hashlib import blake2s

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.runtime.rig import LEASE, REPORT, keyrings, small_site
from wattlease.model.leases import Report
from wattlease.runtime.datagrams import MAC_BYTES, agent_codec, relay_codec

SITE = small_site()
RINGS = keyrings(SITE)
AGENT = agent_codec(RINGS["n0"], ["r0", "r1"])
RELAY = relay_codec(RINGS["r0"], ["n0", "n1"])
SEALED = AGENT.seal("r0", REPORT)
FUZZ = settings(derandomize=True, max_examples=400, deadline=None)


def forge(sender: bytes, body: bytes, key: bytes, direction: bytes) -> bytes:
    signed = bytes([2, 0, 1, len(sender)]) + sender + body
    return signed + blake2s(signed, digest_size=MAC_BYTES, key=key, person=direction).digest()


def test_messages_cross_both_ways():
    assert RELAY.open(SEALED) == ("n0", REPORT)
    assert AGENT.open(RELAY.seal("n0", LEASE)) == ("r0", LEASE)


def test_the_format_is_as_documented():
    key = RINGS["n0"].pair("relay", "r0", 1)
    assert forge(b"n0", msgspec.msgpack.encode(REPORT), key, b"wl-up-1") == SEALED


def test_a_peer_of_another_release_is_told_from_noise():
    assert RELAY.open(b"\x01" + SEALED[1:]) == "other_version"


def test_every_flipped_bit_and_every_cut_is_refused():
    for at in range(len(SEALED)):
        assert isinstance(RELAY.open(SEALED[:at]), str)
        for bit in range(8):
            changed = bytearray(SEALED)
            changed[at] ^= 1 << bit
            assert isinstance(RELAY.open(bytes(changed)), str)


def test_one_server_cannot_report_for_another_or_grant_it_a_lease():
    key = RINGS["n1"].pair("relay", "r0", 1)
    assert RELAY.open(forge(b"n0", msgspec.msgpack.encode(REPORT), key, b"wl-up-1")) == "bad_mac"
    assert AGENT.open(forge(b"r0", msgspec.msgpack.encode(LEASE), key, b"wl-dn-1")) == "bad_mac"


def test_a_datagram_counts_only_for_its_own_receiver_direction_and_cluster():
    key = RINGS["n0"].pair("relay", "r0", 1)
    assert AGENT.open(forge(b"r0", msgspec.msgpack.encode(LEASE), key, b"wl-up-1")) == "bad_mac"
    assert AGENT.open(SEALED) == "unknown_sender"
    assert AGENT.open(RELAY.seal("n1", LEASE)) == "bad_mac"
    assert relay_codec(RINGS["r1"], ["n0"]).open(SEALED) == "bad_mac"
    assert relay_codec(keyrings(SITE)["r0"], ["n0"]).open(SEALED) == "bad_mac"


@FUZZ
@given(st.integers(0, len(SEALED) - 1), st.binary(max_size=200))
def test_noise_is_dropped(kept, noise):
    datagram = SEALED[:kept] + noise
    assert datagram == SEALED or RELAY.open(datagram) in ("garbled", "unknown_sender", "bad_mac")


@FUZZ
@given(st.integers(0, 70), st.binary(max_size=60), st.integers(0, 70))
def test_any_signed_body_is_a_report_or_garbled(start, noise, end):
    body = msgspec.msgpack.encode(REPORT)
    key = RINGS["n0"].pair("relay", "r0", 1)
    opened = RELAY.open(forge(b"n0", body[:start] + noise + body[end:], key, b"wl-up-1"))
    assert opened == "garbled" or isinstance(opened[1], Report)


def test_deep_nesting_is_garbled():
    fields = msgspec.msgpack.encode([*msgspec.structs.astuple(REPORT), None])[:-1]
    key = RINGS["n0"].pair("relay", "r0", 1)
    assert RELAY.open(forge(b"n0", fields + b"\x91" * 60_000, key, b"wl-up-1")) == "garbled"
