"""What a controller gives away by itself, when its own list of tokens is out of date."""

import asyncio

import pytest

from tests.api.fakes import NO_LEADER
from wattlease.api.errors import ApiError
from wattlease.api.limits import GUESS_S, GUESSES, GuessLimiter
from wattlease.api.routes import LEADER_HEADER
from wattlease.client.enrolment import enrol
from wattlease.security import certificates
from wattlease.security.enrolment import Application, new_enrolment_token
from wattlease.security.tokens import hashed


@pytest.mark.parametrize("path", ["/v1/whoami", "/page/context"])
@pytest.mark.parametrize(("confirmed", "status"), [({}, 401), (NO_LEADER, 503)])
def test_it_asks_the_leader_even_for_its_own_answers(cluster, http, path, confirmed, status):
    assert http.get(path).status_code == 200
    cluster.controllers[0].confirmed = confirmed
    response = http.get(path)
    assert response.status_code == status
    assert LEADER_HEADER not in response.headers


def test_a_token_that_it_has_not_yet_heard_of_works(cluster, http):
    cluster.controllers[0].access.tokens.clear()
    assert http.get("/v1/status").status_code == 200


def test_a_tokens_name_is_checked(cluster, http):
    response = http.post("/v1/tokens", json={"name": "a b", "role": "read", "sha256": "0" * 64})
    assert response.status_code == 400
    assert "letters, digits" in response.json()["message"]


def test_guesses_at_an_enrolment_token_stop_before_the_leader(cluster, http):
    body = {"name": "n0", "claim": "c" * 32}
    statuses = [http.post("/v1/enrol", json=body).status_code for _ in range(20 * GUESSES)]
    assert set(statuses) == {401, 429}
    assert len(cluster.asked) == statuses.count(401)


def test_one_address_guessing_locks_out_only_itself_and_only_for_a_while():
    now = 0.0
    guesses = GuessLimiter(lambda: now)
    for _ in range(GUESSES):
        guesses.admit("a", is_guess=False)
        guesses.admit("a", is_guess=True)
    with pytest.raises(ApiError, match="too many unknown tokens"):
        guesses.admit("a", is_guess=False)
    guesses.admit("b", is_guess=True)
    now = GUESS_S
    guesses.admit("a", is_guess=True)


def test_an_enrolment_token_is_shown_only_to_the_cluster_that_made_it(cluster):
    def attempt(authority):
        token = new_enrolment_token(authority)
        with pytest.raises(ApiError) as raised:
            asyncio.run(enrol(cluster.addresses[:1], token, Application("n0", "c" * 43), 1))
        return raised.value.message

    _, other = certificates.new_authority("other")
    assert "is not of the cluster" in attempt(other)
    controller, own = cluster.controllers[0], cluster.controllers[0].authority
    controller.authority = own + other
    assert "no controller could answer" in attempt(other)
    assert cluster.asked == []
    controller.authority = own
    attempt(own)
    assert len(cluster.asked) == 1


@pytest.mark.parametrize("known", [False, True])
@pytest.mark.parametrize(
    ("named", "trusted", "status"),
    [("a", "a", 200), ("a", "ab", 401), ("a", "b", 401), ("ab", "ab", 200), ("b", "b", 200)],
)
def test_no_enrolment_token_gets_keys_that_are_newer_than_it(
    cluster, http, known, named, trusted, status
):
    async def welcome(_):
        return b"{}"

    authorities = {name: certificates.new_authority(name)[1] for name in "ab"}
    token = new_enrolment_token(b"".join(map(authorities.get, named)))
    controller = cluster.controllers[0]
    controller.authority, controller.enrol = b"".join(map(authorities.get, trusted)), welcome
    if known:
        controller.access.enrolments[hashed(token)] = None
    body, headers = {"name": "n0", "claim": "c" * 32}, {"Authorization": f"Bearer {token}"}
    assert http.post("/v1/enrol", json=body, headers=headers).status_code == status
