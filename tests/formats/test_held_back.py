"""This release while some daemons hold an earlier format in use, in the simulator."""

import pytest
from msgspec.structs import replace

from tests.control.simulated import Simulated
from tests.formats.plain import differences, plain
from tests.formats.trimmed import take_as_later
from wattlease.ledger.state import decode
from wattlease.model import api
from wattlease.model.formats import ProductRelease, TooNewError, format_of
from wattlease.model.jobs import ExitCheckpoint, JobSpec
from wattlease.model.release import THIS
from wattlease_lab.backends.simulated.draw import draw_plan
from wattlease_lab.backends.simulated.network import Network
from wattlease_lab.backends.simulated.parts import PRODUCTION
from wattlease_lab.backends.simulated.run import Run
from wattlease_lab.scenario.genesis import Genesis

STRAYS, RESTORES = [14, 33, 49], [4, 40, 96]
"""The first seeds in which a gang cannot reach the stores, and in which the log is restored."""


def seeds(quick, slow):
    return [*quick, *(pytest.param(seed, marks=pytest.mark.full) for seed in slow)]


def hold_at(monkeypatch, held):
    """The log starts in that format, and the stores say that they read no later one.

    Messages are sent in it too.
    """
    seed, send = Genesis.seed, Network.send

    def send_held(network, sender, receiver, message):
        try:
            cut = THIS.as_held_in(held, message)
        except TooNewError:
            return
        send(network, sender, receiver, cut)

    earlier = ProductRelease((0, held, 0), {it: THIS.codecs[it] for it in range(2, held + 1)})
    monkeypatch.setattr(Genesis, "seed", lambda *given: replace(seed(*given), format=held))
    monkeypatch.setattr(Network, "send", send_held)
    monkeypatch.setattr(PRODUCTION.store, "release", earlier)


def check(plan, held):
    run = Run(plan)
    assert run.play().violations == []
    leader = run.cluster.leader()
    assert {format_of(entry.data) for entry in leader.disk.entries if entry.data} <= {held}
    state = leader.core.ledger.state
    assert state.format == held
    assert list(differences(plain(state), plain(decode(THIS.encode(state))))) == []


@pytest.mark.parametrize("seed", seeds([1, 2], sorted({*range(3, 13), *STRAYS, *RESTORES})))
def test_promises_are_kept_in_format_5_and_a_snapshot_loses_nothing(seed, monkeypatch):
    hold_at(monkeypatch, 5)
    check(draw_plan(seed), 5)


def test_a_request_that_needs_the_new_format_says_so(monkeypatch):
    take_as_later(monkeypatch, ExitCheckpoint="check")
    hold_at(monkeypatch, 5)
    rule = ExitCheckpoint(("*",), ("resume",), signal="USR1", check=("check",))
    problem = Simulated().ask(api.SubmitJob("j", JobSpec("work", checkpoint="exit", on_exit=rule)))
    assert "finish the upgrade first" in problem.message and "check" in problem.message


def test_an_event_on_a_rack_is_not_taken_for_one_on_its_hall(monkeypatch):
    take_as_later(monkeypatch, EventRequest="rack")
    hold_at(monkeypatch, 5)
    trial = api.EventRequest("e", 10, 60, drop_mw=0.001, hall="0", rack="0-gpu-0")
    problem = Simulated().ask(api.SubmitEvent(trial))
    assert "finish the upgrade first" in problem.message and "rack" in problem.message
