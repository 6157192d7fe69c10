"""RS256 signs the same data alike, so a replay and the sender's own repeat are the same bytes."""

import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from tests.adapters.dsx.bus import target
from tests.adapters.dsx.test_adapter import Agent, T

KEY = rsa.generate_private_key(65537, 2048)


@pytest.fixture
def agent(tmp_path):
    agent = Agent(tmp_path)
    pem = KEY.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)
    (tmp_path / "acme.pem").write_bytes(pem)
    agent.restart()
    return agent


def orders(agent, *targets):
    return agent.sets(data=agent.sender.signed({"targets": targets}, KEY))


@pytest.mark.parametrize("old_mw", [None, 30])
def test_an_old_rs256_lift_does_not_end_a_newer_limit(agent, old_mw):
    orders(agent, target(old_mw))
    orders(agent, target(25))
    assert orders(agent, target(old_mw)) == 25
    assert "dsx.reused_signatures" in agent.lines.of("message_refused")[0]["why"]


def test_a_repeated_cut_is_obeyed_and_leaves_a_deeper_one_that_is_to_come(agent):
    orders(agent, target(25))
    assert orders(agent, target(40), target(20, T + 100, T + 200)) == 40
    assert orders(agent, target(25)) == 25
    assert [agent.at(T + after_s) for after_s in (150, 250)] == [20, 25]
    assert agent.lines.of("raise_refused")[0]["feeds"] == ["main"]


def test_lifts_that_each_have_their_own_start_are_all_obeyed(agent):
    for _ in range(2):
        assert orders(agent, target(25)) == 25
        assert orders(agent, target(None, agent.now_s)) is None


def test_a_sender_that_is_trusted_may_repeat_a_lift(agent):
    agent.sender.settings["reused_signatures"] = "obey"
    agent.restart()
    assert [orders(agent, target(mw)) for mw in (None, 25, None)] == [None, 25, None]
