"""An operator who starts the log again, by the manual's steps for a lost quorum."""

from collections.abc import Collection

from wattlease import raft
from wattlease.ledger.records import State
from wattlease.model import api
from wattlease.model.release import THIS
from wattlease.persistence import backups
from wattlease_lab.backends.simulated.clients import Clients
from wattlease_lab.backends.simulated.cluster import SimCluster
from wattlease_lab.backends.simulated.controllers import ControllerProcess
from wattlease_lab.backends.simulated.faults import ScenarioFaults
from wattlease_lab.promised import SHARE_PREFIX

OUTAGE_S = 1.5
"""Terms follow the calendar's whole seconds, and no operator is quicker than this."""
SURELY_IDLE = 2
"""More old members than this could make a quorum while cut off from the new history."""
_ENDS = ("done", "failed", "cancelled")


class Restorer:
    release = THIS
    """The operator's."""

    def __init__(self, cluster: SimCluster, faults: ScenarioFaults, clients: Clients) -> None:
        self._cluster, self._world = cluster, cluster.world
        self._faults, self._clients = faults, clients
        self._rng = cluster.world.rng("restores")

    def back_up(self) -> backups.Backup:
        """The best log that any controller has."""
        disk = max((each.disk for each in self._cluster.controllers), key=lambda x: x.position)
        return backups.Backup("simulated", self._world.calendar(), disk.copy())

    def restore_or_override(self, backup: backups.Backup) -> None:
        """The checkers know of no lost promise or job, so only jobs' moves and saves are lost."""
        self._stop_all()
        latest = self.back_up()
        then, now = (_promised(backups.replay(it.stored, self.release)) for it in (backup, latest))
        same = then == now
        self._world.note("operator", "restores" if same else "overrides")
        self._found(backup if same else latest)

    def restore(self, backup: backups.Backup, listed: Collection[str] = ()) -> None:
        """`listed` are the servers in the operator's site file."""
        self._stop_all()
        self._found(backup, listed)

    def _stop_all(self) -> None:
        names = [each.name for each in self._cluster.controllers]
        self._faults.strike("kill", "controller", names, OUTAGE_S)

    def _found(self, backup: backups.Backup, listed: Collection[str] = ()) -> None:
        drawn = self._rng.sample(self._cluster.controllers, len(self._cluster.controllers))
        # Nobody restores onto a disk that is about to be replaced.
        founder, *others = sorted(drawn, key=lambda x: self._faults.losing_disks[x.name])
        founder.disk = backups.refound(
            backup,
            _member(founder),
            self._world.calendar(OUTAGE_S),
            listed=listed,
            rng=self._rng,
            release=self.release,
        )
        if len(others) > SURELY_IDLE:
            for other in others:
                other.disk = raft.Stored()
        self._cluster.log_oracle.begin_history()
        self._world.after(OUTAGE_S, self._add, others)

    def _add(self, others: list[ControllerProcess]) -> None:
        if others:
            member = _member(others[0])
            request = api.AddMember(member.name, member.address)
            self._clients.ask(request, lambda _: self._add(others[1:]))
        else:
            self._cluster.log_oracle.growing = False


def _member(controller: ControllerProcess) -> raft.Member:
    return raft.Member(controller.name, f"{controller.name}:7000")


def _promised(state: State) -> object:
    ending = {
        number: job.state in _ENDS or (job.state == "stopping" and job.then in _ENDS)
        for number, job in state.jobs.items()
    }
    # A fleet sends its shares again, so a backup need not have them.
    events = {name: x for name, x in state.events.items() if not name.startswith(SHARE_PREFIX)}
    return events, ending, state.service, state.asleep
