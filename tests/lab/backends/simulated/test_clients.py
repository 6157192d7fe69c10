"""The simulator's clients send what real ones do."""

from tests.control.live import LiveSite
from wattlease.model import api


def test_a_drain_that_waited_in_a_frozen_controller_does_not_undo_its_end():
    live = LiveSite(8, jobs=())
    names = [server.name for server in live.cluster.site.servers]
    frozen = next(each for each in live.cluster.controllers if each is not live.cluster.leader())
    frozen.freeze()
    # Each request goes first to any controller, so some of these leave a copy in the frozen one.
    live.ask_together([api.DrainNode(name) for name in names])
    assert live.snapshot().allocations.withdrawn.all()
    live.ask_together([api.DrainNode(name, drain=False) for name in names])
    frozen.thaw()
    live.wait(3)
    assert not live.snapshot().allocations.withdrawn.any()
