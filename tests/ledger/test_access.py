from datetime import UTC, datetime, timedelta
from itertools import permutations

import pytest

from wattlease.model.access import Identity, TokenChanges
from wattlease.replication.access import (
    Access,
    EnrolmentOpened,
    NodeEnrolled,
    TokenCreated,
    TokensAdopted,
    TokensRevoked,
)

NOON = datetime(2030, 7, 1, 12, tzinfo=UTC)
HOUR = timedelta(hours=1)
MEMBERS = ("c0", "c1", "c2")
BOSS, GRID, GONE = Identity("boss", "operator"), Identity("grid", "grid"), Identity("gone", "read")
FILE = {"b": BOSS, "g": GRID}


def adopt(access, controller, first=FILE, members=MEMBERS, **more):
    access.apply(TokensAdopted(TokenChanges(controller, first, **more), members), NOON, controller)


@pytest.fixture
def access():
    access = Access()
    for member in MEMBERS:
        adopt(access, member)
    return access


@pytest.mark.parametrize("order", list(permutations(MEMBERS)))
def test_one_stale_file_neither_adds_a_token_nor_drops_one(order):
    access = Access()
    for member in order:
        adopt(access, member, {"b": BOSS, "x": GONE} if member == "c0" else FILE)
        assert "x" not in access.tokens
    assert access.tokens.keys() == FILE.keys()


def test_tokens_are_adopted_while_a_member_is_down():
    access = Access()
    adopt(access, "c0")
    assert not access.has_heard_most(MEMBERS)
    adopt(access, "c1")
    assert access.has_heard_most(MEMBERS)
    assert access.tokens.keys() == FILE.keys()


def test_old_files_on_every_controller_bring_nothing_back(access):
    access.apply(TokensRevoked(("g",)), NOON, "boss")
    for member in ("c0", "c1", "c3", "c4"):
        adopt(access, member, FILE | {"x": GONE}, ("c3", "c4"), added={"g": GRID})
    assert access.tokens.keys() == {"b"}


def test_a_token_that_a_file_revokes_before_it_is_adopted_never_works(access):
    adopt(access, "c0", revoked=("x",))
    adopt(access, "c1", added={"x": GONE})
    access.apply(TokenCreated("x", GONE), NOON, "boss")
    assert "x" not in access.tokens


def test_two_operators_cannot_revoke_each_other(access):
    access.apply(TokenCreated("o", Identity("other", "operator")), NOON, "boss")
    access.apply(TokensRevoked(("o",)), NOON, "boss")
    assert access.apply(TokensRevoked(("b",)), NOON, "other") == []
    assert access.tokens.keys() == FILE.keys()


def test_an_enrolment_token_goes_with_the_token_that_made_it(access):
    access.apply(TokenCreated("o", Identity("other", "operator")), NOON, "boss")
    for sha256, maker in (("e", "other"), ("f", "boss")):
        access.apply(EnrolmentOpened(sha256, ("n0",), NOON + HOUR), NOON, maker)
    access.apply(TokensRevoked(("o",)), NOON, "boss")
    assert access.apply(NodeEnrolled("e", "n0", "claim"), NOON, "") == []
    assert access.apply(NodeEnrolled("f", "n0", "claim"), NOON, "") == [("node enrolled", "n0")]


def test_a_late_copy_does_not_make_a_used_token_good_again(access):
    opened = EnrolmentOpened("e", ("n0",), NOON + HOUR)
    for change in (opened, NodeEnrolled("e", "n0", "a"), opened, NodeEnrolled("e", "n0", "b")):
        access.apply(change, NOON, "boss")
    assert access.enrolments["e"].claims == {"n0": "a"}


def test_expired_enrolment_tokens_are_forgotten(access):
    for day in range(5):
        at = NOON + 24 * day * HOUR
        access.apply(EnrolmentOpened(str(day), ("n0", "n1"), at + HOUR), at, "boss")
    assert (list(access.enrolments), access.enrolment_names) == (["4"], 2)
