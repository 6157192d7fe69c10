"""RS256 signs the same data alike, so by default an old order under a new id and time is obeyed."""

from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from tests.adapters.dsx.bus import target
from tests.adapters.dsx.test_adapter import Agent
from tests.known.marks import known


@known("a replay and the sender's own repeat of an order are the same bytes")
def test_an_old_rs256_lift_does_not_end_a_newer_limit(tmp_path):
    agent, key = Agent(tmp_path), rsa.generate_private_key(65537, 2048)
    pem = key.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)
    (tmp_path / "acme.pem").write_bytes(pem)
    agent.restart()
    agent.sets(data=(lift := agent.sender.signed({"targets": [target(None)]}, key)))
    agent.sets(data=agent.sender.signed({"targets": [target(25)]}, key))
    assert agent.sets(data=lift) == 25
