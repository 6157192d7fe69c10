"""Revoking by name through the tokens file."""

from datetime import UTC, datetime, timedelta

from wattlease.model.access import Identity
from wattlease.replication.access import Access, TokenRecord, TokensAdopted
from wattlease.security.tokens import Tokens, hashed


def test_a_name_is_revoked_though_it_has_had_a_new_token_since_the_files(tmp_path):
    now, tokens = datetime.now(UTC), Tokens({"first": Identity("partner", "grid")})
    tokens.revoke("partner")
    again = hashed(tokens.add(Identity("partner", "grid")))
    tokens.save(tmp_path / "tokens.json")
    made = {"renewed": -1, "made later": 1, again: -1}
    live = {
        key: TokenRecord("partner", "grid", now + timedelta(hours=h), "") for key, h in made.items()
    }
    access = Access(live, revoked={"first": now}, first_tokens=None)
    changes = Tokens.load(tmp_path / "tokens.json").changes("c0", access.tokens)
    access.apply(TokensAdopted(changes, ("c0",)), now, "")
    assert access.tokens.keys() == {"made later", again}
    assert access.news_in(tokens.changes("c0", access.tokens)) is None
