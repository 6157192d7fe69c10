"""A fault that still keeps a job from going on."""

import pytest

from tests.control.jobs.test_troubled_saves import held_by_a_silent_agent


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only an agent can tell a rank that its move is off")
def test_a_job_goes_on_when_its_only_agent_falls_silent_during_a_move():
    _, agent = held_by_a_silent_agent()
    assert not agent.hardware.scan().held
