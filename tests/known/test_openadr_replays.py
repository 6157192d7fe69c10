"""The adapter keeps no nonce through a restart, and so goes by a message's own time."""

from contextlib import suppress
from datetime import timedelta

from tests.adapters.openadr.test_signatures import ALLOWED, check
from tests.known.marks import known


@known("by a fast clock, an old message is dated after the restart")
def test_a_fast_servers_message_cannot_be_replayed_after_a_restart():
    message, replayed = ALLOWED["by a fast clock"], None
    check().signed_object(message)
    with suppress(ValueError):
        replayed = check(up_for=timedelta()).signed_object(message)
    assert replayed is None
