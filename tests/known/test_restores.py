"""What a restore still loses, when the witness of it has been lost too."""

import pytest

from tests.control.jobs.test_restored_promises import BackedUp
from wattlease.model import api

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its witness is lost")


def test_a_job_keeps_its_time_limit_though_its_agent_restarts_in_the_outage():
    live = BackedUp(1, jobs=())
    live.submit("job", pause="never", time_limit_s=80)
    live.wait(65)
    live.restore(0.5)
    live.cluster.servers[0].agent.kill()
    live.cluster.servers[0].agent.revive()
    live.wait(50)
    assert live.state("job") == "failed"


def test_an_ended_job_does_not_run_again_though_the_stores_have_forgotten_it(monkeypatch):
    monkeypatch.setattr("wattlease.store.witness.ENDED_KEPT", 1)
    live = BackedUp(1, jobs=())
    for name in ("first", "second"):
        live.submit(name, 5, pause="never")
    live.back_up()
    live.wait(30)
    live.restore(40)
    assert live.state("first") == "failed"


def test_a_revoked_token_stays_revoked_though_no_store_answers():
    live = BackedUp(1, jobs=())
    for name in "ab":
        live.ask(api.CreateToken(name=name, role="operator", sha256=name * 64))
    live.back_up()
    live.ask(api.RevokeToken("b"))
    for store in live.cluster.stores:
        store.kill()
    live.restore(15)
    access = live.leader.ledger.state.access
    assert "b" * 64 in {*access.doubted, *access.revoked}
