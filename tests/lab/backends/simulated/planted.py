"""Broken cores, each with one rule taken out."""

from wattlease.agent.core import Agent
from wattlease.control.leader import Leader
from wattlease.control.ramp.book import RampBook
from wattlease.control.replica import Replica
from wattlease.ledger.entries import JobStopped, JobStopping
from wattlease.raft import Node
from wattlease.store.core import StoreCore
from wattlease_lab.backends.simulated.parts import Parts
from wattlease_lab.backends.simulated.shipper import SimShipper

FIRST_TERM = 2


class TrustingStore(StoreCore):
    def admit_write(self, key, token):
        return None


class OneCopyShipper(SimShipper):
    copies = 1


class OneCopyLeader(Leader):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.copy_manager.vouches = lambda *_: True


class ReceiptTimedAgent(Agent):
    def _counts_from(self, lease, now):
        return now


class BlindlyRisingAgent(Agent):
    def _is_current(self, version, now):
        return True


class UnthrottlingAgent(Agent):
    """Takes its safe cap for enough once its lease has ended."""

    def _lapse_if_due(self, now):
        lapses = self._lapses
        super()._lapse_if_due(now)
        if self._lapses > lapses and self._throttler.level_w:
            self._throttler.loosen(self._kind.min_cap_w, now)


class HastyNode(Node):
    def must_recover(self):
        return False


class LoneReadingNode(Node):
    def read_confirmed(self, needed_serial, quorum_serial):
        return True


class RestartingLeader(Leader):
    """Does not finish the moves that it finds under way: it gives each job a new place at once."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        for job in list(self.allocations.departing.values()):
            if job.why == "moved":
                stopping = JobStopping(job.number, job.token, "moved", "queued")
                for change in (stopping, JobStopped(job.number, job.token)):
                    self.decisions.append(change, "", lambda: None)


class BoundlessBook(RampBook):
    def _grantable(self, claims, *_):
        return len(claims)


class BoundlessSuccessor(Leader):
    def book_type(self, site, now):
        return (RampBook if self.term == FIRST_TERM else BoundlessBook)(site, now)


def replica(**parts):
    return type("BrokenReplica", (Replica,), parts)


BUGS = {
    "no token check": Parts(store=TrustingStore),
    "acknowledging one copy": Parts(
        shipper=OneCopyShipper, replica=replica(leader_type=OneCopyLeader)
    ),
    "a lease timed from receipt": Parts(agent=ReceiptTimedAgent),
    "a raise without compare-and-set": Parts(agent=BlindlyRisingAgent),
    "a throttle that ends with its lease": Parts(agent=UnthrottlingAgent),
    "voting before catching up": Parts(replica=replica(node_type=HastyNode)),
    "a read without a quorum": Parts(replica=replica(node_type=LoneReadingNode)),
    "a move started again after failover": Parts(replica=replica(leader_type=RestartingLeader)),
    "no ramp budget after failover": Parts(replica=replica(leader_type=BoundlessSuccessor)),
}
