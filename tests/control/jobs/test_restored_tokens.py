"""A token whose revocation may have been lost works again only on a witness's word."""

from functools import partial

import pytest

from tests.control.jobs.test_restored_promises import BackedUp, as_if_from_format_5
from tests.control.jobs.test_witnesses import start_empty
from wattlease.model import api
from wattlease.model.access import Identity, TokenChanges
from wattlease.persistence import backups
from wattlease_lab.backends.simulated.restores import Restorer


def revoked_after_the_backup():
    live = BackedUp(1, jobs=())
    for name in "ab":
        live.ask(api.CreateToken(name=name, role="operator", sha256=name * 64))
    live.back_up()
    live.ask(api.RevokeToken("b"))
    live.wait(3)
    return live


def served(live, names):
    to, outcomes = live.cluster.leader(), {}
    for name in names:
        caller, note = api.Caller(name, "operator", name * 64), partial(outcomes.__setitem__, name)
        to.call(to.life, to.core.take, api.ListTokens(), caller, note, to.clock.read())
    live.wait(1)
    return "".join(name for name in names if isinstance(outcomes[name], bytes))


def file_lists(live, controller, names):
    added = {name * 64: Identity(name, "operator") for name in names}
    to, request = live.cluster.leader(), api.SyncTokens(TokenChanges(controller, added=added))
    to.call(to.life, to.core.request, request, "tokens.json", lambda _: None, to.clock.read())
    live.wait(1)
    assert added.keys() <= live.leader.ledger.state.access.tokens.keys()


@pytest.mark.parametrize("old_format", [False, True])
@pytest.mark.parametrize("answering", [0, 1])
def test_no_token_is_served_while_most_stores_are_silent(answering, old_format, monkeypatch):
    if old_format:
        as_if_from_format_5(monkeypatch)
    live = revoked_after_the_backup()
    for store in (silent := live.cluster.stores[answering:]):
        store.kill()
    live.restore(30)
    assert served(live, "ab") == ""
    for store in silent:
        store.revive()
    live.wait(5)
    assert served(live, "ab") == "a"


def test_only_a_token_that_is_new_in_the_restored_controllers_file_lets_the_operator_in(
    monkeypatch,
):
    monkeypatch.setattr(backups, "refound", partial(backups.refound, filed=["c" * 64]))
    monkeypatch.setattr(Restorer, "_add", lambda *_: None)
    live = revoked_after_the_backup()
    for store in live.cluster.stores:
        store.kill()
    live.restore(15)
    file_lists(live, live.cluster.leader().name, "cd")
    file_lists(live, "another", "e")
    assert served(live, "abcde") == "d"


def test_with_every_store_empty_tokens_wait_for_the_operators_word():
    live = revoked_after_the_backup()
    live.restore(0.1)
    start_empty(live, live.cluster.stores)
    live.wait(10)
    for store in live.cluster.stores:
        assert served(live, "ab") == ""
        live.ask(api.DeclareDead(store.name))
        live.wait(2)
    assert served(live, "a") == "a"
