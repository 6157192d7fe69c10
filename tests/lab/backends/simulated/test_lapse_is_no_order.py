"""A lease can reach an agent between the end of its last and the timer that would notice."""

from tests.control.live import LiveSite
from wattlease_lab.backends.simulated.servers import AgentProcess


def test_a_lapse_that_a_message_brings_to_light_is_not_held_against_the_leader(monkeypatch):
    live, receive = LiveSite(4), AgentProcess.receive
    live.wait(6)
    server, lapsed = live.cluster.servers[0], []

    def as_its_lease_ends(agent, sender, data):
        if agent is not server.agent or lapsed:
            return receive(agent, sender, data)
        agent._core._lease_end = agent.clock.read() - 1e-4
        agent.hardware.write(agent._core._lease_end)
        receive(agent, sender, data)
        return lapsed.append(server.oracle.cap_w)

    monkeypatch.setattr(AgentProcess, "receive", as_its_lease_ends)
    live.wait(2)
    assert lapsed == [server.kind.min_cap_w]
    assert list(live.cluster.footprint_oracle.check([], live.world.zero)) == []
