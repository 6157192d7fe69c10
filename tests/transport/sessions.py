"""Handshakes between two sessions, in memory."""

from wattlease.transport.frames import Session


def meet(dialler, listener, on_the_way=lambda first_flight: first_flight):
    """Both ends, and everything that the dialler sent."""
    sent = on_the_way(dialler.handshake_bytes())
    list(listener.feed(sent))
    list(dialler.feed(listener.handshake_bytes()))
    proof = dialler.handshake_bytes()
    assert list(listener.feed(proof)) == [b""]
    assert list(dialler.feed(listener.handshake_bytes())) == [b""]
    return dialler, listener, sent + proof


def shake(dialling, listening, expected=None):
    return meet(Session(dialling, expected or (listening.role, listening.name)), Session(listening))
