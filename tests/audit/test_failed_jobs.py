"""The audit lets a failed job come back only once a client has restarted it."""

import pytest

from tests.audit import promises


def call(what, at_s, state):
    reply = {"state": state, "token": 1, "checkpoint": None}
    who = {"id": "a", "role": "operator", "controller": "c0"}
    return who | {"what": what, "sent_s": at_s, "t_s": at_s + 0.1, "status": 200, "reply": reply}


@pytest.mark.parametrize(("restart_s", "stale"), [(2, False), (4, True), (None, True)])
def test_a_failed_job_is_final_until_it_is_restarted(restart_s, stale):
    calls = [call("job show", 1, "failed"), call("job show", 3, "queued")]
    if restart_s:
        calls.append(call("job restart", restart_s, "queued"))
    record = promises.Record({}, calls, [], [], [], None)
    assert bool(list(promises.linearizable(record))) == stale
