"""Tokens and enrolment on real replicas, where a test can order requests exactly."""

import pytest

from tests.control.simulated import Simulated
from wattlease.model import api
from wattlease.model.access import MAX_ENROLMENT_NAMES
from wattlease.model.api import Caller
from wattlease.model.jobs import JobSpec

BOSS, TEMP = Caller("boss", "operator", "b" * 64), Caller("temp", "operator", "c" * 64)
ENROLMENT = "e" * 64


@pytest.fixture
def site():
    site = Simulated()
    for caller in (BOSS, TEMP):
        site.ask(api.CreateToken(*caller[:3]))
    return site


def send(site, caller, request, to=None):
    outcomes, to = [], to or site.leader
    to.call(to.life, to.core.take, request, caller, outcomes.append, to.clock.read())
    return outcomes


def ask(site, caller, request, to=None):
    return site.wait(send(site, caller, request, to))


def test_nothing_by_a_token_follows_its_revocation_in_the_log(site):
    revoked, sent = send(site, BOSS, api.RevokeToken("temp")), []
    while not revoked:
        sent.append(send(site, TEMP, api.SubmitJob(f"j{len(sent)}", JobSpec("work"))))
        site.world.run_for(0.0002)
    assert site.wait(sent[-1]).code in ("unauthorized", "unavailable")
    site.world.run_for(2)
    assert site.audit()[-1] == "token revoked"
    for to in site.cluster.controllers:
        assert ask(site, TEMP, api.GetStatus(), to).code == "unauthorized"


def test_a_refused_revocation_leaves_the_token_working(site):
    both = [send(site, who, api.RevokeToken(who.name)) for who in (BOSS, TEMP)]
    assert sum(isinstance(site.wait(outcomes), list) for outcomes in both) == 1
    (left,) = (who for who in (BOSS, TEMP) if isinstance(ask(site, who, api.ListTokens()), list))
    assert "last operator" in ask(site, left, api.RevokeToken(left.name)).message


def test_creating_a_token_again_is_safe_and_a_name_or_secret_is_not_reused(site):
    assert site.ask(api.CreateToken(*TEMP[:3]))["name"] == "temp"
    assert site.ask(api.CreateToken("temp", "read", "d" * 64)).code == "conflict"
    site.ask(api.RevokeToken("temp"))
    assert site.ask(api.CreateToken(*TEMP[:3])).code == "conflict"
    assert site.ask(api.CreateToken("temp", "read", "d" * 64))["role"] == "read"


def test_of_tries_at_once_on_every_controller_one_wins_and_may_ask_again(site):
    name = site.cluster.site.servers[0].name
    site.ask(api.CreateEnrolment(ENROLMENT, (name,), valid_s=5))
    tries = {
        claim: site.send(api.Enrol(ENROLMENT, name, claim), to)
        for claim, to in zip("abcdef", site.cluster.controllers * 2, strict=True)
    }
    (winner,) = (claim for claim, it in tries.items() if isinstance(site.wait(it), dict))
    site.leader.kill()
    site.world.run_for(10)
    answers = {claim: site.ask(api.Enrol(ENROLMENT, name, claim)) for claim in tries}
    assert [claim for claim, it in answers.items() if isinstance(it, dict)] == [winner]
    assert [server["name"] for server in answers[winner]["site"]["servers"]] == [name]
    assert site.audit().count("node enrolled") == 1


def test_a_token_is_good_only_for_its_nodes_and_its_time(site):
    one, two, three = (server.name for server in site.cluster.site.servers[:3])
    for name in ("nobody", site.cluster.site.controllers[0].name):
        assert site.ask(api.CreateEnrolment(ENROLMENT, (one, name))).code == "not_found"
    assert "does not know" in site.ask(api.Enrol(ENROLMENT, one, "a")).message
    view = site.ask(api.CreateEnrolment(ENROLMENT, (one, two), valid_s=5))
    assert "is not for" in site.ask(api.Enrol(ENROLMENT, three, "a")).message
    assert site.ask(api.Enrol(ENROLMENT, one, "a"))["role"] == "agent"
    site.world.run_for(6)
    assert "expired" in site.ask(api.Enrol(ENROLMENT, two, "a")).message
    assert site.ask(api.RevokeEnrolment(view["id"]))["waiting"] == [two]
    assert "revoked" in site.ask(api.Enrol(ENROLMENT, one, "a")).message


@pytest.mark.parametrize("ending", ["revoked", "expired"])
def test_only_enrolment_tokens_that_are_still_good_count_against_the_limit(site, ending):
    def create(number, valid_s):
        return site.ask(api.CreateEnrolment(str(number) * 64, names, valid_s))

    names = tuple(server.name for server in site.cluster.site.servers)
    create(1, 86_400)
    made = create(2, 2 if ending == "expired" else 86_400)
    site.world.run_for(0.2)
    for controller in site.cluster.controllers:
        state = controller.core.ledger.state.access
        padding = dict.fromkeys(map(str, range(MAX_ENROLMENT_NAMES - state.enrolment_names)), "")
        state.enrolments["2" * 64].claims |= padding
        state.enrolment_names += len(padding)
    assert create(3, 60).code == "over_limit"
    if ending == "revoked":
        site.ask(api.RevokeEnrolment(made["id"]))
    site.world.run_for(2)
    assert create(3, 60)["nodes"] == len(names)
    assert site.leader.core.ledger.state.access.enrolment_names == 2 * len(names)
