from tests.control.simulated import Simulated
from wattlease.model.api import CancelEvent, EventRequest, SubmitEvent


def test_leases_tell_every_server_whether_the_site_has_a_commitment():
    site = Simulated()

    def told():
        site.world.run_for(3)
        awake = [server.agent for server in site.cluster.servers if server.up]
        assert len(awake) >= 5  # An event may switch the empty ones off.
        [(committed, release_s)] = {agent._core.release_terms for agent in awake}
        assert release_s > 8 * (7400 - 1150) / 0.1e6
        return committed

    assert not told()
    event = SubmitEvent(EventRequest("e", 30, 600, drop_mw=0.001))
    assert site.ask(event)["result"] == "accepted"
    assert told()
    site.ask(CancelEvent("e"))
    assert not told()
