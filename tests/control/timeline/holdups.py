"""A simulated site, and the ways in which its answer to an event can be held up."""

from tests.control.live import LiveSite
from tests.control.test_slow_relays import slow_down
from wattlease.model import api
from wattlease.model.timeline import WATCH_S

SERVERS = 60
DISK_S = 0.3


def calm_site():
    return LiveSite(SERVERS)


def timeline_of(live, name="e"):
    """Once the leader has had time to log it."""
    live.wait(WATCH_S + 1)
    return live.ask(api.GetEvent(name)).timeline


def shed(live, share=0.12, **terms):
    """Deep enough to need orders, and shallow enough that other servers could cover for some."""
    answer = live.event("e", 10, drop_mw=share * live.power_mw(), **terms)
    assert answer.result == "accepted", answer.reason
    return answer


def freeze_agents(live):
    """One in four, which is far more than the leader allows for. Gives their names."""
    frozen = live.cluster.servers[::4]
    for server in frozen:
        server.agent.freeze()
    return {server.agent.name for server in frozen}


def slow_one_relay(live):
    relay = live.cluster.relays[0]
    slow_down(live, 0.02, [relay])
    return relay.name


def slow_the_disk(live):
    """With a follower down, no entry is committed without the leader's own disk."""
    leader = live.cluster.leader()
    next(each for each in live.cluster.controllers if each is not leader).kill()
    leader.least_disk_s = DISK_S
    return leader.name
