"""This release while one daemon holds format 2 in use, in the simulator."""

import pytest
from msgspec.structs import replace

from tests.control.simulated import Simulated
from tests.formats.plain import differences, plain
from tests.formats.rollout import without_restores
from wattlease.ledger.state import decode
from wattlease.model import api
from wattlease.model.formats import ProductRelease, TooNewError, format_of
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.release import THIS
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.network import Network
from wattlease_lab.backends.simulated.ownership import OwnershipCheck
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.genesis import Genesis

SEEDS = [1, 2, *(pytest.param(seed, marks=pytest.mark.full) for seed in range(3, 13))]
LAST = ProductRelease((0, 2, 0), {2: THIS.codecs[2]})


@pytest.fixture(autouse=True)
def held_at_2(monkeypatch):
    """The log starts in format 2, the stores say that they read no other, and so do all links."""
    seed, send = Genesis.seed, Network.send

    def send_in_2(network, sender, receiver, message):
        try:
            held = THIS.as_held_in(2, message)
        except TooNewError:
            return
        send(network, sender, receiver, held)

    monkeypatch.setattr(Genesis, "seed", lambda *given: replace(seed(*given), format=2))
    monkeypatch.setattr(Network, "send", send_in_2)
    monkeypatch.setattr(PRODUCTION.store, "release", LAST)
    # Format 2 cannot tell a store that an attempt was given up.
    monkeypatch.setattr(OwnershipCheck, "_strays", lambda _: [])


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_are_kept_and_a_snapshot_loses_nothing(seed):
    plan = draw_plan(seed, without=("unmodified", "queues", "worse_hardware"))
    run = Run(without_restores(plan))
    assert run.play().violations == []
    leader = run.cluster.leader()
    assert {format_of(entry.data) for entry in leader.disk.entries if entry.data} <= {2}
    state = leader.core.ledger.state
    assert list(differences(plain(state), plain(decode(THIS.encode(state))))) == []


def test_a_default_job_is_never_paused_and_a_retry_gets_the_same_answer():
    site, request = Simulated(), api.SubmitJob("j", JobSpec("work"))
    assert [site.ask(request)["spec"]["pause"] for _ in range(2)] == ["never"] * 2


def test_a_request_that_needs_the_new_format_says_so():
    rule = ExitCheckpoint(("*",), ("resume",), signal="USR1", saved_codes=(3,))
    problem = Simulated().ask(api.SubmitJob("j", JobSpec("work", checkpoint="exit", on_exit=rule)))
    assert "finish the upgrade first" in problem.message and "saved_codes" in problem.message
