"""How a change gets its id and expiry between the client and the leader."""

import time
from statistics import median

import pytest

from wattlease.api import Client
from wattlease.api.calls import DRAIN_S, STALL_S, UNSTATED_S, StallWatch
from wattlease.api.errors import ApiError
from wattlease.api.routes import CALL_HEADER, EXPIRES_HEADER
from wattlease.model.api import Problem
from wattlease.model.calls import LONGEST_CALL_S


def calls(cluster):
    return [call for controller in cluster.controllers for call in controller.calls]


def test_all_copies_of_a_call_have_one_key_and_its_deadline(cluster):
    for controller in cluster.controllers:
        controller.answer = lambda _: Problem("unavailable", "no leader")
    began = time.time()
    with Client(cluster.profile("operator"), timeout_s=2) as client, pytest.raises(ApiError):
        client.cancel_job("j")
    assert len(calls(cluster)) > 1 and len({call.key for call in calls(cluster)}) == 1
    assert all(began < call.expires_s < time.time() + 0.1 for call in calls(cluster))


def test_a_client_with_a_wrong_clock_counts_from_the_clusters(cluster):
    for controller in cluster.controllers:
        controller.ahead_s = 3600
    with Client(cluster.profile("operator"), timeout_s=60) as client:
        client.warm()
        client.status()
        client.cancel_job("j")
    assert all(call.expires_s > time.time() + 3600 for call in filter(None, calls(cluster)))


def test_a_plain_request_is_a_call_of_its_own_with_a_short_life(cluster, http):
    for _ in range(2):
        assert http.post("/v1/jobs/j/cancel").status_code == 200
    first, second = calls(cluster)
    assert first.key != second.key and second.expires_s <= time.time() + UNSTATED_S


def test_an_id_that_is_used_again_for_another_request_is_another_call(cluster, http):
    for name in ("a", "a", "b"):
        http.post(f"/v1/jobs/{name}/cancel", headers={CALL_HEADER: "same", EXPIRES_HEADER: "inf"})
    first, repeat, other = calls(cluster)
    assert first.key == repeat.key != other.key
    assert other.expires_s <= time.time() + LONGEST_CALL_S


def test_an_attempt_serves_as_the_id(cluster, http):
    for _ in range(2):
        http.post("/v1/events/e/amend", json={"revision": 1, "hold_s": 5, "attempt": "mine"})
    first, second = calls(cluster)
    assert first.key == second.key


@pytest.mark.parametrize("text", ["soon", "nan", ""])
def test_an_expiry_that_is_no_time_is_invalid(cluster, http, text):
    answer = http.post("/v1/jobs/j/cancel", headers={EXPIRES_HEADER: text})
    assert (answer.status_code, calls(cluster)) == (400, [])
    assert EXPIRES_HEADER in answer.json()["message"]


def test_what_was_read_before_or_just_after_a_stall_is_turned_away():
    now = 0.0
    watch = StallWatch(lambda: now)
    watch.check(now)
    now = woke_at = 2 * STALL_S
    for read_at in (0.0, woke_at):
        with pytest.raises(ApiError, match="stalled") as raised:
            watch.check(read_at)
        assert raised.value.undecided
    now += DRAIN_S
    watch.check(now)


def test_every_copy_of_a_call_is_dated_by_its_first_try(cluster):
    for controller in cluster.controllers:
        controller.answer, controller.ahead_s = lambda _: Problem("unavailable", "no leader"), 3600
    began_s = time.time() + 3600
    with Client(cluster.profile("operator"), timeout_s=4) as client, pytest.raises(ApiError):
        client.cancel_job("j")
    assert began_s - 0.1 < median(call.sent_s for call in calls(cluster)) < began_s + 1
